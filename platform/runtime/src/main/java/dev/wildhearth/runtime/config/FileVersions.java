package dev.wildhearth.runtime.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;

/** The attributes of some files at one time. They differ after any write, replacement, or change of owner or mode. */
record FileVersions(List<String> attributes) {
    static FileVersions readFrom(List<Path> files) {
        return new FileVersions(files.stream().map(FileVersions::readAttributes).toList());
    }

    private static String readAttributes(Path file) {
        try {
            return new TreeMap<>(Files.readAttributes(file, "unix:ctime,lastModifiedTime,size,dev,ino")).toString();
        } catch (IOException e) {
            return e.toString();
        }
    }
}
