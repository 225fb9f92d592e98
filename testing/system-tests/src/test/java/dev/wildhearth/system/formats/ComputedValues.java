package dev.wildhearth.system.formats;

import dev.wildhearth.chunkstore.audit.AuditBlock;
import dev.wildhearth.chunkstore.comparison.ResourceHasher;
import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.GenerationState;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionHeader;
import dev.wildhearth.chunkstore.read.ReadHasher;
import dev.wildhearth.chunkstore.storage.RowChecksums;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.Batch;
import dev.wildhearth.cluster.log.Submission;
import dev.wildhearth.cluster.placement.AreaCurve;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.ReadDigest;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.consensus.decision.DecisionHash;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.game.WildhearthPlugin;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.OldValues;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The encodings that no {@code Codec} writes, and the functions whose results nodes compare. If a hash differed between
 * two releases, a majority read would replace an upgraded copy as wrong.
 */
record ComputedValues(FormatDescription description) {
    private static final WorldSettings WORLD = new WorldSettings(7, 1, 4096, 256, 0, 1);
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(1234, 567);
    private static final byte[] BYTES = {1, -2, 3};
    private static final Mutation CUSTOM_DATA = new Mutation.SetCustomData("key", BYTES);

    void addValues() {
        addResources();
        for (int chunkX = 0; chunkX < WORLD.sideChunks(); chunkX += 1000) {
            ResourceId chunkId = ResourceId.ofChunk(chunkX, 4095 - chunkX);
            description.addValue(
                    "terrain-" + chunkX,
                    new TerrainGenerator(WORLD).generateTerrain(chunkId).encodeBlockTypes(new int[0]));
            description.addValue("slot-" + chunkX, AreaCurve.computeSlot(AreaId.ofChunk(chunkId)));
        }
        description.addValue(
                "built-in-content",
                Codecs.derive(PlayerReply.class)
                        .encode(PlayerReply.Content.of(
                                new RuleRegistry(List.of(new WildhearthPlugin())).getContent())));
        description.addValue("decision-hash", new DecisionHash(1).add(2).add(-3).getValue());
        description.addValue("row-checksum", RowChecksums.computeChecksum(BYTES));
        description.addValue(
                "audit-block",
                new AuditBlock(5, List.of(new AuditRecord(6, 1000, BYTES), new AuditRecord(9, 900, BYTES))).encode());
        description.addValue(
                "submission",
                Submission.encode(
                        new Submission.Header(SessionId.of(1, 2), 3, 4),
                        new Batch(
                                5,
                                List.of(new Batch.Guard(CHUNK_ID, new FencingToken(6), 7, 8)),
                                List.of(new Batch.PartitionDeltas(9, BYTES)))));
    }

    /** Each mutation is added in turn, because a resource's encoding depends on which parts it has. */
    private void addResources() {
        var position = new BlockPosition(10, 20, 30);
        addResource(
                "chunk",
                CHUNK_ID,
                List.of(
                        new Mutation.SetBlock(300, 4),
                        CUSTOM_DATA,
                        new Mutation.SetContainer(300, Optional.of(new ContainerSpec(27, 64, 8))),
                        new Mutation.SetSlot(300, 1, new ItemStack(3, 2, 0)),
                        new Mutation.SetMachine(
                                301, Optional.of(new Machine(100, "label", new Machine.Schedule(8, 3), BYTES))),
                        new Mutation.SetBlockData(302, "key", BYTES),
                        new Mutation.SetBlockUpdate(303, 99),
                        new Mutation.RecordMachineStep(301, 98),
                        new Mutation.RecordInstallation(300, 8)));
        addResource(
                "player",
                ResourceId.ofPlayer(8),
                List.of(
                        new Mutation.SetConnection(2, 3),
                        new Mutation.SetPosition(position),
                        new Mutation.RecordOutcome(1, new Outcome(Outcome.Status.REJECTED, "reason")),
                        new Mutation.SetTravelOrigin(position, 1000),
                        new Mutation.RecordOutcome(2, Outcome.SAVED),
                        new Mutation.RecordReply(2, BYTES),
                        CUSTOM_DATA));
        addResource("record", ResourceId.ofRecord("name"), List.of(CUSTOM_DATA));
    }

    private void addResource(String name, ResourceId id, List<Mutation> mutations) {
        description.addValue(name + "-id", List.of(id.value(), id.getSortKey(), WORLD.getPartition(id)));
        Resource resource = Resource.createInitial(id);
        if (resource instanceof Chunk chunk) {
            chunk.setTerrain(new TerrainGenerator(WORLD).generateTerrain(id));
        }
        var inverses = new ArrayList<Mutation.Reversible>();
        for (Mutation mutation : mutations) {
            if (mutation instanceof Mutation.Reversible reversible) {
                inverses.add(resource.computeInverse(reversible));
            }
            resource.apply(mutation);
            resource.advanceVersion(List.of(mutation));
            addHashes(name + "-version-" + resource.getVersion(), resource);
        }
        description.addValue(name + "-old-values", OldValues.encodeInverses(mutations, inverses, new ByteWriter()));
    }

    /** Omits the hashes of compressed terrain, which may differ. Nodes then compare the exact ones. */
    private void addHashes(String name, Resource resource) {
        ResourceImage image = ResourceImage.of(resource);
        description.addValue(name + "-state", image.state());
        description.addValue(name + "-custom-data", image.customData());
        var entry = new CacheEntry(
                new Partition(0, PartitionHeader.createInitial(WORLD), GenerationState.NONE), resource.getId());
        entry.setResource(resource);
        entry.setTerrain(resource instanceof Chunk ? image.terrain() : null);
        ReadDigest digest = ReadHasher.hashImage(entry, image, 0, true);
        description.addValue(name + "-read-hash", digest.exactHash().orElseThrow());
        description.addValue(
                name + "-comparison-hash",
                new ResourceHasher(WORLD, 512, true)
                        .hashResource(resource, BYTES)
                        .hash());
    }
}
