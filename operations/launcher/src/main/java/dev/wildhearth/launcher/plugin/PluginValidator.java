package dev.wildhearth.launcher.plugin;

import dev.wildhearth.runtime.config.ConfigurationException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import org.jspecify.annotations.Nullable;

/** Refuses plug-in jars that a class loader would silently skip, or among which it would silently choose. */
public final class PluginValidator {
    private record ClassOrigin(Path jar, long checksum) {}

    private final Path installationDirectory;
    private final List<Path> jars;
    private final Map<String, ClassOrigin> originsByClassFile = new HashMap<>();
    private final Set<String> defects = new LinkedHashSet<>();

    private PluginValidator(Path installationDirectory, List<Path> jars) {
        this.installationDirectory = installationDirectory;
        this.jars = jars;
    }

    /**
     * Reads every entry of {@code jars}, and throws with all defects.
     *
     * @param installationDirectory where the operator has put them; {@code jars} may be copies
     */
    public static void validateJars(Path installationDirectory, List<Path> jars) {
        var validator = new PluginValidator(installationDirectory, jars);
        jars.forEach(validator::checkJar);
        if (!validator.defects.isEmpty()) {
            throw new ConfigurationException(
                    "%s: unusable plug-ins: %s".formatted(installationDirectory, String.join("; ", validator.defects)));
        }
    }

    private void checkJar(Path jar) {
        if (!PluginProtocol.isJarName(jar.getFileName().toString())) {
            defects.add("a name must end in lower-case .jar, and have no line break: file=" + jar.getFileName());
        }
        try (var archive = new JarFile(jar.toFile())) {
            for (ZipEntry entry : Collections.list(archive.entries())) {
                checkEntry(jar, archive, entry);
            }
            checkClassPath(jar, archive.getManifest());
        } catch (IOException | SecurityException e) {
            defects.add("a jar is damaged: file=%s cause=%s".formatted(jar.getFileName(), e));
        }
    }

    /** The JDK compares no checksum when it reads a {@link JarFile}. */
    private void checkEntry(Path jar, JarFile archive, ZipEntry entry) throws IOException {
        try (var input = new CheckedInputStream(archive.getInputStream(entry), new CRC32())) {
            input.transferTo(OutputStream.nullOutputStream());
            if (input.getChecksum().getValue() != entry.getCrc()) {
                throw new IOException("checksum mismatch: entry=" + entry.getName());
            }
        }
        if (entry.getName().endsWith(".class") && !entry.getName().endsWith("-info.class")) {
            ClassOrigin first = originsByClassFile.putIfAbsent(entry.getName(), new ClassOrigin(jar, entry.getCrc()));
            if (first != null && first.checksum() != entry.getCrc()) {
                defects.add("two jars have different versions of a class; remove one: files=%s,%s"
                        .formatted(first.jar().getFileName(), jar.getFileName()));
            }
        }
    }

    /** A library elsewhere would be missing from the worker's copy and from backups. */
    private void checkClassPath(Path jar, @Nullable Manifest manifest) {
        String classPath =
                manifest == null ? null : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
        if (classPath != null) {
            Pattern.compile("\\s+")
                    .splitAsStream(classPath.strip())
                    .map(this::resolveClassPathEntry)
                    .filter(library -> Files.exists(library) && !library.equals(installationDirectory))
                    .filter(library ->
                            jars.stream().noneMatch(other -> other.getFileName().equals(library.getFileName())))
                    .forEach(library -> defects.add(
                            "Class-Path names a library outside the directory; move it there: file=%s library=%s"
                                    .formatted(jar.getFileName(), library)));
        }
    }

    /** An entry is a relative or absolute URL, of a jar or a directory. */
    private Path resolveClassPathEntry(String entry) {
        String path = entry.replaceFirst("^file:", "");
        try {
            return installationDirectory
                    .resolve(Objects.requireNonNullElse(new URI(path).getPath(), path))
                    .normalize();
        } catch (URISyntaxException _) {
            return installationDirectory.resolve(path).normalize();
        }
    }
}
