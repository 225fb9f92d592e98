package dev.wildhearth.engine;

import java.util.function.Consumer;

/** A rule bound to its decoded payload. It can be executed any number of times. */
public final class PreparedEdit {
    private final ResourceSet resources;
    private final Consumer<WorkingSet> body;

    PreparedEdit(ResourceSet resources, Consumer<WorkingSet> body) {
        this.resources = resources;
        this.body = body;
    }

    /** Returns every resource that was declared, or used by a run so far. */
    public ResourceSet getResources() {
        return resources;
    }

    void applyRule(WorkingSet workingSet) {
        body.accept(workingSet);
    }
}
