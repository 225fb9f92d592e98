package dev.wildhearth.world;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.codec.Since;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.world.Mutation.RecordOutcome;
import dev.wildhearth.world.Mutation.SetBlock;
import dev.wildhearth.world.Mutation.SetBlockData;
import dev.wildhearth.world.Mutation.SetBlockUpdate;
import dev.wildhearth.world.Mutation.SetConnection;
import dev.wildhearth.world.Mutation.SetCustomData;
import dev.wildhearth.world.Mutation.SetMachine;
import dev.wildhearth.world.Mutation.SetPosition;
import dev.wildhearth.world.Mutation.SetTravelOrigin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * An encoded resource, in three parts that are stored and fetched separately. An empty array is an absent part.
 *
 * @param state everything else; absent if the resource was never written
 * @param terrain from the same copy as {@code state}, because copies compact their blocks independently
 */
public record ResourceImage(ResourceId resourceId, byte[] state, byte[] terrain, byte[] customData) {
    private static final int INITIAL_STATE_CAPACITY = 256;
    private static final Codec<Details> DETAILS_CODEC = Codecs.derive(Details.class);
    private static final Codec<List<SetCustomData>> CUSTOM_DATA_CODEC =
            Codecs.createListCodec(Codecs.derive(SetCustomData.class));

    /** What viewers get of a chunk. Its changes are relative to the terrain, each packed by {@link SetBlock#pack}. */
    public record BlockState(long version, long blockVersion, int[] blockChanges, List<SetBlockData> publicData) {}

    /** The last part of a state. It follows the version and {@linkplain Resource#writeContainers the containers}. */
    sealed interface Details {}

    @Tag(1)
    record ChunkDetails(long blockVersion, long[] blockChanges, List<SetMachine> machines) implements Details {}

    @Tag(2)
    record PlayerDetails(
            SetConnection connection,
            Optional<BlockPosition> position,
            long lastSequenceNumber,
            List<RecordOutcome> unsavedOutcomes)
            implements Details {}

    @Tag(3)
    record PlayerDetailsWithTravelOrigin(PlayerDetails details, SetTravelOrigin travelOrigin) implements Details {}

    /** Only a chunk with block data or pending updates has this form, so that other chunks keep their encoding. */
    @Tag(20)
    record ExtendedChunkDetails(ChunkDetails details, List<SetBlockData> blockData, List<SetBlockUpdate> blockUpdates)
            implements Details {}

    @Tag(21)
    record ChunkDetailsWithMachineTicks(ExtendedChunkDetails details, List<MachineTicks.Entry> machineTicks)
            implements Details {}

    @Tag(27)
    record ChunkDetailsWithInstallations(
            ChunkDetailsWithMachineTicks details, List<ContainerInstallation> installations) implements Details {}

    @Tag(28)
    @Since(EntityState.CLUSTER_VERSION)
    record ChunkDetailsWithEntities(ChunkDetailsWithInstallations details, EntityTable.Contents entities)
            implements Details {}

    @Tag(25)
    record NamedRecordDetails() implements Details {}

    @Tag(26)
    record PlayerDetailsWithReplies(
            PlayerDetails details, Optional<SetTravelOrigin> travelOrigin, List<Mutation.RecordReply> replies)
            implements Details {}

    /** Encodes all loaded parts of {@code resource}. */
    public static ResourceImage of(Resource resource) {
        byte[] terrain = resource instanceof Chunk chunk && chunk.hasTerrain()
                ? chunk.getTerrain().getEncoding()
                : new byte[0];
        return new ResourceImage(resource.getId(), encodeState(resource), terrain, encodeCustomData(resource));
    }

    public static byte[] encodeState(Resource resource) {
        Details details = switch (resource) {
            case Chunk chunk -> extendDetails(captureDetails(chunk, captureMachines(chunk)), chunk);
            case PlayerRecord player -> captureDetails(player);
            case NamedResource _ -> new NamedRecordDetails();
        };
        return encodeState(resource, true, details);
    }

    /** Encodes the state of {@code chunk} without its block changes, which depend on when a copy was compacted. */
    public static byte[] encodeStateWithoutBlocks(Chunk chunk) {
        var details = new ChunkDetails(chunk.blockVersion, new long[0], captureMachines(chunk));
        return encodeState(chunk, true, extendDetails(details, chunk));
    }

    /** Encodes only the blocks of {@code chunk} and their public data. */
    public static byte[] encodeBlockState(Chunk chunk) {
        ChunkDetails blocks = captureDetails(chunk, List.of());
        Details details = chunk.getBlockData().isEmpty()
                ? blocks
                : new ExtendedChunkDetails(
                        blocks, chunk.getBlockData().listEntries(BlockDataTable.PUBLIC_PREFIX), List.of());
        return encodeState(chunk, false, details);
    }

    public static byte[] encodeCustomData(Resource resource) {
        return resource.getCustomDataTable().encodeEntries();
    }

    /** Returns {@link Resource#getCustomDataBytes} for encoded {@code customData}, without copying its values. */
    public static int computeCustomDataBytes(byte[] customData) {
        var reader = new ByteReader(customData);
        int byteCount = 0;
        for (int entryCount = reader.hasRemaining() ? reader.readLength() : 0; entryCount > 0; entryCount--) {
            String key = reader.readString();
            int valueLength = reader.readLength();
            reader.skipBytes(valueLength);
            byteCount += Resource.computeEntryBytes(key, valueLength);
        }
        return byteCount;
    }

    static List<SetCustomData> decodeCustomData(byte[] customData) {
        return customData.length == 0 ? List.of() : CUSTOM_DATA_CODEC.decode(customData);
    }

    /** Returns the version without decoding the rest of the state. */
    public long readVersion() {
        return state.length == 0 ? 0 : new ByteReader(state).readLong();
    }

    /** Decodes what {@link #encodeBlockState} has, without building a table of the block changes. */
    public BlockState readBlockState() {
        if (state.length == 0) {
            return new BlockState(0, 0, new int[0], List.of());
        }
        Resource decoded = Resource.createInitial(resourceId);
        Details storedDetails = decodeState(decoded);
        Details baseDetails = switch (storedDetails) {
            case ChunkDetailsWithEntities withEntities ->
                withEntities.details().details().details();
            case ChunkDetailsWithInstallations withInstallations ->
                withInstallations.details().details();
            case ChunkDetailsWithMachineTicks withTicks -> withTicks.details();
            default -> storedDetails;
        };
        List<SetBlockData> publicData = List.of();
        if (baseDetails instanceof ExtendedChunkDetails extended) {
            baseDetails = extended.details();
            publicData =
                    extended.blockData().stream().filter(SetBlockData::isPublic).toList();
        }
        if (!(baseDetails instanceof ChunkDetails details)) {
            throw new DecodingException("state is not a chunk's: resourceId=" + resourceId);
        }
        int[] blockChanges = new int[details.blockChanges().length];
        Arrays.setAll(blockChanges, index -> (int) details.blockChanges()[index]);
        return new BlockState(decoded.version, details.blockVersion(), blockChanges, publicData);
    }

    public long getByteCount() {
        return (long) state.length + terrain.length + customData.length;
    }

    /** Decodes a new mutable copy. */
    public Resource toResource() {
        Resource resource = Resource.createInitial(resourceId);
        if (state.length > 0) {
            restoreDetails(resource, decodeState(resource));
        }
        decodeCustomData(customData).forEach(resource::apply);
        if (terrain.length > 0 && resource instanceof Chunk chunk) {
            chunk.setTerrain(Terrain.wrap(terrain));
        }
        return resource;
    }

    private static byte[] encodeState(Resource resource, boolean includesContainers, Details details) {
        var writer = new ByteWriter(INITIAL_STATE_CAPACITY);
        writer.writeLong(resource.version);
        if (includesContainers) {
            resource.writeContainers(writer);
        } else {
            writer.writeInt(0);
        }
        DETAILS_CODEC.write(writer, details);
        return writer.toByteArray();
    }

    /** Gives {@code resource} the version and the containers of {@link #state}, and returns the rest. */
    private Details decodeState(Resource resource) {
        var reader = new ByteReader(state);
        resource.version = reader.readLong();
        resource.readContainers(reader);
        Details details = DETAILS_CODEC.read(reader);
        if (reader.hasRemaining()) {
            throw new DecodingException(
                    "trailing bytes: offset=%d length=%d".formatted(reader.getOffset(), state.length));
        }
        return details;
    }

    private static List<SetMachine> captureMachines(Chunk chunk) {
        if (chunk.getMachines().isEmpty()) {
            return List.of();
        }
        var machines = new ArrayList<SetMachine>();
        chunk.getMachines()
                .forEach((blockIndex, machine) -> machines.add(new SetMachine(blockIndex, Optional.of(machine))));
        return machines;
    }

    private static ChunkDetails captureDetails(Chunk chunk, List<SetMachine> machines) {
        int[] changes = chunk.getBlockChanges();
        long[] unsignedChanges = new long[changes.length];
        for (int index = 0; index < changes.length; index++) {
            unsignedChanges[index] = Integer.toUnsignedLong(changes[index]);
        }
        return new ChunkDetails(chunk.blockVersion, unsignedChanges, machines);
    }

    private static Details extendDetails(ChunkDetails details, Chunk chunk) {
        List<MachineTicks.Entry> machineTicks = chunk.listMachineTicks();
        List<ContainerInstallation> installations = chunk.listInstallations();
        if (chunk.getBlockData().isEmpty()
                && chunk.getBlockUpdates().isEmpty()
                && machineTicks.isEmpty()
                && installations.isEmpty()
                && chunk.getEntities().isUnused()) {
            return details;
        }
        var extended = new ExtendedChunkDetails(
                details,
                chunk.getBlockData().listEntries(""),
                chunk.getBlockUpdates().listUpdates());
        var withTicks = new ChunkDetailsWithMachineTicks(extended, machineTicks);
        if (!chunk.getEntities().isUnused()) {
            return new ChunkDetailsWithEntities(
                    new ChunkDetailsWithInstallations(withTicks, installations),
                    chunk.getEntities().captureContents());
        }
        if (!installations.isEmpty()) {
            return new ChunkDetailsWithInstallations(withTicks, installations);
        }
        return machineTicks.isEmpty() ? extended : withTicks;
    }

    private static Details captureDetails(PlayerRecord player) {
        var details = new PlayerDetails(
                new SetConnection(player.getEpoch(), player.getClientId()),
                player.getPosition(),
                player.lastSequenceNumber,
                player.unsavedOutcomes);
        if (!player.replies.isEmpty()) {
            return new PlayerDetailsWithReplies(details, player.getTravelOrigin(), player.replies);
        }
        return player.getTravelOrigin()
                .<Details>map(origin -> new PlayerDetailsWithTravelOrigin(details, origin))
                .orElse(details);
    }

    private static void restoreDetails(Resource resource, Details storedDetails) {
        switch (storedDetails) {
            case ChunkDetails details when resource instanceof Chunk chunk -> restoreChunk(chunk, details);
            case ExtendedChunkDetails extended
            when resource instanceof Chunk chunk -> restoreExtendedChunk(chunk, extended);
            case ChunkDetailsWithMachineTicks(var extended, var machineTicks)
            when resource instanceof Chunk chunk -> {
                restoreExtendedChunk(chunk, extended);
                machineTicks.forEach(chunk::addMachineTicks);
            }
            case ChunkDetailsWithInstallations(var withTicks, var installations)
            when resource instanceof Chunk chunk -> {
                restoreDetails(chunk, withTicks);
                installations.forEach(chunk::setInstallation);
            }
            case ChunkDetailsWithEntities(var withInstallations, var entities)
            when resource instanceof Chunk chunk -> {
                restoreDetails(chunk, withInstallations);
                EntityTable.listMutations(entities).forEach(chunk::apply);
            }
            case PlayerDetails details when resource instanceof PlayerRecord player -> restorePlayer(player, details);
            case PlayerDetailsWithTravelOrigin(var details, var travelOrigin)
            when resource instanceof PlayerRecord player -> {
                restorePlayer(player, details);
                player.apply(travelOrigin);
            }
            case PlayerDetailsWithReplies(var details, var travelOrigin, var replies)
            when resource instanceof PlayerRecord player -> {
                restorePlayer(player, details);
                travelOrigin.ifPresent(player::apply);
                replies.forEach(player::apply);
            }
            case NamedRecordDetails _ when resource instanceof NamedResource -> {}
            default ->
                throw new DecodingException("state is for another kind of resource: resourceId=" + resource.getId());
        }
    }

    private static void restoreChunk(Chunk chunk, ChunkDetails details) {
        chunk.blockVersion = details.blockVersion();
        chunk.restoreBlockChanges(details.blockChanges());
        details.machines().forEach(chunk::apply);
    }

    private static void restoreExtendedChunk(Chunk chunk, ExtendedChunkDetails extended) {
        restoreChunk(chunk, extended.details());
        extended.blockData().forEach(chunk::apply);
        extended.blockUpdates().forEach(chunk::apply);
    }

    private static void restorePlayer(PlayerRecord player, PlayerDetails details) {
        player.apply(details.connection());
        details.position().map(SetPosition::new).ifPresent(player::apply);
        player.lastSequenceNumber = details.lastSequenceNumber();
        player.unsavedOutcomes.addAll(details.unsavedOutcomes());
    }
}
