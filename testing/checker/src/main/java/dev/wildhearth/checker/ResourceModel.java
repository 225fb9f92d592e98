package dev.wildhearth.checker;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.checker.Effect.Change;
import dev.wildhearth.checker.Effect.ItemChange;
import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.EditStatus;
import dev.wildhearth.checker.format.Location;
import dev.wildhearth.checker.format.ResourceIds;
import dev.wildhearth.checker.format.StorageRecord.Delta;
import dev.wildhearth.checker.format.StorageRecord.ResourceState;
import dev.wildhearth.checker.format.Write;
import dev.wildhearth.checker.format.Write.BlockWrite;
import dev.wildhearth.checker.format.Write.ContainerWrite;
import dev.wildhearth.checker.format.Write.DataWrite;
import dev.wildhearth.checker.format.Write.MachineWrite;
import dev.wildhearth.checker.format.Write.OutcomeWrite;
import dev.wildhearth.checker.format.Write.SlotWrite;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One resource as the audit trail builds it, with the history that observations are checked against. */
final class ResourceModel {
    /** Custom data with this key prefix is part of a player's view of its own record. */
    private static final String VISIBLE_DATA_PREFIX = "client/";

    private final long resourceId;
    private final ResourceContents contents;
    private final Int2ObjectMap<ContainerHistory> containerHistories = new Int2ObjectOpenHashMap<>(0);
    private final Int2ObjectMap<LongSet> stepTicksByMachine = new Int2ObjectOpenHashMap<>(0);

    /** Present for a chunk. */
    private final @Nullable BlockHistory blocks;

    private long version;
    private long highestToken;
    private long lastSequenceNumber;

    /** Starts from {@code initial}, and passes the changes that build its contents to {@code changeConsumer}. */
    ResourceModel(ResourceState initial, GeneratedWorld world, Consumer<Change> changeConsumer) {
        resourceId = initial.resourceId();
        contents = new ResourceContents(resourceId);
        blocks = ResourceIds.isChunk(resourceId) ? new BlockHistory(world, resourceId, initial.terrain()) : null;
        if (ResourceIds.isPlayer(resourceId)) {
            contents.replaceContainer(new ContainerWrite(Location.INVENTORY_INDEX, true));
        }
        initial.contents().forEach(write -> applyWrite(write, false, changeConsumer));
        version = initial.version();
        lastSequenceNumber = initial.lastSequenceNumber();
        if (blocks != null) {
            blocks.completeVersion(initial.blockVersion());
        }
    }

    long getVersion() {
        return version;
    }

    BlockHistory getBlocks() {
        return requireNonNull(blocks, () -> "resource has no blocks: resource=" + ResourceIds.formatId(resourceId));
    }

    ContainerHistory getContainerHistory(int index) {
        return containerHistories.computeIfAbsent(index, (int _) -> new ContainerHistory());
    }

    /** Applies {@code delta}, reports how it fails to continue this resource's history, and returns its effect. */
    Effect applyDelta(Delta delta, Findings findings) {
        if (delta.version() != version + 1) {
            findings.addViolation(
                    Invariant.SINGLE_HISTORY,
                    "version is not the next: previousVersion=" + version + formatDelta(delta));
        }
        if (delta.token() < highestToken) {
            findings.addViolation(
                    Invariant.FENCING, "stale token was applied: highestToken=" + highestToken + formatDelta(delta));
        }
        version = delta.version();
        highestToken = Math.max(highestToken, delta.token());
        var changes = new ArrayList<Change>(delta.writes().size());
        for (Write write : delta.writes()) {
            if (write instanceof OutcomeWrite outcome && !isNextOutcome(outcome, delta)) {
                findings.addViolation(
                        Invariant.EXACTLY_ONCE,
                        "outcome is not that of the player's next edit: lastSequenceNumber=" + lastSequenceNumber
                                + " outcome=" + outcome + formatDelta(delta));
            } else if (write instanceof SlotWrite slot && !contents.hasContainer(slot.index())) {
                findings.addViolation(
                        Invariant.SINGLE_HISTORY, "slot has no container: slot=" + slot + formatDelta(delta));
            } else if (write instanceof Write.TerrainWrite terrain
                    && !getBlocks().keepsOtherBlocks(terrain)) {
                findings.addViolation(
                        Invariant.ATOMICITY, "import changed a block outside its box:" + formatDelta(delta));
            } else if (write instanceof Write.StepWrite step && !tryRecordStep(step)) {
                findings.addViolation(
                        Invariant.EXACTLY_ONCE, "machine step was saved twice: step=" + step + formatDelta(delta));
            }
            applyWrite(write, delta.commit().playerId() != 0, changes::add);
        }
        checkEntityContents(delta, findings);
        if (blocks != null) {
            blocks.completeVersion(version);
        }
        return new Effect(delta.commit(), resourceId, delta.token(), changes);
    }

    /** Describes how a replica's export differs from this model. */
    Optional<String> findDifference(ResourceState actual) {
        return findDifference("version", version, actual.version())
                .or(() -> findDifference("lastSequenceNumber", lastSequenceNumber, actual.lastSequenceNumber()))
                .or(() ->
                        findDifference("blockVersion", blocks == null ? 0 : blocks.getVersion(), actual.blockVersion()))
                .or(() -> findBlockDifference(actual.blockDigest()))
                .or(() -> contents.findDifference(ResourceContents.ofWrites(resourceId, actual.contents())));
    }

    private Optional<String> findBlockDifference(int actualDigest) {
        boolean hasNoDigest = blocks == null || (blocks.hasOnlyGeneratedBlocks() && actualDigest == 0);
        return findDifference("blockDigest", hasNoDigest ? 0 : getBlocks().getDigest(), actualDigest);
    }

    private static Optional<String> findDifference(String field, long expected, long actual) {
        return expected == actual
                ? Optional.empty()
                : Optional.of("field=%s expected=%d actual=%d".formatted(field, expected, actual));
    }

    /** Returns the fields that identify {@code delta}, each after a space. */
    static String formatDelta(Delta delta) {
        return " resource=%s version=%d token=%d commit=%s"
                .formatted(ResourceIds.formatId(delta.resourceId()), delta.version(), delta.token(), delta.commit());
    }

    /** No rule could reach the items or data that {@code delta} leaves behind without their entity. */
    private void checkEntityContents(Delta delta, Findings findings) {
        for (Write write : delta.writes()) {
            int index = switch (write) {
                case Write.EntityWrite entity -> entity.index();
                case ContainerWrite container -> container.index();
                default -> 0;
            };
            if (contents.hasOrphanedContents(index)) {
                findings.addViolation(
                        Invariant.ENTITY_UNIQUENESS,
                        "container or data has no entity: index=" + index + formatDelta(delta));
            }
        }
    }

    private boolean isNextOutcome(OutcomeWrite outcome, Delta delta) {
        return outcome.sequenceNumber() == lastSequenceNumber + 1
                && outcome.sequenceNumber() == delta.commit().sequenceNumber()
                && resourceId == ResourceIds.ofPlayer(delta.commit().playerId());
    }

    /** Returns false if the machine has made this step before. A step may remove its own machine. */
    private boolean tryRecordStep(Write.StepWrite step) {
        LongSet ticks = stepTicksByMachine.get(step.index());
        return ticks == null || ticks.add(step.tick());
    }

    private void applyWrite(Write write, boolean isPlayerEdit, Consumer<Change> changeConsumer) {
        switch (write) {
            case BlockWrite(int index, int blockType) ->
                changeConsumer.accept(
                        new Effect.BlockChange(index, getBlocks().replaceBlock(index, blockType), blockType));
            case SlotWrite slot -> {
                reportPrivateAccess(slot.index(), contents.getOwnerId(slot.index()), false, changeConsumer);
                applySlotChange(contents.replaceSlot(slot), slot, isPlayerEdit, changeConsumer);
            }
            case Write.OwnerWrite owner -> contents.setOwner(owner);
            case ContainerWrite container -> {
                if (!container.exists()) {
                    reportPrivateAccess(
                            container.index(), contents.getOwnerId(container.index()), true, changeConsumer);
                }
                if (container.exists() != contents.hasContainer(container.index())) {
                    changeConsumer.accept(new Effect.ContainerChange(container.index(), container.exists()));
                }
                for (SlotWrite slot : contents.replaceContainer(container)) {
                    applySlotChange(
                            slot, new SlotWrite(slot.index(), slot.slotIndex(), 0, 0, 0), isPlayerEdit, changeConsumer);
                }
            }
            case Write.TerrainWrite terrain -> getBlocks().replaceTerrain(terrain.terrain());
            case Write.StepWrite _ -> {}
            case Write.EntityWrite entity -> {
                long previousId = contents.replaceEntity(entity);
                if (previousId != 0) {
                    changeConsumer.accept(new Effect.EntityChange(entity.index(), previousId, false));
                }
                if (entity.entityId() != 0) {
                    changeConsumer.accept(new Effect.EntityChange(entity.index(), entity.entityId(), true));
                }
            }
            case Write.EntityStepWrite(int index, long tick) ->
                changeConsumer.accept(new Effect.EntityStep(contents.getEntityId(index), tick));
            case MachineWrite machine -> {
                if (machine.ruleId() == 0) {
                    stepTicksByMachine.remove(machine.index());
                } else {
                    stepTicksByMachine.computeIfAbsent(machine.index(), (int _) -> new LongOpenHashSet(0));
                }
                reportPrivateAccess(
                        machine.index(), contents.getConveyorOwnerId(machine.index()), false, changeConsumer);
                changeConsumer.accept(new Effect.MachineChange(
                        machine.index(), contents.findMachine(machine.index()), contents.setMachine(machine)));
            }
            case DataWrite entry -> {
                byte[] previousValue = contents.replaceData(entry);
                changeConsumer.accept(new Effect.DataChange(entry.key(), previousValue, entry.value()));
                if (ResourceIds.isPlayer(resourceId) && entry.key().startsWith(VISIBLE_DATA_PREFIX)) {
                    int difference = Digests.digestDataEntry(entry.key(), entry.value())
                            - Digests.digestDataEntry(entry.key(), previousValue);
                    getContainerHistory(Location.INVENTORY_INDEX).addDifference(version, difference, isPlayerEdit);
                }
            }
            case OutcomeWrite(long sequenceNumber, EditStatus status) -> {
                lastSequenceNumber = sequenceNumber;
                changeConsumer.accept(new Effect.OutcomeChange(status));
            }
        }
    }

    private static void reportPrivateAccess(
            int index, long ownerId, boolean removesContainer, Consumer<Change> changeConsumer) {
        if (ownerId != 0) {
            changeConsumer.accept(new Effect.PrivateAccess(index, ownerId, removesContainer));
        }
    }

    private void applySlotChange(
            @Nullable SlotWrite previous, SlotWrite slot, boolean isPlayerEdit, Consumer<Change> changeConsumer) {
        var item = new Item(slot.itemType(), slot.uniqueId());
        int difference = digestSlot(slot);
        int previousCount = 0;
        if (previous != null) {
            difference -= digestSlot(previous);
            var previousItem = new Item(previous.itemType(), previous.uniqueId());
            if (previousItem.equals(item)) {
                previousCount = previous.count();
            } else {
                changeConsumer.accept(new ItemChange(slot.index(), previousItem, previous.count(), 0));
            }
        }
        if (slot.count() != previousCount) {
            changeConsumer.accept(new ItemChange(slot.index(), item, previousCount, slot.count()));
        }
        getContainerHistory(slot.index()).addDifference(version, difference, isPlayerEdit);
    }

    private static int digestSlot(SlotWrite slot) {
        return Digests.digestSlot(slot.slotIndex(), slot.itemType(), slot.count(), slot.uniqueId());
    }
}
