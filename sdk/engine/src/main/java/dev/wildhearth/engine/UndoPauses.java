package dev.wildhearth.engine;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityMutations;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.LocationChange;
import dev.wildhearth.world.undo.EditEffect.ValueChange;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.PauseScope;
import dev.wildhearth.world.undo.UndoKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * The pauses that an undo command sets on the resources that it is reverting. No machine or block rule changes a paused
 * resource. A player's edit may, and records which locations it wrote. This state commits with the resource: a chunk has
 * it in the data of block 0, because its custom data is not always loaded, and other resources in their custom data.
 */
record UndoPauses(WorkingSet workingSet) {
    private static final String KEY_PREFIX = UndoKeys.PAUSE_PREFIX;

    /**
     * The value is a {@link Pause}. Release 0.3.0 stored a deadline under {@code run}
     * instead. Such a pause has no effect, and the resource's next pause removes it.
     */
    private static final String RUN_KEY = KEY_PREFIX + "operation";

    // Bitmaps of 65,536 bits. Each page is an entry, whose key ends with the page's index.
    private static final String WRITTEN_BLOCKS = KEY_PREFIX + "blocks/";
    private static final String WRITTEN_KEY_HASHES = KEY_PREFIX + "keys/";
    private static final String REPLACED_CONTAINERS = KEY_PREFIX + "containers/";
    private static final int PAGE_BITS = 256;

    private static final Codec<Pause> PAUSE_CODEC = Codecs.derive(Pause.class);

    /** {@code runId} is that of the last command to pause the resource. {@code scopes} are those of all unfinished ones. */
    record Pause(long runId, long operationNumber, List<PauseScope> scopes) {
        List<PauseScope> listScopesOutside(PauseScope scope) {
            return scopes.stream().filter(other -> !scope.includes(other)).toList();
        }
    }

    /** Returns whether {@code resource} had no pause of {@code operationNumber} before. */
    boolean pauseResource(Resource resource, long runId, long operationNumber, PauseScope scope) {
        Optional<Pause> previous = findPause(resource).filter(pause -> pause.operationNumber() == operationNumber);
        if (!hasPause(resource, runId)) {
            removeEntries(resource);
        }
        var scopes = new ArrayList<>(List.of(scope));
        previous.ifPresent(pause -> scopes.addAll(pause.listScopesOutside(scope)));
        writeValue(resource, RUN_KEY, PAUSE_CODEC.encode(new Pause(runId, operationNumber, scopes)));
        return previous.isEmpty();
    }

    /** Removes the scopes that {@code scope} includes, and returns whether that ends a pause of {@code operationNumber}. */
    boolean resumeResource(Resource resource, long operationNumber, PauseScope scope) {
        Optional<Pause> previous = findPause(resource).filter(pause -> pause.operationNumber() == operationNumber);
        List<PauseScope> scopes =
                previous.map(pause -> pause.listScopesOutside(scope)).orElse(List.of());
        if (scopes.isEmpty()) {
            removeEntries(resource);
            return previous.isPresent();
        }
        writeValue(
                resource,
                RUN_KEY,
                PAUSE_CODEC.encode(new Pause(previous.orElseThrow().runId(), operationNumber, scopes)));
        return false;
    }

    private void removeEntries(Resource resource) {
        List<String> keys = resource instanceof Chunk chunk
                ? chunk.getBlockData().listKeys(0, KEY_PREFIX)
                : resource.listCustomKeys(KEY_PREFIX);
        keys.forEach(key -> writeValue(resource, key, new byte[0]));
    }

    /** Defers a machine step or block update if {@code resource} is paused. */
    void requireUnpaused(Resource resource) {
        byte[] pause = readValue(resource, RUN_KEY);
        if (pause.length > 0 && !hasEnded(pause)) {
            throw new RuleNotReadyException();
        }
    }

    /** Defers a machine step or block update that has changed a paused resource. */
    void requireUnpausedChanges() {
        workingSet.getUndoLog().forEach(entry -> requireUnpaused(entry.resource()));
    }

    /** Records the locations that a player's edit has written in paused resources, and removes pauses that have ended. */
    void recordWrites() {
        List<WorkingSet.UndoEntry> undoLog = workingSet.getUndoLog();
        int entryCount = undoLog.size();
        for (int index = 0; index < entryCount; index++) {
            WorkingSet.UndoEntry entry = undoLog.get(index);
            if (!(entry.inverse() instanceof Mutation.SetSlot
                    || entry.inverse() instanceof Mutation.SetBlockUpdate
                    || EntityMutations.concernsEntity(entry.inverse()))) {
                recordWrite(entry.resource(), entry.inverse());
            }
        }
    }

    /** Returns {@code effect} with the writes that the pauses of {@code runId} have recorded. */
    EditEffect addRecordedWrites(EditEffect effect, long runId) {
        return effect.withLaterWrites(
                location -> isRecorded(selectWriteBitmap(location), location, runId),
                location -> isRecorded(REPLACED_CONTAINERS, location, runId));
    }

    private void recordWrite(Resource resource, Mutation.Reversible mutation) {
        byte[] pause = readValue(resource, RUN_KEY);
        if (pause.length == 0) {
            return;
        }
        if (hasEnded(pause)) {
            removeEntries(resource);
            return;
        }
        Location location = Location.of(resource.getId(), mutation);
        setBit(resource, selectWriteBitmap(location), computeBitIndex(location));
        if (mutation instanceof Mutation.SetContainer
                && new LocationChange(
                                location, List.of(new ValueChange(mutation, resource.computeInverse(mutation))), false)
                        .replacesContainer()) {
            setBit(resource, REPLACED_CONTAINERS, computeBitIndex(location));
        }
    }

    private void setBit(Resource resource, String bitmap, int bitIndex) {
        String key = bitmap + bitIndex / PAGE_BITS;
        BitSet page = BitSet.valueOf(readValue(resource, key));
        if (!page.get(bitIndex % PAGE_BITS)) {
            page.set(bitIndex % PAGE_BITS);
            writeValue(resource, key, page.toByteArray());
        }
    }

    /** An entity's version shows its writes instead. */
    private boolean isRecorded(String bitmap, Location location, long runId) {
        if (location.resourceId().isEntity()) {
            return false;
        }
        Resource resource = workingSet.getResource(location.resourceId(), false);
        int bitIndex = computeBitIndex(location);
        return hasPause(resource, runId)
                && BitSet.valueOf(readValue(resource, bitmap + bitIndex / PAGE_BITS))
                        .get(bitIndex % PAGE_BITS);
    }

    private static String selectWriteBitmap(Location location) {
        return location.dataKey().isPresent() ? WRITTEN_KEY_HASHES : WRITTEN_BLOCKS;
    }

    /** A collision of two keys makes this command skip an edit, which a later command reverts. */
    private static int computeBitIndex(Location location) {
        return location.dataKey().map(String::hashCode).orElse(location.blockIndex()) & 0xFFFF;
    }

    private static boolean hasPause(Resource resource, long runId) {
        return findPause(resource).filter(pause -> pause.runId() == runId).isPresent();
    }

    private static Optional<Pause> findPause(Resource resource) {
        byte[] value = readValue(resource, RUN_KEY);
        return value.length == 0 ? Optional.empty() : Optional.of(PAUSE_CODEC.decode(value));
    }

    private boolean hasEnded(byte[] pause) {
        return workingSet.environment.hasUndoOperationEnded(
                PAUSE_CODEC.decode(pause).operationNumber());
    }

    private static byte[] readValue(Resource resource, String key) {
        return resource instanceof Chunk chunk ? chunk.getBlockData().getValue(0, key) : resource.getCustomValue(key);
    }

    private void writeValue(Resource resource, String key, byte[] value) {
        workingSet.applyMutation(
                resource,
                resource instanceof Chunk
                        ? new Mutation.SetBlockData(0, key, value)
                        : new Mutation.SetCustomData(key, value));
    }
}
