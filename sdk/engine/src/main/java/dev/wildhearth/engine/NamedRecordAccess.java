package dev.wildhearth.engine;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.NamedRecord;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation.SetContainer;
import dev.wildhearth.world.Mutation.SetCustomData;
import dev.wildhearth.world.NamedResource;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.UndoKeys;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** A rule's access to one named record. */
record NamedRecordAccess(WorkingSet workingSet, NamedResource resource, String name) implements NamedRecord {
    private static final byte[] ABSENT = {};
    private static final String RESERVED_NAME_PREFIX = "wildhearth/";

    /** As for a block index. {@link Resource#MAX_CONTENT_BYTES} allows fewer than half as many containers. */
    private static final int MAX_CONTAINER_KEY = 0xFFFF;

    /** Returns the access to {@code name}, whether or not that record exists. */
    static NamedRecordAccess of(WorkingSet workingSet, String name) {
        return new NamedRecordAccess(
                workingSet, (NamedResource) workingSet.getResource(ResourceId.ofRecord(name), false), name);
    }

    /** A record whose name only has the same hash is another record. */
    boolean exists() {
        return resource.findName().filter(name::equals).isPresent();
    }

    NamedRecord createRecord() {
        if (name.startsWith(RESERVED_NAME_PREFIX)) {
            throw new RejectionException("record name is reserved: prefix=" + RESERVED_NAME_PREFIX);
        }
        if (resource.findName().isPresent()) {
            throw new RejectionException(
                    (exists() ? "record exists: name=" : "another record's name has the same hash: name=") + name);
        }
        writeEntry(NamedResource.NAME_KEY, ResourceId.encodeName(name));
        return this;
    }

    List<ItemStack> removeRecord() {
        var contents = new ArrayList<ItemStack>();
        listContainers().forEach(containerName -> contents.addAll(removeContainer(containerName)));
        resource.listCustomKeys("").reversed().stream()
                .filter(key -> !key.startsWith(UndoKeys.PREFIX))
                .forEach(key -> writeEntry(key, ABSENT));
        return contents;
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public CustomData getData() {
        return new RecordData(this, new CustomDataAccess(workingSet, resource));
    }

    @Override
    public Optional<Inventory> findContainer(String containerName) {
        requireExistence();
        var _ = ResourceId.encodeName(containerName);
        OptionalInt containerKey = resource.findContainerKey(containerName);
        return containerKey.isEmpty()
                ? Optional.empty()
                : Optional.of(new ContainerAccess(workingSet, resource, containerKey.getAsInt()));
    }

    @Override
    public Inventory createContainer(String containerName, ContainerSpec spec) {
        if (findContainer(containerName).isPresent()) {
            throw new RejectionException("container exists: record=" + name + " container=" + containerName);
        }
        // A key that follows from the name keeps the Inventory of a removed container from addressing another one.
        int containerKey = HashCommon.mix(containerName.hashCode()) & MAX_CONTAINER_KEY;
        while (resource.getContainer(containerKey) != null) {
            containerKey = (containerKey + 1) & MAX_CONTAINER_KEY;
        }
        writeEntry(
                NamedResource.CONTAINER_KEY_PREFIX + containerName,
                ByteBuffer.allocate(Integer.BYTES).putInt(containerKey).array());
        workingSet.applyMutation(resource, new SetContainer(containerKey, Optional.of(spec)));
        return new ContainerAccess(workingSet, resource, containerKey);
    }

    @Override
    public List<ItemStack> removeContainer(String containerName) {
        List<ItemStack> contents = ((ContainerAccess) getContainer(containerName)).removeContainer();
        writeEntry(NamedResource.CONTAINER_KEY_PREFIX + containerName, ABSENT);
        return contents;
    }

    @Override
    public List<String> listContainers() {
        requireExistence();
        return resource.listContainerNames();
    }

    private void requireExistence() {
        workingSet.countAccess();
        if (!exists()) {
            throw new RejectionException("no record: name=" + name);
        }
    }

    private void writeEntry(String key, byte[] value) {
        workingSet.applyMutation(resource, new SetCustomData(key, value));
    }

    /** Hides the reserved entries, and refuses a write to a record that the rule has removed. */
    private record RecordData(NamedRecordAccess owner, CustomData data) implements CustomData {
        @Override
        public byte[] getValue(String key) {
            return data.getValue(key);
        }

        @Override
        public void setValue(String key, byte[] value) {
            owner.requireExistence();
            if (key.startsWith(NamedResource.KEY_PREFIX)) {
                throw new RejectionException("custom data key is reserved: prefix=" + NamedResource.KEY_PREFIX);
            }
            data.setValue(key, value);
        }

        @Override
        public List<String> listKeys(String prefix) {
            List<String> keys = data.listKeys(prefix);
            keys.removeIf(key -> key.startsWith(NamedResource.KEY_PREFIX));
            return keys;
        }
    }
}
