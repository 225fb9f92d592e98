package dev.wildhearth.undo;

import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.UndoStep;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Consumer;

/** The world that an undo changes: the cluster's, or a preview's copy. Its methods block. */
interface UndoTarget {
    /** Passes the current contents of each resource to {@code consumer}, which must not change them. */
    void readResources(Collection<ResourceId> resourceIds, Consumer<Resource> consumer);

    /** Returns the journal's entry after {@code step}, or nothing if the step exceeds a limit. */
    Optional<JournalEntry> runStep(UndoStep step);
}
