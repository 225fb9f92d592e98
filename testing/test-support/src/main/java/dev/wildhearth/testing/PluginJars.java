package dev.wildhearth.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;

/** Compiles plug-ins for tests. */
public final class PluginJars {
    private PluginJars() {}

    /** Returns an uncompressed jar in {@code buildDirectory} that provides the plug-in {@code className}. */
    public static Path buildJar(Path buildDirectory, String className, String source) throws IOException {
        Path sourceFile = Files.writeString(
                buildDirectory.resolve(className.substring(className.lastIndexOf('.') + 1) + ".java"), source);
        Path classes = buildDirectory.resolve("classes");
        Path services = Files.createDirectories(classes.resolve("META-INF/services"));
        Files.writeString(services.resolve("dev.wildhearth.api.GamePlugin"), className);
        Path jar = buildDirectory.resolve("plugin.jar");
        runTool("javac", "-cp", System.getProperty("java.class.path"), "-d", classes.toString(), sourceFile.toString());
        runTool("jar", "-c0f", jar.toString(), "-C", classes.toString(), ".");
        return jar;
    }

    private static void runTool(String name, String... arguments) {
        assertEquals(0, ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments));
    }
}
