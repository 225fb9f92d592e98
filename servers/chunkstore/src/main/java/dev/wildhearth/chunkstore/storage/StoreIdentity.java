package dev.wildhearth.chunkstore.storage;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Binds a database to one storage format and one world. */
public final class StoreIdentity {
    private static final int FORMAT_VERSION = 4;

    /** The rows of this format are valid in the current one, whose chain starts with the next write. */
    private static final int OLDEST_FORMAT_VERSION = 1;

    private static final Codec<WorldSettings> WORLD_CODEC = Codecs.derive(WorldSettings.class);

    private StoreIdentity() {}

    /** Throws {@link IllegalStateException} unless the database is new or holds {@code world} in a known format. */
    public static void verifyIdentity(RowReader rows, WorldSettings world) throws IOException {
        verifyRow(rows.readValue(Table.IDENTITY, 0, 0), world);
    }

    /** Is {@link #verifyIdentity} for a database that is not open, and changes no file of {@code dataDirectory}. */
    public static void verifyClosedDatabase(Path dataDirectory, Path libraryDirectory, WorldSettings world) {
        ClosedDatabase.readIdentityRow(dataDirectory, libraryDirectory).ifPresent(row -> verifyRow(row, world));
    }

    private static void verifyRow(byte[] row, WorldSettings world) {
        var reader = new ByteReader(row);
        if (!reader.hasRemaining()) {
            return;
        }
        int formatVersion = reader.readInt();
        if (formatVersion < OLDEST_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
            throw new IllegalStateException("unsupported chunk store format: formatVersion=%d supportedVersion=%d"
                    .formatted(formatVersion, FORMAT_VERSION));
        }
        WorldSettings storedWorld = WORLD_CODEC.read(reader);
        if (!storedWorld.equals(world)) {
            throw new IllegalStateException(
                    "data directory holds another world: stored=%s configured=%s".formatted(storedWorld, world));
        }
    }

    public static void writeIdentity(RowStore rows, WorldSettings world) throws IOException {
        var writer = new ByteWriter();
        writer.writeInt(FORMAT_VERSION);
        WORLD_CODEC.write(writer, world);
        rows.writeChanges(List.of(new RowChange.Put(Table.IDENTITY, 0, 0, writer.toByteArray())));
    }
}
