package dev.wildhearth.schematic;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.undo.UndoKeys;
import java.text.Normalizer;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Derives an import's id, which must not depend on the host that runs the command. */
final class ImportIds {
    private ImportIds() {}

    /**
     * Returns the id of {@code label} in composed form, unless a stored chunk has a receipt under another reading of it:
     * release 0.5.0 hashed the label as it was typed, and as the command's locale decoded it. The mapping is no part of the id,
     * so correcting it does not create the items again.
     */
    static String selectId(
            Schematic schematic, BlockPosition origin, String label, Supplier<Collection<Chunk>> storedChunks) {
        if (label.contains("\uFFFD")) {
            throw new SchematicException(
                    "--label is not valid UTF-8, or the host has no UTF-8 locale; use ASCII: label="
                            + label.replace('\uFFFD', '?'));
        }
        List<String> ids = Stream.of(
                        Normalizer.normalize(label, Normalizer.Form.NFC),
                        Normalizer.normalize(label, Normalizer.Form.NFD),
                        label)
                .flatMap(form -> Stream.of(UTF_8, US_ASCII, ISO_8859_1)
                        .map(charset -> new String(form.getBytes(UTF_8), charset)))
                .distinct()
                .map(reading ->
                        "%s %s,%s,%s %s".formatted(schematic.contentHash, origin.x(), origin.y(), origin.z(), reading))
                .map(key -> UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).toString())
                .toList();
        Collection<Chunk> chunks = ids.size() == 1 ? List.of() : storedChunks.get();
        return ids.stream()
                .filter(id -> chunks.stream()
                        .anyMatch(chunk -> chunk.getBlockData().getValue(0, UndoKeys.IMPORT_PREFIX + id).length > 0))
                .findFirst()
                .orElse(ids.getFirst());
    }
}
