package dev.wildhearth.runtime.config;

import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.events.AliasEvent;
import org.yaml.snakeyaml.events.CollectionEndEvent;
import org.yaml.snakeyaml.events.CollectionStartEvent;
import org.yaml.snakeyaml.events.Event;
import org.yaml.snakeyaml.events.ScalarEvent;

/**
 * Measures a document with its aliases expanded, before it is built. A short text can otherwise describe a value that
 * contains itself or exceeds the heap.
 */
final class YamlExpansion {
    /** A value counts as this many characters in addition to its text, so a document has at most 50,000 values. */
    private static final long SIZE_PER_VALUE = 64;

    private static final long MAX_SIZE = 50_000 * SIZE_PER_VALUE;

    private record OpenCollection(@Nullable String anchor, long startSize) {}

    private final Deque<OpenCollection> openCollections = new ArrayDeque<>();
    private final Map<String, Long> sizesByAnchor = new HashMap<>();
    private long size;

    private YamlExpansion() {}

    /** Throws {@link YAMLException} if {@code text} is recursive, too large or malformed. */
    static void requireBoundedSize(String text) {
        YamlParsers.createParser().parse(new StringReader(text)).forEach(new YamlExpansion()::addEvent);
    }

    private void addEvent(Event event) {
        int lineNumber = event.getStartMark().getLine() + 1;
        switch (event) {
            case ScalarEvent scalar -> {
                long scalarSize = SIZE_PER_VALUE + scalar.getValue().length();
                size += scalarSize;
                recordAnchor(scalar.getAnchor(), scalarSize);
            }
            case CollectionStartEvent start -> {
                sizesByAnchor.remove(start.getAnchor());
                openCollections.push(new OpenCollection(start.getAnchor(), size));
                size += SIZE_PER_VALUE;
            }
            case CollectionEndEvent _ -> {
                OpenCollection collection = openCollections.pop();
                recordAnchor(collection.anchor(), size - collection.startSize());
            }
            case AliasEvent alias -> {
                Long aliasedSize = sizesByAnchor.get(alias.getAnchor());
                if (aliasedSize == null) {
                    throw new YAMLException("an alias must follow the end of its anchor's value: alias=%s line=%d"
                            .formatted(alias.getAnchor(), lineNumber));
                }
                size += aliasedSize;
            }
            default -> {}
        }
        if (size > MAX_SIZE) {
            throw new YAMLException("the document is too large with its aliases expanded: line=" + lineNumber);
        }
    }

    private void recordAnchor(@Nullable String anchor, long valueSize) {
        if (anchor != null) {
            sizesByAnchor.put(anchor, valueSize);
        }
    }
}
