package dev.wildhearth.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ResourceTablesTest {
    private static final List<String> KEYS = List.of("", "a", "a/b", "a/é", "a/\uFFFD", "a/😀", "b", "k".repeat(200));
    private static final int[] VALUE_LENGTHS = {0, 1, 1, 127, 128};

    @Property(tries = 100, seed = "1")
    void customDataTableMatchesTreeMap(@ForAll long seed) {
        var random = new Random(seed);
        var table = new CustomDataTable();
        var expected = new TreeMap<String, byte[]>();
        for (int step = 0; step < 50; step++) {
            String key = KEYS.get(random.nextInt(KEYS.size()));
            byte[] value = new byte[VALUE_LENGTHS[random.nextInt(VALUE_LENGTHS.length)]];
            random.nextBytes(value);
            byte[] previousValue = table.getValue(key);

            assertThat(table.setValue(key, value)).isEqualTo(previousValue.length);

            assertThat(previousValue).isEqualTo(expected.getOrDefault(key, new byte[0]));
            expected.compute(key, (_, _) -> value.length == 0 ? null : value.clone());
            Arrays.fill(value, (byte) 0);
            assertThat(table.listKeys(key))
                    .isEqualTo(expected.keySet().stream()
                            .filter(other -> other.startsWith(key))
                            .toList());
        }
        var image = new ResourceImage(ResourceId.ofChunk(0, 0), new byte[0], new byte[0], table.encodeEntries());
        assertThat(image.toResource().getCustomData()).containsExactlyInAnyOrderEntriesOf(expected);
    }

    @Property(tries = 100, seed = "2")
    void sortedIntMapMatchesTreeMap(@ForAll long seed) {
        var random = new Random(seed);
        var map = new SortedIntMap<Integer>();
        var expected = new TreeMap<Integer, Integer>();
        for (int step = 0; step < 100; step++) {
            int key = random.nextInt(20);
            Integer value = random.nextInt(3) == 0 ? null : step;

            assertThat(map.put(key, value)).isEqualTo(value == null ? expected.remove(key) : expected.put(key, value));

            assertThat(map.get(key)).isEqualTo(value);
            assertThat(List.copyOf(map.asMap().values())).isEqualTo(List.copyOf(expected.values()));
        }
    }
}
