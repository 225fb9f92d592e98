package dev.wildhearth.evidence;

import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.checker.Checker;
import dev.wildhearth.checker.GeneratedWorld;
import dev.wildhearth.checker.format.TerrainBlocks;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Path;
import java.util.List;

/** Runs the checker on evidence directories, with the terrain and partitions of the world that they describe. */
public final class Verifier {
    static final Codec<WorldSettings> WORLD_CODEC = Codecs.derive(WorldSettings.class);

    private record SeededWorld(WorldSettings settings, TerrainGenerator generator) implements GeneratedWorld {
        @Override
        public int getPartition(long resourceId) {
            return settings.getPartition(new ResourceId(resourceId));
        }

        @Override
        public TerrainBlocks generateTerrain(long chunkId) {
            return GeneratedBlocks.of(generator, new ResourceId(chunkId));
        }
    }

    private Verifier() {}

    /** Merges and checks the evidence of one run, which may be spread over {@code directories}. */
    public static CheckResult verify(List<Path> directories) {
        return Checker.checkRun(directories, manifest -> {
            WorldSettings settings = WORLD_CODEC.decode(manifest.worldSettings());
            return new SeededWorld(settings, new TerrainGenerator(settings));
        });
    }
}
