package dev.wildhearth.checker.format;

import java.nio.file.Path;

/** An evidence file is missing, truncated, corrupt or of another format version. */
public final class EvidenceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    EvidenceException(Path file, Exception cause) {
        super("cannot read evidence: file=" + file + " cause=" + cause, cause);
    }
}
