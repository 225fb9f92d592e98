package dev.wildhearth.engine;

import dev.wildhearth.api.RejectionException;
import dev.wildhearth.codec.ClusterVersionException;
import dev.wildhearth.world.BlockDataTable;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Mutation.Reversible;
import dev.wildhearth.world.Mutation.SetContainer;
import dev.wildhearth.world.Mutation.SetMachine;
import dev.wildhearth.world.Mutation.SetSlot;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import dev.wildhearth.world.undo.UndoKeys;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The resources and changes of one run of a rule. Every mutation passes through here, is applied directly to the cached
 * resource, and is entered in the undo log and the item ledger.
 */
final class WorkingSet {
    private static final int MAX_DELTA_BYTES = 4 << 20;

    /** Limit on mutations and their old values. An edit joins up to 1 MiB of others in a batch of at most 15 MiB. */
    static final int MAX_ENCODED_BYTES = 13 << 20;

    /** An empty container is a small mutation, but occupies memory. */
    private static final int MAX_ADDED_BYTES = 16 << 20;

    private record Installation(ResourceId chunkId, int blockIndex, boolean isMachine) {}

    record UndoEntry(Resource resource, Reversible inverse) {}

    record Savepoint(int mutationCount, long deltaBytes, long logBytes, long encodedBytes, long addedBytes) {}

    final WorldSettings world;
    final Environment environment;
    final RuleRegistry rules;
    final Quotas quotas;
    final ItemLedger ledger = new ItemLedger();
    RuleOutput output = RuleOutput.NONE;

    /** See {@link QuotaLedger#payerId}. */
    long payerId;

    /** The player whose machine or entity makes this run, or 0. It is set before the rule is applied. */
    long machineOwnerId;

    /** The block whose rule makes this run. */
    @Nullable
    BlockPosition updatedPosition;

    /** The length of the undo log when the rule of {@link #updatedPosition} returned. */
    int blockRuleMutationCount;

    /** The length of the undo log that interceptors have seen. An erasure has several rules. */
    int interceptedCount;

    /** Whether the run's changes schedule the rules of their blocks and of the neighbors. */
    boolean notifiesBlocks = true;

    private final ResourceSet resources;
    private final List<ResourceChange> changes = new ArrayList<>(4);
    private final List<UndoEntry> undoLog = new ArrayList<>(4);

    // The previous result of getResource, and whether its blocks were requested. Rules often repeat a lookup.
    private @Nullable Resource lastResource;
    private boolean hasLastBlocks;

    private long deltaBytes;
    private long logBytes;
    private long encodedBytes;
    private long addedBytes;
    private boolean hasInstallations;

    /** Allocated when the run first uses an entity. */
    private @Nullable EntityOperations entities;

    private int accessCount;

    /** The first resource that the run could not use. */
    private @Nullable ResourceId missingResourceId;

    private boolean lacksPositions;

    /** Remains set if an error, such as a stack overflow, has interrupted a mutation. No rollback can repair that copy. */
    private @Nullable Resource mutatingResource;

    private boolean isClosed;

    WorkingSet(WorldSettings world, RuleRegistry rules, Quotas quotas, ResourceSet resources, Environment environment) {
        this.quotas = quotas;
        this.rules = rules;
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
            throw markIncomplete(resourceId);
        }
        lastResource = resource;
        hasLastBlocks = withBlocks;
        return resource;
    }

    /** Adds a chunk to those that a restart loads. */
    void declareChunkWithBlocks(BlockPosition position) {
        resources.addChunkWithBlocks(position);
    }

    /** Adds a resource to those that a restart loads. */
    void declareResource(ResourceId resourceId) {
        resources.addResource(resourceId, false);
    }

    EntityOperations getEntities() {
        if (entities == null) {
            entities = new EntityOperations(this);
        }
        return entities;
    }

    /** Returns false only if the run has changed no entity. */
    boolean hasEntityAccess() {
        return entities != null;
    }

    void requireClusterVersion(String feature, int requiredVersion) {
        int version = environment.getClusterVersion();
        if (version < requiredVersion) {
            throw new RejectionException(ClusterVersionException.formatMessage(feature, requiredVersion, version));
        }
    }

    Resource getResourceWithCustomData(ResourceId resourceId) {
        Resource resource = getResource(resourceId, false);
        if (!resource.hasCustomData()) {
            resources.addCustomData();
            throw markIncomplete(resourceId);
        }
        return resource;
    }

    /** Fails if a rule has kept its transaction beyond {@code apply}, or has exceeded the access limit. */
    void countAccess() {
        if (isClosed) {
            throw new IllegalStateException("transaction has ended");
        }
        if (++accessCount > Engine.MAX_ACCESS_COUNT) {
            throw new RuleFaultException("too many operations: maxAccessCount=" + Engine.MAX_ACCESS_COUNT);
        }
    }

    void applyMutation(Resource resource, Reversible mutation) {
        countAccess();
        if (ErasureEdit.isTombstone(resource) && !ErasureEdit.checkTombstoneWrite(resource, mutation)) {
            return;
        }
        // Block data has its own limits, so it counts only toward MAX_ENCODED_BYTES.
        deltaBytes += mutation instanceof Mutation.SetBlockData
                ? MutationSizes.MAX_FIXED_BYTES
                : MutationSizes.computeMaxBytes(mutation);
        logBytes += MutationSizes.estimateBytes(mutation);
        if (deltaBytes > MAX_DELTA_BYTES) {
            throw new RuleFaultException("edit is too large: maxDeltaBytes=" + MAX_DELTA_BYTES);
        }
        long previousContentBytes = resource.getContentBytes();
        Reversible inverse = resource.computeInverse(mutation);
        encodedBytes += MutationSizes.computeMaxBytes(mutation) + MutationSizes.computeMaxBytes(inverse);
        if (encodedBytes > MAX_ENCODED_BYTES) {
            throw new RuleFaultException("edit is too large: maxEncodedBytes=" + MAX_ENCODED_BYTES);
        }
        undoLog.add(new UndoEntry(resource, inverse));
        // If anything below throws, a rule that catches it can neither continue nor commit.
        isClosed = true;
        mutatingResource = resource;
        ResourceChange.applyMutation(changes, resource, mutation, inverse);
        mutatingResource = null;
        if (mutation instanceof SetSlot after && inverse instanceof SetSlot before) {
            ledger.addItems(after.stack());
            ledger.subtractItems(before.stack());
        }
        if (resource.getContentBytes() > Math.max(previousContentBytes, Resource.MAX_CONTENT_BYTES)
                && !UndoKeys.isPauseEntry(mutation)) {
            throw new RejectionException("resource is full: resourceId=" + resource.getId() + " maxContentBytes="
                    + Resource.MAX_CONTENT_BYTES);
        }
        if (mutation instanceof Mutation.SetBlockData
                && ((Chunk) resource).getBlockData().getPublicBytes() > BlockDataTable.MAX_PUBLIC_BYTES) {
            throw new RejectionException("chunk has too much public block data: chunkId=" + resource.getId()
                    + " maxPublicBytes=" + BlockDataTable.MAX_PUBLIC_BYTES);
        }
        hasInstallations |= mutation instanceof SetMachine || mutation instanceof SetContainer;
        addedBytes += resource.getContentBytes() - previousContentBytes;
        if (addedBytes > MAX_ADDED_BYTES) {
            throw new RuleFaultException("edit adds too much: maxAddedBytes=" + MAX_ADDED_BYTES);
        }
        isClosed = false;
    }

    /** Lets the interceptors veto or extend the changes so far. */
    void interceptChanges(EditOrigin origin) {
        if (!rules.getInterceptors().isEmpty()) {
            countAccess();
            new InterceptorChain(this).runInterceptors(rules.getInterceptors(), origin);
            interceptedCount = undoLog.size();
        }
    }

    /** The caller must not modify the result. */
    List<UndoEntry> getUndoLog() {
        return undoLog;
    }

    boolean isPlayerEdit() {
        return resources.getOwnResourceId().isPlayer();
    }

    boolean hasChanges() {
        return !changes.isEmpty();
    }

    boolean isIncomplete() {
        return (missingResourceId != null || lacksPositions) && mutatingResource == null;
    }

    /** The rule has received an incomplete answer about players' positions. */
    void markPositionsMissing() {
        lacksPositions = true;
        resources.addPositionWait();
    }

    @Nullable
    ResourceId getMissingResourceId() {
        return missingResourceId;
    }

    /** Returns the original state of each container and machine of a chunk that the run has set. */
    List<UndoEntry> listReplacedInstallations() {
        if (!hasInstallations) {
            return List.of();
        }
        var originals = new LinkedHashMap<Installation, UndoEntry>();
        for (UndoEntry entry : undoLog) {
            ResourceId resourceId = entry.resource().getId();
            if (entry.inverse() instanceof SetMachine set) {
                originals.putIfAbsent(new Installation(resourceId, set.blockIndex(), true), entry);
            } else if (entry.inverse() instanceof SetContainer set
                    && resourceId.isChunk()
                    && !EntityTable.isEntityKey(set.containerKey())) {
                originals.putIfAbsent(new Installation(resourceId, set.containerKey(), false), entry);
            }
        }
        return List.copyOf(originals.values());
    }

    /** Checks item conservation and returns the changes. */
    ExecutionResult.Applied commit() {
        countAccess();
        if (entities != null) {
            entities.requireFinishedOperations();
            new RoundTripMarker(this, entities.getTick()).updateEntries();
        }
        ledger.requireBalance();
        var blockEvents = new BlockEvents(this);
        blockEvents.removeUpdatesWithoutRule();
        blockEvents.reportScheduledUpdates();
        if (entities != null) {
            entities.reportMotions();
        }
        isClosed = true;
        return new ExecutionResult.Applied(changes, logBytes, addedBytes, machineOwnerId, output);
    }

    Savepoint createSavepoint() {
        return new Savepoint(undoLog.size(), deltaBytes, logBytes, encodedBytes, addedBytes);
    }

    /** Discards the mutations since {@code savepoint}. Declarations of created and destroyed items stay. */
    void rollBackTo(Savepoint savepoint) {
        while (undoLog.size() > savepoint.mutationCount()) {
            UndoEntry entry = undoLog.removeLast();
            if (entry.inverse() instanceof SetSlot before
                    && entry.resource().computeInverse(before) instanceof SetSlot after) {
                ledger.addItems(before.stack());
                ledger.subtractItems(after.stack());
            }
            ResourceChange.revertLastMutation(changes, entry.resource());
        }
        deltaBytes = savepoint.deltaBytes();
        logBytes = savepoint.logBytes();
        encodedBytes = savepoint.encodedBytes();
        addedBytes = savepoint.addedBytes();
    }

    void rollBack() {
        isClosed = true;
        for (UndoEntry entry : undoLog.reversed()) {
            if (!entry.resource().equals(mutatingResource)) {
                entry.resource().apply(entry.inverse());
            }
        }
        if (mutatingResource != null) {
            environment.discardResource(mutatingResource.getId());
        }
    }

    private RejectionException markIncomplete(ResourceId resourceId) {
        if (missingResourceId == null) {
            missingResourceId = resourceId;
        }
        return new RejectionException("a resource is not loaded; the rule will be restarted");
    }
}
