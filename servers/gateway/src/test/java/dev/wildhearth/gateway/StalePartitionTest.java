package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.PartStatuses;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StalePartitionTest {
    private final GatewayFixture fixture = new GatewayFixture(1, 1, config -> config);

    /** The views are cut by the world's edges, by areas, and by the ends of their own arrays, at different offsets. */
    @ParameterizedTest
    @CsvSource({"0, 3", "19, 20", "37, 58", "60, 77", "115, 131", "191, 187"})
    void reportsExactlyChunksOfLaggingPartitions(int centerX, int centerZ) {
        TestClient client = fixture.createClient("1 teleport");
        client.hello.setViewRadiusChunks(6).addFeatures(Feature.PART_STATUSES);
        client.logIn(0);
        var position = new BlockPosition(16 * centerX, 200, 16 * centerZ);
        client.moveTo(position);
        fixture.runMillis(1000);
        FakeViewSource store = fixture.viewSources.getFirst();
        int parity = GatewayFixture.WORLD.getPartition(position.getChunkId()) % 2;
        store.isPartitionLimited = partition -> partition % 2 == parity;
        List<ResourceId> expected = client.chunks.keySet().stream()
                .filter(chunkId -> store.isPartitionLimited.test(GatewayFixture.WORLD.getPartition(chunkId)))
                .toList();
        client.received.clear();

        store.maxChunkPosition = fixture.log.getPosition();
        client.sendEdit(1, position);
        fixture.runMillis(500);
        store.maxChunkPosition = Long.MAX_VALUE;
        fixture.runMillis(500);

        PartStatuses statuses = client.received.getPartStatuses();
        assertThat(toChunkIds(statuses.getStaleChunksList())).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(toChunkIds(statuses.getCurrentChunksList())).containsExactlyInAnyOrderElementsOf(expected);
    }

    private static List<ResourceId> toChunkIds(List<Integer> coordinates) {
        return IntStream.range(0, coordinates.size() / 2)
                .mapToObj(index -> ResourceId.ofChunk(coordinates.get(2 * index), coordinates.get(2 * index + 1)))
                .toList();
    }
}
