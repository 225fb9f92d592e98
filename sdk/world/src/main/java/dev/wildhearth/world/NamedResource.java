package dev.wildhearth.world;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The contents of a named record. Its name and the names of its containers are reserved entries of its custom data, so
 * it needs no mutation of its own. A removed record keeps its version, on which fencing depends.
 */
public final class NamedResource extends Resource {
    /** Rules can neither list nor set the custom data under this key prefix. */
    public static final String KEY_PREFIX = "wildhearth/record/";

    /** The entry that holds the name. The record exists while it is present. */
    public static final String NAME_KEY = KEY_PREFIX + "name";

    /** Followed by a container's name. The value is its key, as a big-endian 32-bit integer. */
    public static final String CONTAINER_KEY_PREFIX = KEY_PREFIX + "container/";

    NamedResource(ResourceId id) {
        super(id);
    }

    /** Returns the name, unless the record was never created or has been removed. */
    public Optional<String> findName() {
        byte[] name = getCustomValue(NAME_KEY);
        return name.length == 0 ? Optional.empty() : Optional.of(new String(name, StandardCharsets.UTF_8));
    }

    public OptionalInt findContainerKey(String containerName) {
        byte[] key = getCustomValue(CONTAINER_KEY_PREFIX + containerName);
        return key.length == 0
                ? OptionalInt.empty()
                : OptionalInt.of(ByteBuffer.wrap(key).getInt());
    }

    /** Returns the names of the containers, in ascending order. */
    public List<String> listContainerNames() {
        return listCustomKeys(CONTAINER_KEY_PREFIX).stream()
                .map(key -> key.substring(CONTAINER_KEY_PREFIX.length()))
                .toList();
    }
}
