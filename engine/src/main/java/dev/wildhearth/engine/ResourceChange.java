package dev.wildhearth.engine;

import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import java.util.ArrayList;
import java.util.List;

/** The mutations that one edit applied to {@code resource}, in order. */
public record ResourceChange(Resource resource, List<Mutation> mutations) {
    /** Applies {@code mutation} to {@code resource}, and adds it to that resource's element of {@code changes}. */
    public static void applyMutation(List<ResourceChange> changes, Resource resource, Mutation mutation) {
        resource.apply(mutation);
        for (int index = changes.size() - 1; index >= 0; index--) {
            if (changes.get(index).resource.equals(resource)) {
                changes.get(index).mutations.add(mutation);
                return;
            }
        }
        var mutations = new ArrayList<Mutation>(4);
        mutations.add(mutation);
        changes.add(new ResourceChange(resource, mutations));
    }
}
