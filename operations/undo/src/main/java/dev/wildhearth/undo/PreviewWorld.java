package dev.wildhearth.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.engine.Engine;
import dev.wildhearth.engine.Environment;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PreparedEdit;
import dev.wildhearth.engine.Quotas;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.UndoStep;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs undo steps with the workers' engine on private copies of the cluster's resources, which it reads on demand. A
 * preview pauses no machine, so each copy is set back to {@code position}, where the selection ends.
 */
final class PreviewWorld implements UndoTarget, Environment {
    private final UndoClients clients;
    private final long position;
    private final Engine engine;
    private final Map<ResourceId, Resource> resources = new HashMap<>();

    PreviewWorld(UndoClients clients, JournalEntry lastEntry, long position) {
        this.clients = clients;
        this.position = position;
        GameContent content = clients.fetchContent();
        GamePlugin definitions = registry -> {
            content.getBlocks().forEach(registry::addBlock);
            content.getItems().forEach(registry::addItem);
        };
        engine = new Engine(new RuleRegistry(List.of(definitions)), clients.getWorld(), Quotas.DEFAULTS);
        Resource journal = Resource.createInitial(JournalEntry.RESOURCE_ID);
        journal.apply(lastEntry.toMutation());
        resources.put(journal.getId(), journal);
    }

    @Override
    public void readResources(Collection<ResourceId> resourceIds, Consumer<Resource> consumer) {
        loadResources(resourceIds.stream());
        resourceIds.forEach(resourceId -> consumer.accept(requireNonNull(resources.get(resourceId))));
    }

    @Override
    public Optional<JournalEntry> runStep(UndoStep step) {
        PreparedEdit edit = engine.prepareUndoStep(step);
        ExecutionResult result;
        do {
            loadResources(IntStream.range(0, edit.getResources().size()).mapToObj(edit.getResources()::getResourceId));
            result = engine.executeEdit(edit, this);
        } while (result instanceof ExecutionResult.Incomplete);
        return result instanceof ExecutionResult.Applied
                ? Optional.of(JournalEntry.readFrom(requireNonNull(resources.get(JournalEntry.RESOURCE_ID))))
                : Optional.empty();
    }

    @Override
    public @Nullable Resource findResource(ResourceId resourceId) {
        return resources.get(resourceId);
    }

    @Override
    public long allocateUniqueItemId() {
        throw new UnsupportedOperationException("an undo step allocates no item id");
    }

    @Override
    public long getWallClockMillis() {
        return 0;
    }

    private void loadResources(Stream<ResourceId> resourceIds) {
        List<ResourceId> newIds =
                resourceIds.filter(id -> !resources.containsKey(id)).toList();
        if (newIds.isEmpty()) {
            return;
        }
        clients.readResources(newIds, resource -> resources.put(resource.getId(), resource));
        var laterDeltas = new HashMap<ResourceId, Map<Long, ResourceDelta>>();
        clients.scanAuditTrail(
                AuditQuery.ofPositions(position, Math.max(position, clients.fetchLogPosition()))
                        .withFilter(DeltaFilter.ALL.withResources(newIds)),
                UndoProgress.Phase.TRACING,
                _ -> {},
                (_, delta) -> laterDeltas
                        .computeIfAbsent(delta.resourceId(), _ -> new HashMap<>())
                        .put(delta.version(), delta));
        laterDeltas.forEach((id, deltas) -> rollBackDeltas(requireNonNull(resources.get(id)), deltas));
    }

    /** Stops at the newest version of {@code resource} whose delta or old values are absent. */
    private static void rollBackDeltas(Resource resource, Map<Long, ResourceDelta> deltasByVersion) {
        for (long version = resource.getVersion(); deltasByVersion.containsKey(version); version--) {
            ResourceDelta delta = deltasByVersion.get(version);
            List<Mutation.Reversible> inverses = delta.decodeInverses();
            if (delta.cause().isImport()
                    || inverses.size() < delta.listReversibleMutations().size()) {
                return;
            }
            inverses.reversed().forEach(resource::apply);
        }
    }
}
