package dev.wildhearth.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.launcher.plugin.PluginActivation;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MarkerSnapshotTest {
    @Test
    void selectsLatestActivationWithoutLockLeader() {
        var activations = List.of(new PluginActivation(1, "first", 10), new PluginActivation(2, "second", 20));

        assertThat(MarkerSnapshot.selectPlugins(Optional.empty(), () -> Optional.of(activations)))
                .isEqualTo(activations.getLast());
    }

    @Test
    void selectsInstalledPluginsWithoutLockLeaderOrActivation() {
        PluginActivation plugins = MarkerSnapshot.selectPlugins(Optional.empty(), () -> Optional.of(List.of()));

        assertThat(plugins.rolloutNumber()).isZero();
    }

    @Test
    void failsWithoutLockLeaderOrWorker() {
        assertThatThrownBy(() -> MarkerSnapshot.selectPlugins(Optional.empty(), Optional::empty))
                .hasMessageContaining("deployed plug-ins are unknown");
    }
}
