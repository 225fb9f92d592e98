package dev.wildhearth.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.MachineTransaction;
import dev.wildhearth.api.Rule;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.engine.Engine;
import dev.wildhearth.engine.Environment;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.Quotas;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.OldValues;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.Reversal;
import dev.wildhearth.world.undo.UndoStep;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** An in-memory world that runs transactions as a plug-in would, and reverts them from their encoded deltas. */
final class RecordingWorld implements Environment, UndoTarget {
    static final long PLAYER_ID = 1;

    private static final int RULE_ID = GameRegistry.FIRST_PLUGIN_RULE_ID;
    private static final Actor ACTOR = new Actor(PLAYER_ID, new BlockPosition(0, 0, 0), List.of());

    private final Map<ResourceId, Resource> resources = new HashMap<>();
    private final Engine engine = new Engine(
            new RuleRegistry(List.<GamePlugin>of(registry -> {
                registry.addAction(RULE_ID, new BodyRule());
                registry.addMachine(RULE_ID + 1, new IdleRule());
            })),
            WorldSettings.DEFAULTS,
            Quotas.DEFAULTS);
    private final StepSequence steps = new StepSequence(this, 1, new JournalEntry(0, 0, List.of()), _ -> {});
    private Consumer<ActionTransaction> body = _ -> {};
    private long position;

    private final class BodyRule implements Rule<byte[], ActionTransaction> {
        @Override
        public byte[] decodePayload(byte[] payload) {
            return payload;
        }

        @Override
        public void apply(byte[] payload, ActionTransaction transaction) {
            body.accept(transaction);
        }
    }

    private static final class IdleRule implements Rule<byte[], MachineTransaction> {
        @Override
        public byte[] decodePayload(byte[] payload) {
            return payload;
        }

        @Override
        public void apply(byte[] payload, MachineTransaction transaction) {}
    }

    boolean isMachineDeferred(BlockPosition machinePosition) {
        var machine = new Machine(RULE_ID + 1, "idle", new Machine.Schedule(1, 0), new byte[0]);
        return engine.executeEdit(engine.prepareMachineStep(machinePosition, machine, 0, false), this)
                instanceof ExecutionResult.Deferred;
    }

    RecordedEdit runEdit(Consumer<ActionTransaction> newBody) {
        body = newBody;
        ExecutionResult result =
                engine.executeEdit(engine.prepareAction(ACTOR, ++position, RULE_ID, new byte[0], false), this);
        assertThat(result).isInstanceOf(ExecutionResult.Applied.class);
        List<ResourceChange> changes = ((ExecutionResult.Applied) result).changes();
        var cause = new ResourceDelta.Cause(PLAYER_ID, position, RULE_ID, changes.size());
        var edit = new RecordedEdit(EditId.of(position, cause));
        for (ResourceChange change : changes) {
            ResourceId id = change.resource().getId();
            edit.deltas()
                    .put(
                            id,
                            new ResourceDelta(
                                    id,
                                    position,
                                    new FencingToken(1),
                                    cause,
                                    change.mutations(),
                                    OldValues.encodeInverses(change.mutations(), change.inverses(), new ByteWriter())));
        }
        return edit;
    }

    <T> T runQuery(Function<ActionTransaction, T> query) {
        var results = new ArrayList<T>();
        runEdit(transaction -> results.add(query.apply(transaction)));
        return results.getFirst();
    }

    /** Reads no later changes, so only the engine's comparison of values detects them. */
    Reversal revertEdit(RecordedEdit edit, String... keptDataPrefixes) {
        return steps.revertEffects(
                        List.of(computeEffect(edit, keptDataPrefixes)),
                        Optional.empty(),
                        _ -> List.of(),
                        _ -> Optional.of(List.of()))
                .getFirst();
    }

    List<Reversal> revertEdits(List<RecordedEdit> edits) {
        return steps.revertEffects(
                edits.stream().map(RecordingWorld::computeEffect).toList(),
                Optional.empty(),
                _ -> List.of(),
                _ -> Optional.of(List.of()));
    }

    static EditEffect computeEffect(RecordedEdit edit, String... keptDataPrefixes) {
        return new LaterChanges(
                        UndoSelection.ofPlayers(List.of(PLAYER_ID)).withKeptDataPrefixes(List.of(keptDataPrefixes)),
                        new UndoJournal())
                .computeEffect(edit)
                .withAllowsPartialReversal(true);
    }

    @Override
    public Optional<JournalEntry> runStep(UndoStep step) {
        return engine.executeEdit(engine.prepareUndoStep(step), this) instanceof ExecutionResult.Applied
                ? Optional.of(JournalEntry.readFrom(findResource(JournalEntry.RESOURCE_ID)))
                : Optional.empty();
    }

    @Override
    public void readResources(Collection<ResourceId> resourceIds, Consumer<Resource> consumer) {
        resourceIds.stream().map(this::findResource).forEach(consumer);
    }

    @Override
    public Resource findResource(ResourceId resourceId) {
        Resource resource = resources.computeIfAbsent(resourceId, Resource::createInitial);
        if (resource instanceof Chunk chunk && !chunk.hasTerrain()) {
            chunk.setTerrain(new TerrainGenerator(WorldSettings.DEFAULTS).generateTerrain(resourceId));
        }
        return resource;
    }

    @Override
    public long allocateUniqueItemId() {
        return position;
    }

    @Override
    public long getWallClockMillis() {
        return 0;
    }
}
