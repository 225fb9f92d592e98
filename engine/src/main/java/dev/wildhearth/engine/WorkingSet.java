package dev.wildhearth.engine;

import dev.wildhearth.api.RejectionException;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation.Reversible;
import dev.wildhearth.world.Mutation.SetCustomData;
import dev.wildhearth.world.Mutation.SetMachine;
import dev.wildhearth.world.Mutation.SetSlot;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The resources and changes of one run of a rule. Every mutation passes through here, is applied directly to the cached
 * resource, and is entered in the undo log and the item ledger.
 */
final class WorkingSet {
    private static final int MAX_DELTA_BYTES = 4 << 20;
    /** Ends a rule that loops over its transaction without terminating. */
    private static final int MAX_ACCESS_COUNT = 2_000_000;
    /** Upper bound on the encoding of a mutation, not counting its variable-length fields. */
    private static final int MAX_FIXED_MUTATION_BYTES = 32;

    private record UndoEntry(Resource resource, Reversible inverse) {}

    final WorldSettings world;
    final Environment environment;
    final ItemLedger ledger = new ItemLedger();

    private final ResourceSet resources;
    private final List<ResourceChange> changes = new ArrayList<>(4);
    private final List<UndoEntry> undoLog = new ArrayList<>(4);

    // The previous result of getResource, and whether its blocks were requested. Rules often repeat a lookup.
    private @Nullable Resource lastResource;
    private boolean hasLastBlocks;

    private long deltaBytes;
    private int accessCount;
    private boolean isIncomplete;
    private boolean isClosed;

    WorkingSet(WorldSettings world, ResourceSet resources, Environment environment) {
        this.world = world;
        this.resources = resources;
        this.environment = environment;
    }

    Resource getResource(ResourceId resourceId, boolean withBlocks) {
        countAccess();
        if (lastResource != null && lastResource.getId().equals(resourceId) && (hasLastBlocks || !withBlocks)) {
            return lastResource;
        }
        resources.addResource(resourceId, withBlocks);
        Resource resource = environment.findResource(resourceId);
        if (resource == null || (withBlocks && !((Chunk) resource).hasTerrain())) {
            throw markIncomplete();
        }
        lastResource = resource;
        hasLastBlocks = withBlocks;
        return resource;
    }

    Resource getResourceWithCustomData(ResourceId resourceId) {
        Resource resource = getResource(resourceId, false);
        if (!resource.hasCustomData()) {
            resources.addCustomData();
            throw markIncomplete();
        }
        return resource;
    }

    /** Fails if a rule has kept its transaction beyond {@code apply}, or has exceeded the access limit. */
    void countAccess() {
        if (isClosed) {
            throw new IllegalStateException("transaction has ended");
        }
        if (++accessCount > MAX_ACCESS_COUNT) {
            throw new RejectionException("too many operations: maxAccessCount=" + MAX_ACCESS_COUNT);
        }
    }

    void applyMutation(Resource resource, Reversible mutation) {
        countAccess();
        deltaBytes += MAX_FIXED_MUTATION_BYTES + computeVariableBytes(mutation);
        if (deltaBytes > MAX_DELTA_BYTES) {
            throw new RejectionException("edit is too large: maxDeltaBytes=" + MAX_DELTA_BYTES);
        }
        long previousContentBytes = resource.getContentBytes();
        Reversible inverse = resource.computeInverse(mutation);
        undoLog.add(new UndoEntry(resource, inverse));
        // If anything below throws, a rule that catches it can neither continue nor commit.
        isClosed = true;
        ResourceChange.applyMutation(changes, resource, mutation);
        if (mutation instanceof SetSlot after && inverse instanceof SetSlot before) {
            ledger.addItems(after.stack());
            ledger.subtractItems(before.stack());
        }
        if (resource.getContentBytes() > Math.max(previousContentBytes, Resource.MAX_CONTENT_BYTES)) {
            throw new RejectionException("resource is full: resourceId=" + resource.getId() + " maxContentBytes="
                    + Resource.MAX_CONTENT_BYTES);
        }
        isClosed = false;
    }

    boolean isIncomplete() {
        return isIncomplete;
    }

    /** Checks item conservation and returns the changes. */
    List<ResourceChange> commit() {
        countAccess();
        ledger.requireBalance();
        isClosed = true;
        return changes;
    }

    void rollBack() {
        isClosed = true;
        undoLog.reversed().forEach(entry -> entry.resource().apply(entry.inverse()));
    }

    private RejectionException markIncomplete() {
        isIncomplete = true;
        return new RejectionException("a resource is not loaded; the rule will be restarted");
    }

    private static long computeVariableBytes(Reversible mutation) {
        return switch (mutation) {
            case SetCustomData set -> 3L * set.key().length() + set.value().length;
            case SetMachine set ->
                set.machine()
                        .map(machine -> 3L * machine.label().length() + machine.configuration().length)
                        .orElse(0L);
            default -> 0;
        };
    }
}
