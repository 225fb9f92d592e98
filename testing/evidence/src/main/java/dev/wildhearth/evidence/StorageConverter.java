package dev.wildhearth.evidence;

import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.EditStatus;
import dev.wildhearth.checker.format.StorageRecord;
import dev.wildhearth.checker.format.StorageRecord.ResourceState;
import dev.wildhearth.checker.format.TerrainBlocks;
import dev.wildhearth.checker.format.TerrainDecoder;
import dev.wildhearth.checker.format.Write;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ChunkBox;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Mutation.RecordOutcome;
import dev.wildhearth.world.Mutation.SetBlock;
import dev.wildhearth.world.Mutation.SetContainer;
import dev.wildhearth.world.Mutation.SetCustomData;
import dev.wildhearth.world.Mutation.SetMachine;
import dev.wildhearth.world.Mutation.SetSlot;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.Reversal;
import dev.wildhearth.world.undo.UndoKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Translates stored deltas and resources to the checker's records, without judging them. Thread-safe. */
final class StorageConverter {
    /** Longer custom data is replaced by its hash. Trade offers, which the checker reads, are shorter. */
    private static final int MAX_DATA_BYTES = 4096;

    /** The checker replays block data as custom data with this prefix. */
    private static final String BLOCK_DATA_PREFIX = "wildhearth/block/";

    private static final int MAX_DIGEST_CACHE_ENTRIES = 1 << 20;
    private static final Codec<Motion> MOTION_CODEC = Codecs.derive(Motion.class);

    private final TerrainGenerator generator;
    private final DigestCache digestCache;

    StorageConverter(WorldSettings world) {
        generator = new TerrainGenerator(world);
        digestCache = DigestCache.allocateEntries(
                Math.clamp(4L * world.sideChunks() * world.sideChunks(), 1, MAX_DIGEST_CACHE_ENTRIES));
    }

    static StorageRecord.Delta convertDelta(long position, ResourceDelta delta) {
        ResourceDelta.Cause cause = delta.cause();
        var commit = new StorageRecord.Commit(
                position, cause.playerId(), cause.sequenceNumber(), cause.ruleId(), cause.deltaCount());
        return new StorageRecord.Delta(
                commit,
                delta.resourceId().value(),
                delta.version(),
                delta.token().value(),
                convertMutations(delta.resourceId(), delta.mutations()));
    }

    /** Keeps a chunk's blocks, which the checker replays edits on. */
    static ResourceState convertInitialImage(ResourceImage image) {
        Resource resource = image.toResource();
        List<Mutation> contents = listContents(resource);
        if (resource instanceof Chunk chunk) {
            IntStream.of(chunk.getBlockChanges()).mapToObj(SetBlock::unpack).forEach(contents::add);
        }
        return createState(resource, 0, image.terrain(), contents);
    }

    /** Reduces a chunk's blocks to their digest. */
    ResourceState convertFinalImage(ResourceImage image) {
        Resource resource = image.toResource();
        int blockDigest = 0;
        if (resource instanceof Chunk chunk && (chunk.hasTerrain() || chunk.getBlockChangeCount() > 0)) {
            int[] changes = chunk.getBlockChanges();
            long hash = BlockDigester.hashBytes(~chunk.getId().value(), ByteBuffer.wrap(image.terrain()));
            for (int change : changes) {
                hash = Digests.combineHash(hash, change);
            }
            // The replicas of a chunk are usually identical, so its terrain is generated once.
            blockDigest = digestCache.computeIfAbsent(hash, () -> {
                TerrainBlocks terrain = chunk.hasTerrain()
                        ? new TerrainDecoder(image.terrain())
                        : GeneratedBlocks.of(generator, chunk.getId());
                return terrain.computeDigest() + BlockDigester.computeDifference(terrain, changes);
            });
        }
        return createState(resource, blockDigest, new byte[0], listContents(resource));
    }

    private static ResourceState createState(
            Resource resource, int blockDigest, byte[] terrain, List<Mutation> contents) {
        long blockVersion = resource instanceof Chunk chunk ? chunk.getBlockVersion() : 0;
        long lastSequenceNumber = resource instanceof PlayerRecord player ? player.getLastSequenceNumber() : 0;
        return new ResourceState(
                resource.getId().value(),
                resource.getVersion(),
                blockVersion,
                blockDigest,
                lastSequenceNumber,
                terrain,
                convertMutations(resource.getId(), contents));
    }

    private static List<Mutation> listContents(Resource resource) {
        var contents = new ArrayList<Mutation>();
        resource.getContainers().forEach((key, container) -> {
            contents.add(new SetContainer(key, Optional.of(container.getSpec())));
            List<ItemStack> slots = container.getSlots();
            for (int slotIndex = 0; slotIndex < slots.size(); slotIndex++) {
                if (!slots.get(slotIndex).isEmpty()) {
                    contents.add(new SetSlot(key, slotIndex, slots.get(slotIndex)));
                }
            }
        });
        resource.getCustomData().forEach((key, value) -> contents.add(new SetCustomData(key, value)));
        if (resource instanceof Chunk chunk) {
            chunk.getMachines().forEach((index, machine) -> contents.add(new SetMachine(index, Optional.of(machine))));
            contents.addAll(chunk.getBlockData().listEntries(""));
            contents.addAll(chunk.getEntities().listMutations());
        }
        return contents;
    }

    private static List<Write> convertMutations(ResourceId resourceId, List<Mutation> mutations) {
        var writes = new ArrayList<Write>(mutations.size());
        for (Mutation mutation : mutations) {
            switch (mutation) {
                case SetBlock(int index, int type) -> writes.add(new Write.BlockWrite(index, type));
                case Mutation.ReplaceBlocks(ChunkBox box, byte[] terrain) ->
                    writes.add(new Write.TerrainWrite(box.minBlockIndex(), box.maxBlockIndex(), terrain));
                case SetSlot(int key, int slotIndex, ItemStack stack) ->
                    writes.add(new Write.SlotWrite(key, slotIndex, stack.type(), stack.count(), stack.uniqueId()));
                case SetContainer set -> {
                    writes.add(new Write.ContainerWrite(
                            set.containerKey(), set.spec().isPresent()));
                    set.spec()
                            .filter(_ -> resourceId.isChunk() && !EntityTable.isEntityKey(set.containerKey()))
                            .ifPresent(spec -> writes.add(new Write.OwnerWrite(set.containerKey(), spec.ownerId())));
                }
                case SetMachine(int index, Optional<Machine> machine) ->
                    writes.add(new Write.MachineWrite(
                            index,
                            machine.map(Machine::ruleId).orElse(0),
                            machine.map(Machine::configuration).orElse(new byte[0])));
                case SetCustomData(String key, byte[] value)
                when resourceId.equals(JournalEntry.RESOURCE_ID) && key.equals(JournalEntry.DATA_KEY) ->
                    writes.add(new Write.DataWrite(key, encodeRevertedIds(JournalEntry.decode(value))));
                // Only an operator writes these keys, so no recorded edit explains them.
                case SetCustomData set when set.key().startsWith(Ban.KEY_PREFIX) -> {}
                // The engine keeps an undo's pauses under these keys, which no rule can write.
                case SetCustomData set when set.key().startsWith(UndoKeys.PREFIX) -> {}
                // Like positions, a login or the saving of a position changes this key, and no rule can write it.
                case SetCustomData set when set.key().equals(PlayerRecord.SESSION_KEY) -> {}
                case Mutation.SetBlockData set when set.key().startsWith(UndoKeys.PREFIX) -> {}
                case SetCustomData(String key, byte[] value) ->
                    writes.add(new Write.DataWrite(key, abbreviateData(value)));
                case RecordOutcome(long sequenceNumber, Outcome outcome) ->
                    writes.add(new Write.OutcomeWrite(
                            sequenceNumber, EditStatus.valueOf(outcome.status().name())));
                case Mutation.SetBlockData(int index, String key, byte[] value) ->
                    writes.add(new Write.DataWrite(BLOCK_DATA_PREFIX + index + "/" + key, abbreviateData(value)));
                case Mutation.RecordMachineStep(int index, long tick) -> writes.add(new Write.StepWrite(index, tick));
                case Mutation.SetEntity(int key, Optional<EntityState> entity) -> {
                    writes.add(new Write.EntityWrite(
                            key, entity.map(EntityState::id).orElse(0L)));
                    writes.add(convertEntityValue(
                            key,
                            Write.EntityWrite.IDENTITY_NAME,
                            entity.map(StorageConverter::encodeIdentity).orElse(new byte[0])));
                    writes.add(convertEntityValue(
                            key,
                            Write.EntityWrite.MOTION_NAME,
                            entity.map(state -> MOTION_CODEC.encode(state.motion()))
                                    .orElse(new byte[0])));
                }
                case Mutation.SetEntityMotion(int key, Motion motion) ->
                    writes.add(convertEntityValue(key, Write.EntityWrite.MOTION_NAME, MOTION_CODEC.encode(motion)));
                case Mutation.SetEntityData(int key, String dataKey, byte[] value) ->
                    writes.add(convertEntityValue(key, "data/" + dataKey, value));
                case Mutation.SetEntityStepTick(int key, long tick) -> writes.add(new Write.EntityStepWrite(key, tick));
                case Mutation.SetBlockUpdate _,
                        Mutation.SetEntityDeparture _,
                        Mutation.SetEntityVersion _,
                        Mutation.RecordInstallation _,
                        Mutation.SetConnection _,
                        Mutation.SetPosition _,
                        Mutation.SetTravelOrigin _,
                        Mutation.ClearPlayerState _,
                        Mutation.RecordReply _ -> {}
            }
        }
        return writes;
    }

    private static Write convertEntityValue(int entityKey, String name, byte[] value) {
        return new Write.DataWrite(Write.EntityWrite.formatKeyPrefix(entityKey) + name, abbreviateData(value));
    }

    private static byte[] encodeIdentity(EntityState entity) {
        return ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(entity.type())
                .putLong(entity.ownerId())
                .putLong(entity.spawnTick())
                .array();
    }

    private static byte[] encodeRevertedIds(JournalEntry entry) {
        List<EditId> editIds = entry.reversals().stream()
                .filter(Reversal::isApplied)
                .map(Reversal::editId)
                .toList();
        ByteBuffer encoding = ByteBuffer.allocate(3 * Long.BYTES * editIds.size());
        editIds.forEach(
                id -> encoding.putLong(id.position()).putLong(id.playerId()).putLong(id.sequenceNumber()));
        return encoding.array();
    }

    private static byte[] abbreviateData(byte[] value) {
        return value.length <= MAX_DATA_BYTES
                ? value
                : ByteBuffer.allocate(Long.BYTES)
                        .putLong(BlockDigester.hashBytes(0, ByteBuffer.wrap(value)))
                        .array();
    }
}
