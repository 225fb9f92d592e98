package dev.wildhearth.launcher.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionRetentionTest {
    @Test
    void keepsUsedVersionAfterClockHasSteppedBack(@TempDir Path versionRoot) throws IOException {
        Instant earlierClockTime = Instant.now().plus(Duration.ofDays(90));
        for (int number = 1; number <= 16; number++) {
            Path directory = Files.createDirectory(versionRoot.resolve(formatVersion(number)));
            Files.setLastModifiedTime(directory, FileTime.from(earlierClockTime.plusSeconds(number)));
        }
        Path usedDirectory = Files.createDirectory(versionRoot.resolve(formatVersion(17)));

        PluginStore.retainVersions(versionRoot, List.of(formatVersion(17)));

        assertThat(usedDirectory).exists();
        assertThat(versionRoot.resolve(formatVersion(1))).doesNotExist();
        assertThat(versionRoot.resolve(formatVersion(2))).exists();
    }

    private static String formatVersion(int number) {
        return "%016x".formatted(number);
    }
}
