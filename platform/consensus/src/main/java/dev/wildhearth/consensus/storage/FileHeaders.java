package dev.wildhearth.consensus.storage;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.Disk;
import java.io.IOException;
import java.util.Optional;

/** The first frame of a segment or snapshot file. Version 1 lacks the identity; it is read but no longer written. */
final class FileHeaders {
    /** The start of the frame. A segment's has one more field. */
    record Header(int formatVersion, GroupIdentity identity) {}

    static final Codec<Header> CODEC = Codecs.derive(Header.class);

    private static final int FORMAT_VERSION = 2;
    private static final int ANONYMOUS_FORMAT_VERSION = 1;
    private static final Codec<GroupIdentity> IDENTITY_CODEC = Codecs.derive(GroupIdentity.class);

    private FileHeaders() {}

    static Header createHeader(GroupIdentity identity) {
        return new Header(FORMAT_VERSION, identity);
    }

    /** An intact file of an unknown version is not corrupt, so it stops the node instead of being set aside. */
    static Optional<GroupIdentity> readIdentity(String fileName, ByteReader payload) throws IOException {
        int version = payload.readInt();
        return switch (version) {
            case FORMAT_VERSION -> Optional.of(IDENTITY_CODEC.read(payload));
            case ANONYMOUS_FORMAT_VERSION -> Optional.empty();
            default ->
                throw new IOException("unsupported format: file=%s version=%d supportedVersion=%d"
                        .formatted(fileName, version, FORMAT_VERSION));
        };
    }

    /** Reads the header of an existing file, and returns its identity unless it has version 1. */
    static Optional<GroupIdentity> readIdentity(Disk disk, FileKind kind, long number) throws IOException {
        try (Disk.File file = disk.openFile(kind.getFileName(number))) {
            return readIdentity(kind.getFileName(number), Frames.readPayload(Frames.readFrame(file, number, 0), 0));
        }
    }
}
