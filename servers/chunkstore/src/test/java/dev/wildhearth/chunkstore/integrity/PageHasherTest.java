package dev.wildhearth.chunkstore.integrity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.comparison.ResourceHasher;
import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageHasherTest {
    @ParameterizedTest
    @ValueSource(ints = {12, 60_000})
    void endsEachPageWithinASecondOrAfterOneResource(int resourceMillis) throws IOException {
        List<ResourceId> ids =
                IntStream.rangeClosed(1, 500).mapToObj(ResourceId::ofPlayer).toList();
        var rows = new MemoryRowStore();
        rows.writeChanges(ids.stream()
                .<RowChange>map(id -> new RowChange.Put(
                        Table.STATE, 0, id.value(), ResourceImage.encodeState(Resource.createInitial(id))))
                .toList());
        var nowNanos = new AtomicLong();
        var hashedIds = new ArrayList<ResourceId>();

        for (Optional<Long> nextKey = Optional.of(0L); nextKey.isPresent(); ) {
            PageHasher.Page page = new PageHasher(
                            rows,
                            0,
                            new ResourceHasher(WorldSettings.DEFAULTS, 512, true),
                            () -> nowNanos.addAndGet(
                                    Duration.ofMillis(resourceMillis).toNanos()))
                    .hashPage(nextKey.get());
            assertThat(page.digests().size()).isBetween(1, Math.max(1, 1000 / resourceMillis));
            page.digests().forEach(digest -> hashedIds.add(digest.resourceId()));
            nextKey = page.nextKey();
        }

        assertThat(hashedIds).isEqualTo(ids);
    }
}
