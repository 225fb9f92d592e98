package dev.wildhearth.api;

import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import java.util.List;
import java.util.Optional;

/**
 * State that belongs to no chunk and no player, such as a guild or an auction, within one transaction. Its items count
 * in the conservation check and the census. The name of a record or container is 1 to 128 bytes of UTF-8.
 */
public interface NamedRecord {
    String getName();

    /** Returns the record's custom data. No client receives it. */
    CustomData getData();

    Optional<Inventory> findContainer(String containerName);

    /** Returns a container, or rejects the edit. */
    default Inventory getContainer(String containerName) {
        return findContainer(containerName)
                .orElseThrow(() ->
                        new RejectionException("no container: record=" + getName() + " container=" + containerName));
    }

    /** Creates an empty container, or rejects the edit if the record has one with that name. */
    Inventory createContainer(String containerName, ContainerSpec spec);

    /** Removes a container and returns its contents, which the rule must store elsewhere or declare as destroyed. */
    List<ItemStack> removeContainer(String containerName);

    /** Returns the names of the containers, in ascending order. */
    List<String> listContainers();
}
