package dev.wildhearth.engine;

import dev.wildhearth.api.RejectionException;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Mutation.SetContainer;
import dev.wildhearth.world.Mutation.SetCustomData;
import dev.wildhearth.world.Mutation.SetMachine;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.UndoKeys;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Charges the machines and containers that one run has installed to {@link Quotas}, and refunds those that it removed.
 * The totals are custom data, so they commit with the edit: a player's are in the player record, and an area's are in
 * its first chunk. A machine's chunk records who was charged for it, and a machine without such a record is free.
 *
 * @param payerId the player to charge, or {@link #NO_PAYER}
 */
record QuotaLedger(Quotas quotas, WorkingSet workingSet, long payerId) {
    /** Rules can neither list nor change the keys with this prefix. */
    static final String KEY_PREFIX = "wildhearth/quota/";

    /** The payer of machine steps and of administrators' edits. */
    static final long NO_PAYER = 0;

    private static final String STEPS_KEY = KEY_PREFIX + "steps";
    private static final String CONTAINERS_KEY = KEY_PREFIX + "containers";
    private static final String ENTITIES_KEY = KEY_PREFIX + "entities";
    private static final String MACHINE_KEY_PREFIX = UndoKeys.MACHINE_CHARGE_PREFIX;
    private static final int TICKS_PER_MINUTE = (int) Duration.ofMinutes(1).dividedBy(Machine.Schedule.TICK_DURATION);

    /** A slower machine counts as this many, which bounds the number of machines. */
    private static final int MIN_STEPS_PER_MINUTE = 5;

    private static final Codec<MachineCharge> CHARGE_CODEC = Codecs.derive(MachineCharge.class);

    record MachineCharge(long payerId, int stepsPerMinute) {}

    /** Returns the player who is charged for the machine at {@code position}, or {@link #NO_PAYER}. */
    static long findMachinePayer(WorkingSet workingSet, BlockPosition position) {
        byte[] encodedCharge = workingSet
                .getResourceWithCustomData(position.getChunkId())
                .getCustomValue(MACHINE_KEY_PREFIX + position.getBlockIndex());
        return encodedCharge.length == 0
                ? NO_PAYER
                : CHARGE_CODEC.decode(encodedCharge).payerId();
    }

    /** An undo updates the totals, but no quota refuses what it restores. */
    static QuotaLedger createForUndo(WorkingSet workingSet) {
        return new QuotaLedger(Quotas.DEFAULTS, workingSet, NO_PAYER);
    }

    /** Updates the totals before an undo applies {@code restored}. */
    void settleRestoredContainer(Resource resource, SetContainer restored) {
        if (resource instanceof Chunk chunk
                && !EntityTable.isEntityKey(restored.containerKey())
                && hasNewOwner(chunk, restored)) {
            Container container = chunk.getContainer(restored.containerKey());
            if (container != null) {
                refundContainer(container.getSpec().ownerId());
            }
            restored.spec().ifPresent(spec -> addToContainerCount(spec.ownerId(), 1));
        }
    }

    /** Updates the totals before an undo restores {@code encodedCharge}, which may be empty. */
    void settleRestoredCharge(Chunk chunk, int blockIndex, byte[] encodedCharge) {
        refundMachine(chunk, blockIndex);
        if (encodedCharge.length > 0) {
            MachineCharge charge = CHARGE_CODEC.decode(encodedCharge);
            addToTotal(ResourceId.ofPlayer(charge.payerId()), STEPS_KEY, charge.stepsPerMinute());
            addToTotal(getAreaChunkId(chunk), STEPS_KEY, charge.stepsPerMinute());
        }
    }

    /** Refunds come first, so that a player at the quota can move a machine or container. */
    void settleInstallations() {
        List<WorkingSet.UndoEntry> originals = workingSet.listReplacedInstallations();
        if (originals.isEmpty()) {
            return;
        }
        originals = originals.stream().filter(original -> !keepsRate(original)).toList();
        for (WorkingSet.UndoEntry original : originals) {
            var chunk = (Chunk) original.resource();
            if (original.inverse() instanceof SetMachine(int blockIndex, Optional<Machine> machine)) {
                if (machine.isPresent() && (payerId != NO_PAYER || chunk.getMachine(blockIndex) == null)) {
                    refundMachine(chunk, blockIndex);
                }
            } else if (original.inverse() instanceof SetContainer previous && hasNewOwner(chunk, previous)) {
                previous.spec().ifPresent(spec -> refundContainer(spec.ownerId()));
            }
        }
        if (payerId != NO_PAYER) {
            var containerCounts = new HashMap<ResourceId, Map<Long, Long>>();
            originals.forEach(original -> chargeInstallation(original, containerCounts));
        }
    }

    /** Updates the number of entities of each owner. A move to another chunk changes none, and so needs no owner's record. */
    void settleEntities(boolean enforcesQuota) {
        var visitedLocations = new HashSet<Location>();
        var countChangesByOwner = new TreeMap<Long, Integer>();
        for (WorkingSet.UndoEntry entry : workingSet.getUndoLog()) {
            if (entry.inverse() instanceof Mutation.SetEntity previous
                    && visitedLocations.add(Location.of(entry.resource().getId(), previous))) {
                previous.entity().ifPresent(entity -> countChangesByOwner.merge(entity.ownerId(), -1, Integer::sum));
                Optional.ofNullable(((Chunk) entry.resource()).getEntities().get(previous.entityKey()))
                        .ifPresent(entity -> countChangesByOwner.merge(entity.ownerId(), 1, Integer::sum));
            }
        }
        countChangesByOwner
                .entrySet()
                .removeIf(change -> change.getKey() == EntityState.NO_OWNER || change.getValue() == 0);
        countChangesByOwner.keySet().forEach(ownerId -> workingSet.declareResource(ResourceId.ofPlayer(ownerId)));
        countChangesByOwner.forEach((ownerId, countChange) -> {
            long total = addToTotal(ResourceId.ofPlayer(ownerId), ENTITIES_KEY, countChange);
            if (enforcesQuota && countChange > 0) {
                requireQuota("playerEntities", total, quotas.playerEntities());
            }
        });
    }

    /** A new configuration keeps the charge, so a player does not pay for using a machine that another installed. */
    private static boolean keepsRate(WorkingSet.UndoEntry original) {
        if (!(original.inverse() instanceof SetMachine previous)) {
            return false;
        }
        return previous.machine()
                .map(QuotaLedger::computeStepsPerMinute)
                .equals(Optional.ofNullable(((Chunk) original.resource()).getMachine(previous.blockIndex()))
                        .map(QuotaLedger::computeStepsPerMinute));
    }

    private static int computeStepsPerMinute(Machine machine) {
        return Math.max(
                MIN_STEPS_PER_MINUTE,
                Math.ceilDiv(TICKS_PER_MINUTE, machine.schedule().periodTicks()));
    }

    /** {@code containerCounts} caches {@link #countContainersByOwner} by chunk. */
    private void chargeInstallation(WorkingSet.UndoEntry original, Map<ResourceId, Map<Long, Long>> containerCounts) {
        var chunk = (Chunk) original.resource();
        if (original.inverse() instanceof SetMachine previous) {
            Machine machine = chunk.getMachine(previous.blockIndex());
            if (machine != null) {
                chargeMachine(chunk, previous.blockIndex(), computeStepsPerMinute(machine));
            }
        } else if (original.inverse() instanceof SetContainer previous && hasNewOwner(chunk, previous)) {
            Container container = chunk.getContainer(previous.containerKey());
            if (container != null) {
                chargeContainer(
                        container.getSpec().ownerId(),
                        containerCounts.computeIfAbsent(chunk.getId(), _ -> countContainersByOwner(chunk)));
            }
        }
    }

    private static boolean hasNewOwner(Chunk chunk, SetContainer previous) {
        return !previous.spec()
                .map(ContainerSpec::ownerId)
                .equals(Optional.ofNullable(chunk.getContainer(previous.containerKey()))
                        .map(container -> container.getSpec().ownerId()));
    }

    private void chargeMachine(Chunk chunk, int blockIndex, int steps) {
        requireQuota(
                "playerMachineStepsPerMinute",
                addToTotal(ResourceId.ofPlayer(payerId), STEPS_KEY, steps),
                quotas.playerMachineStepsPerMinute());
        requireQuota(
                "areaMachineStepsPerMinute",
                addToTotal(getAreaChunkId(chunk), STEPS_KEY, steps),
                quotas.areaMachineStepsPerMinute());
        workingSet.applyMutation(
                workingSet.getResourceWithCustomData(chunk.getId()),
                new SetCustomData(
                        MACHINE_KEY_PREFIX + blockIndex, CHARGE_CODEC.encode(new MachineCharge(payerId, steps))));
    }

    private void refundMachine(Chunk chunk, int blockIndex) {
        String key = MACHINE_KEY_PREFIX + blockIndex;
        byte[] encodedCharge =
                workingSet.getResourceWithCustomData(chunk.getId()).getCustomValue(key);
        if (encodedCharge.length > 0) {
            MachineCharge charge = CHARGE_CODEC.decode(encodedCharge);
            workingSet.applyMutation(chunk, new SetCustomData(key, new byte[0]));
            addToTotal(ResourceId.ofPlayer(charge.payerId()), STEPS_KEY, -charge.stepsPerMinute());
            addToTotal(getAreaChunkId(chunk), STEPS_KEY, -charge.stepsPerMinute());
        }
    }

    private static Map<Long, Long> countContainersByOwner(Chunk chunk) {
        return chunk.getContainers().int2ObjectEntrySet().stream()
                .filter(entry -> !EntityTable.isEntityKey(entry.getIntKey()))
                .collect(Collectors.groupingBy(
                        entry -> entry.getValue().getSpec().ownerId(), Collectors.counting()));
    }

    private void chargeContainer(long ownerId, Map<Long, Long> chunkCountsByOwner) {
        requireQuota(
                "chunkContainersPerOwner",
                chunkCountsByOwner.getOrDefault(ownerId, 0L),
                quotas.chunkContainersPerOwner());
        if (ownerId == payerId) {
            requireQuota(
                    "playerContainers",
                    addToTotal(ResourceId.ofPlayer(ownerId), CONTAINERS_KEY, 1),
                    quotas.playerContainers());
        }
    }

    private void refundContainer(long ownerId) {
        addToContainerCount(ownerId, -1);
    }

    private void addToContainerCount(long ownerId, int amount) {
        if (ownerId >= 1 && ownerId <= ResourceId.MAX_PLAYER_ID) {
            addToTotal(ResourceId.ofPlayer(ownerId), CONTAINERS_KEY, amount);
        }
    }

    /** Returns the new total. It stops at 0, because a container that was never charged is refunded too. */
    private long addToTotal(ResourceId resourceId, String key, int amount) {
        Resource resource = workingSet.getResourceWithCustomData(resourceId);
        byte[] encodedTotal = resource.getCustomValue(key);
        long previousTotal =
                encodedTotal.length == 0 ? 0 : ByteBuffer.wrap(encodedTotal).getLong();
        long total = Math.max(0, previousTotal + amount);
        if (total != previousTotal) {
            byte[] value = total == 0
                    ? new byte[0]
                    : ByteBuffer.allocate(Long.BYTES).putLong(total).array();
            workingSet.applyMutation(resource, new SetCustomData(key, value));
        }
        return total;
    }

    private static ResourceId getAreaChunkId(Chunk chunk) {
        return AreaId.ofChunk(chunk.getId()).getFirstChunk();
    }

    static void requireQuota(String name, long total, int quota) {
        if (total > quota) {
            throw new RejectionException("quota exceeded: %s=%d".formatted(name, quota));
        }
    }
}
