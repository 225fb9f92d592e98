package dev.wildhearth.launcher;

import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.world.TerrainPlugin;
import dev.wildhearth.world.TerrainPlugins;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;

/** The jar with a world's {@link TerrainPlugin}. It is fixed with the world, and part of every export and backup. */
public final class TerrainJar {
    public static final String FILE_NAME = ClusterDirectory.TERRAIN_FILE_NAME;

    private TerrainJar() {}

    public static Path getFile(ClusterDirectory directory) {
        return directory.root().resolve(FILE_NAME);
    }

    /** Makes the plug-in in {@code jar} available to this process, and returns the generator version of its worlds. */
    public static int loadPlugin(Path jar) {
        if (!Files.isRegularFile(jar)) {
            throw new ConfigurationException("the terrain plug-in is missing: file=" + jar);
        }
        try {
            var classLoader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, TerrainJar.class.getClassLoader());
            List<ServiceLoader.Provider<TerrainPlugin>> providers =
                    ServiceLoader.load(TerrainPlugin.class, classLoader).stream()
                            .toList();
            if (providers.size() != 1) {
                throw new IllegalArgumentException("META-INF/services/%s must list one class: class_count=%d"
                        .formatted(TerrainPlugin.class.getName(), providers.size()));
            }
            return TerrainPlugins.registerPlugin(providers.getFirst().get());
        } catch (IOException | ServiceConfigurationError | LinkageError | RuntimeException e) {
            throw new ConfigurationException("cannot load the terrain plug-in: file=%s cause=%s".formatted(jar, e), e);
        }
    }

    /** Loads the plug-in that {@code world} needs, unless the process has it. */
    static void requirePlugin(ClusterDirectory directory, WorldSettings world) {
        if (!world.hasTerrainPlugin() || TerrainPlugins.isRegistered(world.generatorVersion())) {
            return;
        }
        int generatorVersion = loadPlugin(getFile(directory));
        if (generatorVersion != world.generatorVersion()) {
            throw new ConfigurationException(
                    "the terrain plug-in differs from the one that created the world; restore that jar: file=%s generator_version=%d expected_generator_version=%d"
                            .formatted(getFile(directory), generatorVersion, world.generatorVersion()));
        }
    }
}
