package dev.wildhearth.runtime.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;

/** Keeps a directory usable by its nodes when another user, such as root, runs a command in it. */
final class FileOwnership {
    private FileOwnership() {}

    /** Gives {@code replacement} the mode, group and owner of {@code original}. */
    static void copyAttributes(Path original, Path replacement) throws IOException {
        for (String attribute : List.of("posix:permissions", "unix:gid", "unix:uid")) {
            var _ = tryCopyAttribute(original, replacement, attribute);
        }
    }

    /** Gives the new {@code path} the owner and group of its parent directory, if that belongs to another user. */
    static void inheritOwner(Path path) throws IOException {
        Path parent = DurableFiles.getParent(path);
        if (tryCopyAttribute(parent, path, "unix:uid")) {
            var _ = tryCopyAttribute(parent, path, "unix:gid");
        }
    }

    /** Returns whether {@code target} has changed. */
    private static boolean tryCopyAttribute(Path source, Path target, String attribute) throws IOException {
        try {
            Object value = Files.getAttribute(source, attribute);
            if (value.equals(Files.getAttribute(target, attribute, LinkOption.NOFOLLOW_LINKS))) {
                return false;
            }
            Files.setAttribute(target, attribute, value, LinkOption.NOFOLLOW_LINKS);
            return true;
        } catch (FileSystemException | UnsupportedOperationException _) {
            // Only root may change an owner, and some file systems have no owners or modes.
            return false;
        }
    }
}
