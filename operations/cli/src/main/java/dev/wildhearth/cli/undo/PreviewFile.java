package dev.wildhearth.cli.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.undo.UndoConfirmation;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What the last preview of a selection showed, which {@code --apply} confirms. A line is either the id of a debited player, or
 * a debit's player id, item type and count.
 */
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

    Optional<UndoConfirmation> readConfirmation() throws IOException {
        var playerIds = new ArrayList<Long>();
        var debits = new ArrayList<UndoReport.Debit>();
        try {
            for (String line : Files.readAllLines(path)) {
                String[] fields = line.split(" ", -1);
                if (fields.length == 3) {
                    debits.add(new UndoReport.Debit(
                            Long.parseLong(fields[0]), Integer.parseInt(fields[1]), Long.parseLong(fields[2])));
                } else {
                    playerIds.add(Long.valueOf(line));
                }
            }
            return Optional.of(new UndoConfirmation(Optional.of(playerIds), Optional.of(debits)));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (NumberFormatException e) {
            throw new IOException("the stored preview is malformed; run the command without --apply: path=" + path, e);
        }
    }

    void writePreview(UndoReport preview) throws IOException {
        Files.createDirectories(requireNonNull(path.getParent()));
        Files.write(
                path,
                Stream.concat(
                                preview.debitedPlayerIds().stream().map(String::valueOf),
                                preview.debits().stream()
                                        .map(debit ->
                                                debit.playerId() + " " + debit.itemType() + " " + debit.itemCount()))
                        .toList());
    }

    void deleteFile() throws IOException {
        Files.deleteIfExists(path);
    }
}
