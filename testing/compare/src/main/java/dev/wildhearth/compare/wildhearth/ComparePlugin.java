package dev.wildhearth.compare.wildhearth;

import com.google.protobuf.ByteString;
import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Rule;
import dev.wildhearth.client.Action;
import dev.wildhearth.compare.load.ChunkEdit;
import dev.wildhearth.compare.load.Workload;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** The game rule of a {@link ChunkEdit}. Only a cluster on which {@link #installPlugin} was called loads it. */
public final class ComparePlugin implements GamePlugin {
    static final String PERMISSION = "compare";

    /** Gives each chunk its initial items and data. */
    static final int INITIALIZE_ACTION_ID = 9000;

    static final int EDIT_ACTION_ID = 9001;
    static final String DATA_KEY = "data";
    static final int CONTAINER_BLOCK_INDEX = 0;

    private static final ItemStack ONE_ITEM = ItemStack.of(1, 1);
    private static final ContainerSpec CONTAINER_SPEC = new ContainerSpec(1, Integer.MAX_VALUE, ContainerSpec.NO_OWNER);

    private record Payload(byte[] data, List<BlockPosition> containers) {}

    /** Writes the payload's data to each chunk, and then runs {@code itemLogic}. */
    private record ChunkRule(BiConsumer<List<BlockPosition>, ActionTransaction> itemLogic)
            implements Rule<Payload, ActionTransaction> {
        @Override
        public Payload decodePayload(byte[] payload) {
            byte[] data = new byte[ChunkEdit.DATA_BYTES];
            ByteBuffer buffer = ByteBuffer.wrap(payload).get(data);
            var containers = new ArrayList<BlockPosition>(buffer.remaining() / Long.BYTES);
            while (buffer.hasRemaining()) {
                containers.add(BlockPosition.ofBlockIndex(new ResourceId(buffer.getLong()), CONTAINER_BLOCK_INDEX));
            }
            return new Payload(data, containers);
        }

        @Override
        public void declareResources(Payload payload, ResourceDeclaration resources) {
            payload.containers().forEach(resources::addChunk);
        }

        @Override
        public void apply(Payload payload, ActionTransaction transaction) {
            transaction.requirePermission(PERMISSION);
            for (BlockPosition position : payload.containers()) {
                transaction.getChunkData(position).setValue(DATA_KEY, payload.data());
            }
            itemLogic.accept(payload.containers(), transaction);
        }
    }

    @Override
    public void registerRules(GameRegistry registry) {
        registry.addAction(INITIALIZE_ACTION_ID, new ChunkRule(ComparePlugin::createContainers));
        registry.addAction(EDIT_ACTION_ID, new ChunkRule(ComparePlugin::moveItems));
    }

    /** Writes a plug-in jar that only names this class, which is on the workers' class path. */
    static void installPlugin(ClusterDirectory directory) throws IOException {
        Path pluginDirectory = Files.createDirectories(directory.root().resolve("plugins"));
        try (var jar = new JarOutputStream(Files.newOutputStream(pluginDirectory.resolve("compare.jar")))) {
            jar.putNextEntry(new JarEntry("META-INF/services/" + GamePlugin.class.getName()));
            jar.write(ComparePlugin.class.getName().getBytes(StandardCharsets.UTF_8));
        }
    }

    static Action createAction(int actionId, Workload workload, ChunkEdit edit) {
        ByteBuffer payload = ByteBuffer.allocate(ChunkEdit.DATA_BYTES + Long.BYTES * edit.chunkIndexes().length)
                .put(edit.data());
        for (int chunkIndex : edit.chunkIndexes()) {
            payload.putLong(ChunkLayout.getChunkId(workload, chunkIndex).value());
        }
        return new Action(actionId, ByteString.copyFrom(payload.flip()), null);
    }

    private static void createContainers(List<BlockPosition> positions, ActionTransaction transaction) {
        ItemStack items = ONE_ITEM.withCount(ChunkEdit.INITIAL_ITEM_COUNT);
        for (BlockPosition position : positions) {
            transaction.declareCreated(items);
            transaction.createContainer(position, CONTAINER_SPEC).addItems(items);
        }
    }

    private static void moveItems(List<BlockPosition> positions, ActionTransaction transaction) {
        for (int index = 1; index < positions.size(); index++) {
            Inventory source = transaction.getContainer(positions.getFirst());
            source.moveItems(ONE_ITEM, transaction.getContainer(positions.get(index)));
        }
    }
}
