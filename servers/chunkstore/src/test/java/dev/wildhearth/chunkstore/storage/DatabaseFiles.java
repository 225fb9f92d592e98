package dev.wildhearth.chunkstore.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Finds and damages the database files in a store's data {@code directory}. */
public record DatabaseFiles(Path directory) {
    public List<Path> listFiles(String namePattern) {
        return DurableFiles.listDirectory(directory.resolve("rocksdb")).stream()
                .filter(file -> file.getFileName().toString().matches(namePattern))
                .toList();
    }

    public Path findNewestFile(String namePattern) {
        return listFiles(namePattern).getLast();
    }

    /** Flips a bit wherever a file that matches {@code namePattern} contains {@code content}, and requires one. */
    public void flipBitIn(String namePattern, byte[] content) throws IOException {
        int flipCount = 0;
        for (Path file : listFiles(namePattern)) {
            int offset = new String(Files.readAllBytes(file), ISO_8859_1).indexOf(new String(content, ISO_8859_1));
            if (offset >= 0) {
                modifyFile(file, bytes -> bytes[offset] = (byte) (bytes[offset] ^ 1));
                flipCount++;
            }
        }
        assertThat(flipCount).as("files that contain the content").isPositive();
    }

    public static void modifyFile(Path file, Consumer<byte[]> modification) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        modification.accept(bytes);
        Files.write(file, bytes);
    }

    public static void truncateFile(Path file, long byteCount) throws IOException {
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) byteCount));
    }

    /** Makes a write of {@code rows} fail, so that the next one reopens the database. */
    public void failWrite(RowStore rows) throws IOException {
        try (SortedFile file = rows.buildSortedFile(Table.PADDING, 0, List.of(new Row(1, new byte[1])))) {
            DurableFiles.listDirectory(directory.resolve("ingestion")).forEach(DurableFiles::deleteRecursively);
            assertThatThrownBy(() -> rows.ingestFile(file)).isInstanceOf(IOException.class);
        }
    }
}
