package dev.wildhearth.gateway;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Function;

/** One FIFO queue per source address, dequeued in round-robin order. Not thread-safe. */
public final class RoundRobinQueue<T> {
    /** The first source is dequeued next. No set is empty. */
    private final SequencedMap<String, SequencedSet<T>> elementsBySource = new LinkedHashMap<>();

    private int elementCount;

    public int getElementCount() {
        return elementCount;
    }

    public void addElement(String sourceAddress, T element) {
        if (elementsBySource
                .computeIfAbsent(sourceAddress, _ -> new LinkedHashSet<>())
                .add(element)) {
            elementCount++;
        }
    }

    /** Does nothing if {@code element} is not queued for {@code sourceAddress}. */
    public void removeElement(String sourceAddress, T element) {
        SequencedSet<T> elements = elementsBySource.get(sourceAddress);
        if (elements != null && elements.remove(element)) {
            elementCount--;
            if (elements.isEmpty()) {
                elementsBySource.remove(sourceAddress);
            }
        }
    }

    /** Removes the oldest element of the next source. */
    public Optional<T> pollNextElement() {
        return pollElement(SequencedSet::getFirst);
    }

    /** Removes the newest element of the next source. */
    public Optional<T> pollNewestElement() {
        return pollElement(SequencedSet::getLast);
    }

    private Optional<T> pollElement(Function<SequencedSet<T>, T> selector) {
        return Optional.ofNullable(elementsBySource.firstEntry()).map(source -> {
            T element = selector.apply(source.getValue());
            elementsBySource.putLast(source.getKey(), source.getValue());
            removeElement(source.getKey(), element);
            return element;
        });
    }
}
