package dev.wildhearth.compare.process;

import com.sun.security.auth.module.UnixSystem;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds the executables of the peers, and installs missing ones from conda-forge. */
public record PeerPrograms(Path logDirectory, Consumer<String> output) {
    private static final Duration INSTALL_TIMEOUT = Duration.ofMinutes(10);

    public static boolean isRoot() {
        return new UnixSystem().getUid() == 0;
    }

    public static Optional<Path> findOnPath(String program) {
        return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
                .map(directory -> Path.of(directory, program))
                .filter(Files::isExecutable)
                .findFirst();
    }

    /** Prefers conda-forge's PostgreSQL, which is several major versions newer than Debian's. */
    public Path findPostgres() {
        return installPackage("postgresql", "postgres")
                .or(() -> findOnPath("postgres"))
                .or(() -> DurableFiles.listDirectory(Path.of("/usr/lib/postgresql")).stream()
                        .map(directory -> directory.resolve("bin/postgres"))
                        .filter(Files::isExecutable)
                        .max(Comparator.naturalOrder()))
                .orElseThrow(() -> createMissingException("postgres", "postgresql"));
    }

    /** Prefers the machine's etcd, because conda-forge's is older than Debian's. */
    public Path findEtcd() {
        return findOnPath("etcd")
                .or(() -> installPackage("etcd", "etcd"))
                .orElseThrow(() -> createMissingException("etcd", "etcd-server"));
    }

    private Optional<Path> installPackage(String packageName, String program) {
        Path prefix = getCacheDirectory().resolve(packageName);
        Path completionMarker = prefix.resolve("installed");
        if (!Files.exists(completionMarker) && findOnPath("micromamba").isPresent()) {
            output.accept("Installing %s from conda-forge into %s".formatted(packageName, prefix));
            try {
                DurableFiles.deleteRecursively(prefix);
                ChildProcess.startProgram(
                                List.of(
                                        "micromamba",
                                        "create",
                                        "--yes",
                                        "--prefix",
                                        prefix.toString(),
                                        "--override-channels",
                                        "--channel",
                                        "conda-forge",
                                        packageName),
                                logDirectory.resolve("install.log"))
                        .awaitSuccess(INSTALL_TIMEOUT);
                Files.createFile(completionMarker);
            } catch (IOException | ClusterException e) {
                output.accept("The installation failed: " + e.getMessage());
            }
        }
        return Files.exists(completionMarker) ? Optional.of(prefix.resolve("bin", program)) : Optional.empty();
    }

    /** PostgreSQL does not run as root, and other users cannot read root's home directory. */
    private static Path getCacheDirectory() {
        return isRoot()
                ? Path.of("/var/cache/wildhearth")
                : Path.of(System.getProperty("user.home"), ".cache/wildhearth");
    }

    private static ConfigurationException createMissingException(String program, String debianPackage) {
        return new ConfigurationException(
                "%s was not found: run `apt-get install %s`, put micromamba on PATH, pass --%s FILE, or omit it from --systems"
                        .formatted(program, debianPackage, program));
    }
}
