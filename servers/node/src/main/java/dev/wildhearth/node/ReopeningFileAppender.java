package dev.wildhearth.node;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.rolling.RollingFileAppender;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/** Opens its file again before the first event after that file was deleted, moved or replaced. One thread uses it. */
final class ReopeningFileAppender extends RollingFileAppender<ILoggingEvent> {
    private Optional<Object> openFileKey = Optional.empty();

    @Override
    public void openFile(String fileName) throws IOException {
        super.openFile(fileName);
        openFileKey = findFileKey();
    }

    @Override
    protected void subAppend(ILoggingEvent event) {
        Optional<Object> fileKey = findFileKey();
        if (fileKey.isEmpty() || !fileKey.equals(openFileKey)) {
            try {
                openFile(getFile());
            } catch (IOException _) {
                // The event goes to the previous file, and the next event retries.
            }
        }
        super.subAppend(event);
    }

    private Optional<Object> findFileKey() {
        try {
            return Optional.ofNullable(Files.readAttributes(Path.of(getFile()), BasicFileAttributes.class)
                    .fileKey());
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
