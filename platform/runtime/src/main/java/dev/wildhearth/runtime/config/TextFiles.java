package dev.wildhearth.runtime.config;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads files that people write. */
public final class TextFiles {
    private TextFiles() {}

    /** Decodes {@code file} as YAML specifies: UTF-8, or UTF-16 with a byte order mark. The result has no such mark. */
    public static String readText(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return new UnicodeReader(input).readAllAsString();
        } catch (CharacterCodingException e) {
            throw new ConfigurationException(file + ": is not valid UTF-8; save it with the encoding UTF-8", e);
        }
    }
}
