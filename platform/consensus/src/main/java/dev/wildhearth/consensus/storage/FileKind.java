package dev.wildhearth.consensus.storage;

import dev.wildhearth.runtime.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** The numbered files of a replica, such as {@code raft-segment-000000000007}. */
enum FileKind {
    SEGMENT("raft-segment-"),
    /** An obsolete segment whose allocated blocks await reuse. */
    SPARE("raft-spare-"),
    SNAPSHOT("raft-snapshot-");

    private final String prefix;

    FileKind(String prefix) {
        this.prefix = prefix;
    }

    String getFileName(long number) {
        return prefix + String.format(Locale.ROOT, "%012d", number);
    }

    /** Returns the numbers of the files of this kind in ascending order. */
    List<Long> listNumbers(Disk disk) throws IOException {
        return disk.listFiles().stream()
                .filter(name -> name.matches(prefix + "\\d{12,18}"))
                .map(name -> Long.parseLong(name.substring(prefix.length())))
                .sorted()
                .toList();
    }
}
