package dev.wildhearth.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TerrainPluginsTest {
    private record Layer(int blockType) implements TerrainPlugin {
        @Override
        public int getVersion() {
            return 3;
        }

        @Override
        public void generateColumn(long seed, int x, int z, int[] blockTypes) {
            blockTypes[255] = blockType;
        }
    }

    @Test
    void generatorVersionChangesWithOutput() {
        assertThat(TerrainPlugins.registerPlugin(new Layer(1)))
                .isBetween(3_000_000, 3_999_999)
                .isEqualTo(TerrainPlugins.registerPlugin(new Layer(1)))
                .isNotEqualTo(TerrainPlugins.registerPlugin(new Layer(2)));
    }

    @Test
    void refusesBlockTypeOutOfRange() {
        assertThatThrownBy(() -> TerrainPlugins.registerPlugin(new Layer(65_536)))
                .hasMessageStartingWith("generated block types");
    }
}
