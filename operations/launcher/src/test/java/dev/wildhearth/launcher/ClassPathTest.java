package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.launcher.plugin.PluginValidator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the {@code Class-Path} of a plug-in, whose libraries must be in the worker's copy. */
class ClassPathTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"lib/a%20b.jar", "lib/", "DIRECTORY/lib/a%20b.jar", "file://DIRECTORY/lib/a%20b.jar"})
    void refusesLibraryOutsideDirectory(String classPath) {
        assertThatThrownBy(() -> validatePlugin(classPath)).hasMessageContainingAll("Class-Path", "file=shop.jar");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ".", "./library.jar", "absent.jar library.jar"})
    void acceptsInstalledOrAbsentLibrary(String classPath) {
        assertThatCode(() -> validatePlugin(classPath)).doesNotThrowAnyException();
    }

    private void validatePlugin(String classPath) throws IOException {
        Files.createDirectories(directory.resolve("lib"));
        writeJar("lib/a b.jar", "");
        PluginValidator.validateJars(
                directory,
                List.of(
                        writeJar("library.jar", ""),
                        writeJar("shop.jar", classPath.replace("DIRECTORY", directory.toString()))));
    }

    private Path writeJar(String name, String classPath) throws IOException {
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
        new JarOutputStream(Files.newOutputStream(directory.resolve(name)), manifest).close();
        return directory.resolve(name);
    }
}
