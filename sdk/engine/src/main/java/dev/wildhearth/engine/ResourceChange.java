package dev.wildhearth.engine;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.undo.StepWriteVersions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The mutations that one edit applied to {@code resource}, in order.
 *
 * @param inverses one for each reversible element of {@code mutations}
 */
public record ResourceChange(Resource resource, List<Mutation> mutations, List<Mutation.Reversible> inverses) {
    /** None of {@code mutations} may be reversible. */
    public ResourceChange(Resource resource, List<Mutation> mutations) {
        this(resource, mutations, List.of());
    }

    /** Applies {@code mutation} to {@code resource}, and adds it to that resource's element of {@code changes}. */
    public static void applyMutation(List<ResourceChange> changes, Resource resource, Mutation mutation) {
        applyMutation(
                changes,
                resource,
                mutation,
                mutation instanceof Mutation.Reversible reversible ? resource.computeInverse(reversible) : null);
    }

    static void applyMutation(
            List<ResourceChange> changes, Resource resource, Mutation mutation, Mutation.@Nullable Reversible inverse) {
        resource.apply(mutation);
        int index = findIndex(changes, resource);
        if (index < 0) {
            index = changes.size();
            changes.add(new ResourceChange(resource, new ArrayList<>(4), new ArrayList<>(2)));
        }
        changes.get(index).mutations.add(mutation);
        if (inverse != null) {
            changes.get(index).inverses.add(inverse);
        }
    }

    /** Reverts the last mutation of {@code resource}, which must be reversible, and removes it from {@code changes}. */
    static void revertLastMutation(List<ResourceChange> changes, Resource resource) {
        int index = findIndex(changes, resource);
        ResourceChange change = changes.get(index);
        resource.apply(change.inverses.removeLast());
        change.mutations.removeLast();
        if (change.mutations.isEmpty()) {
            changes.remove(index);
        }
    }

    /** Reverts the mutations in {@code resource}, and keeps their list. All of them must be reversible. */
    void rollBack() {
        inverses.reversed().forEach(resource::apply);
    }

    /** Records the containers of a chunk that this edit has created. The edit cannot be rolled back afterwards. */
    public void recordInstallations(long playerId) {
        if (resource instanceof Chunk) {
            for (Mutation.Reversible inverse : inverses) {
                if (inverse instanceof Mutation.SetContainer(int blockIndex, var previousSpec)
                        && previousSpec.isEmpty()
                        && !EntityTable.isEntityKey(blockIndex)
                        && resource.getContainer(blockIndex) != null) {
                    mutations.add(new Mutation.RecordInstallation(blockIndex, playerId));
                    resource.apply(mutations.getLast());
                }
            }
        }
    }

    /** Adds the {@link StepWriteVersions} of a record's delta for the machine chain. It must precede the version's advance. */
    public void recordStepWrites() {
        for (Mutation.SetCustomData entry : StepWriteVersions.createEntries(mutations, resource.getVersion() + 1)) {
            applyMutation(List.of(this), resource, entry);
        }
    }

    private static int findIndex(List<ResourceChange> changes, Resource resource) {
        int index = changes.size() - 1;
        while (index >= 0 && !changes.get(index).resource.equals(resource)) {
            index--;
        }
        return index;
    }
}
