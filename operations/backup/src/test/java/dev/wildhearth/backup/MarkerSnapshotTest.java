package dev.wildhearth.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.launcher.plugin.PluginActivation;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MarkerSnapshotTest {
    @Test
    void selectsLatestActivationWithoutLockLeader() {
        var activation = new PluginActivation(2, "second");

        assertThat(MarkerSnapshot.selectPlugins(Optional.empty(), () -> Optional.of(activation)))
                .isEqualTo(activation);
    }

    @Test
    void selectsInstalledPluginsWithoutLockLeaderOrActivation() {
        PluginActivation plugins =
                MarkerSnapshot.selectPlugins(Optional.empty(), () -> Optional.of(MarkerSnapshot.INSTALLED_PLUGINS));

        assertThat(plugins.rolloutNumber()).isZero();
    }

    @Test
    void failsWithoutLockLeaderOrWorker() {
        assertThatThrownBy(() -> MarkerSnapshot.selectPlugins(Optional.empty(), Optional::empty))
                .hasMessageContaining("deployed plug-ins are unknown");
    }
}
