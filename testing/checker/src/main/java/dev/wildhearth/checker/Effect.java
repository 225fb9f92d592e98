package dev.wildhearth.checker;

import dev.wildhearth.checker.format.EditStatus;
import dev.wildhearth.checker.format.StorageRecord.Commit;
import dev.wildhearth.codec.Tag;
import java.util.List;
import java.util.Optional;

/** What one delta did to its resource, with the previous values that are needed to judge the edit. */
record Effect(Commit commit, long resourceId, long token, List<Change> changes) {
    /** One difference. Each {@code index} is that of a location in the resource. */
    sealed interface Change {}

    @Tag(1)
    record BlockChange(int index, int previousType, int type) implements Change {}

    @Tag(2)
    record ItemChange(int index, Item item, int previousCount, int count) implements Change {}

    @Tag(3)
    record ContainerChange(int index, boolean exists) implements Change {}

    @Tag(4)
    record MachineChange(int index, Optional<MachineDefinition> previousMachine, Optional<MachineDefinition> machine)
            implements Change {}

    @Tag(5)
    record DataChange(String key, byte[] previousValue, byte[] value) implements Change {}

    @Tag(6)
    record OutcomeChange(EditStatus status) implements Change {}

    /** The delta changed or removed a private container or a conveyor. */
    @Tag(7)
    record PrivateAccess(int index, long ownerId, boolean removesContainer) implements Change {}

    /** An entity entered the chunk at {@code index}, or left it. */
    @Tag(8)
    record EntityChange(int index, long entityId, boolean exists) implements Change {}

    @Tag(9)
    record EntityStep(long entityId, long tick) implements Change {}
}
