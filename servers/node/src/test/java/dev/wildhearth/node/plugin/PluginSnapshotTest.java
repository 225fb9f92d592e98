package dev.wildhearth.node.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.launcher.plugin.PluginSnapshot;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.testing.PluginJars;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PluginSnapshotTest {
    private static final Actor ACTOR = new Actor(1, new BlockPosition(0, 220, 0), List.of());

    /** The class {@code Version} is first loaded when the rule runs. */
    private static final String SOURCE = """
package PACKAGE;
import dev.wildhearth.api.*;
public class Plugin implements GamePlugin, Rule<String, ActionTransaction> {
    static class Version { static String getName() { return "VERSION"; } }
    public void registerRules(GameRegistry registry) { registry.addAction(1000, this); }
    public String decodePayload(byte[] payload) { return ""; }
    public void apply(String payload, ActionTransaction transaction) {
        throw new IllegalArgumentException(Version.getName());
    }
}
""";

    private final Path root;
    private final ClusterDirectory directory;

    PluginSnapshotTest(@TempDir Path root) {
        this.root = root;
        directory = new ClusterDirectory(root.resolve("cluster"));
    }

    @Test
    void runsBytesOfStartAfterJarIsOverwritten() throws IOException {
        installJar("shop.jar", buildJar("shop", "first"));
        TestWorld world = startWorld();

        installJar("shop.jar", buildJar("shop", "second"));

        assertThat(runAction(world)).isEqualTo("first");
    }

    @Test
    void refusesDamagedJar() throws IOException {
        byte[] jar = buildJar("shop", "first");
        byte[] modifiedJar = jar.clone();
        modifiedJar[new String(jar, StandardCharsets.ISO_8859_1).indexOf("first")] ^= 1;

        for (byte[] damagedJar : List.of(Arrays.copyOf(jar, jar.length / 2), new byte[0], modifiedJar)) {
            installJar("shop.jar", damagedJar);
            assertThatThrownBy(this::copyJars)
                    .hasMessageContainingAll(directory.getPluginDirectory().toString(), "damaged: file=shop.jar");
        }
    }

    @Test
    void refusesTwoVersionsOfOnePlugin() throws IOException {
        installJar("shop-1.jar", buildJar("shop", "first"));
        installJar("shop-2.jar", buildJar("shop", "second"));

        assertThatThrownBy(this::copyJars).hasMessageContaining("files=shop-1.jar,shop-2.jar");
    }

    @Test
    void refusesRuleIdOfTwoPlugins() throws IOException {
        installJar("bank.jar", buildJar("bank", "first"));
        installJar("shop.jar", buildJar("shop", "first"));

        assertThatThrownBy(() -> PluginLoader.loadRules(copyJars().getFiles(), Set.of(), new RecordingFaultListener()))
                .hasMessageContainingAll("files=[bank.jar, shop.jar]", "ruleId=1000");
    }

    @Test
    void refusesUpperCaseSuffixAndIgnoresHiddenFile() throws IOException {
        installJar("._shop.jar", new byte[1]);
        assertThat(copyJars().getJars()).isEmpty();

        installJar("shop.JAR", buildJar("shop", "first"));
        assertThatThrownBy(this::copyJars).hasMessageContaining("file=shop.JAR");
    }

    @Test
    void installsPluginsOfExportOnlyOnHostThatHasNone() throws IOException {
        Files.write(
                Files.createDirectories(directory.getInitialPluginDirectory()).resolve("shop.jar"),
                buildJar("shop", "first"));
        PluginSnapshot firstSnapshot = copyJars();
        assertThat(firstSnapshot.getJars()).hasSize(1);

        installJar("shop.jar", buildJar("shop", "second"));
        Files.copy(
                firstSnapshot.getFiles().getFirst(),
                Files.createDirectories(directory.getInitialPluginDirectory()).resolve("shop.jar"));

        assertThat(runAction(startWorld())).isEqualTo("second");
    }

    private PluginSnapshot copyJars() {
        return PluginSnapshot.copyInstalledJars(directory, root.resolve("copy"));
    }

    private TestWorld startWorld() throws IOException {
        return new TestWorld(PluginLoader.loadPlugins(
                        List.of(copyJars().getFiles().getFirst().toUri().toURL()),
                        Set.of(),
                        new RecordingFaultListener())
                .toArray(GamePlugin[]::new));
    }

    private static String runAction(TestWorld world) {
        return world.runAction(ACTOR, 1000, new byte[0]).reason();
    }

    /** Writes in place, as {@code cp} does. */
    private void installJar(String name, byte[] contents) throws IOException {
        Files.write(Files.createDirectories(directory.getPluginDirectory()).resolve(name), contents);
    }

    private byte[] buildJar(String packageName, String version) throws IOException {
        return Files.readAllBytes(PluginJars.buildJar(
                Files.createTempDirectory(root, "build"),
                packageName + ".Plugin",
                SOURCE.replace("PACKAGE", packageName).replace("VERSION", version)));
    }
}
