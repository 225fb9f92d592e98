package dev.wildhearth.cli.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.undo.UndoSelection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;

/** The players whom the last preview of a selection named, one id per line. {@code --apply} confirms those. */
record PreviewFile(Path path) {
    /** The file does not depend on times, because an age names another time in each command. */
    static PreviewFile ofSelection(Path clusterDirectory, UndoSelection selection) {
        DeltaFilter filter = selection.query().filter();
        String key = List.of(
                        new TreeSet<>(filter.playerIds()),
                        new TreeSet<>(filter.ruleIds()),
                        Arrays.toString(filter.resourceIds()),
                        filter.playerIds().isEmpty() && filter.ruleIds().isEmpty() ? filter.rectangle() : "")
                .toString();
        return new PreviewFile(clusterDirectory
                .resolve("undo-previews")
                .resolve(UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8))
                        .toString()));
    }

    Optional<List<Long>> readPlayerIds() throws IOException {
        try {
            return Optional.of(
                    Files.readAllLines(path).stream().map(Long::valueOf).toList());
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (NumberFormatException e) {
            throw new IOException("the stored preview is malformed; run the command without --apply: path=" + path, e);
        }
    }

    void writePlayerIds(List<Long> playerIds) throws IOException {
        Files.createDirectories(requireNonNull(path.getParent()));
        Files.write(path, playerIds.stream().map(String::valueOf).toList());
    }

    void deleteFile() throws IOException {
        Files.deleteIfExists(path);
    }
}
