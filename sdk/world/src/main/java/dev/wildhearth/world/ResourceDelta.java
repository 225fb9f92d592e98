package dev.wildhearth.world;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import java.util.List;
import java.util.Optional;

/**
 * One edit's change to one resource.
 *
 * @param version the resource's version after the change, which is one more than before
 * @param token the lease under which the change was made
 * @param oldValues what the mutations replaced. It stays encoded, because only readers of the audit trail need it.
 */
public record ResourceDelta(
        ResourceId resourceId,
        long version,
        FencingToken token,
        Cause cause,
        List<Mutation> mutations,
        byte[] oldValues) {
    public static final Codec<ResourceDelta> CODEC = new DeltaCodec();

    /** The cluster version of {@link #writeForMachineChain}. */
    public static final int MACHINE_CHAIN_CLUSTER_VERSION = 3;

    /**
     * Identifies the edit, for the audit trail. All deltas of an edit have the same cause and log position.
     *
     * @param playerId the sender, or 0 for a machine step or an undo step
     * @param sequenceNumber the player's, or 0 for a login or logout; without a sender, unique at its log position
     * @param ruleId the action or machine rule, {@link #UNDO_RULE_ID}, or 0 for a login or logout
     * @param deltaCount number of resources that the edit changed
     * @param machineOwnerId the player whose machine made the step, or 0
     */
    public record Cause(long playerId, long sequenceNumber, int ruleId, int deltaCount, long machineOwnerId) {
        public static final int UNDO_RULE_ID = 999;

        /** The edit with which a worker moves an entity to the chunk that it has reached, or stops it at the border. */
        public static final int CROSSING_RULE_ID = 998;

        /** The edit that erases the player {@code machineOwnerId}. It has no old values of custom, block or entity data. */
        public static final int ERASURE_RULE_ID = 996;

        /** The import of one chunk. It counts as a machine step, so it displaces no player's edit from the audit trail. */
        public static final int IMPORT_RULE_ID = 997;

        public Cause(long playerId, long sequenceNumber, int ruleId, int deltaCount) {
            this(playerId, sequenceNumber, ruleId, deltaCount, 0);
        }

        /** Returns the sender or the machine's owner, or 0 if there is neither. */
        public long getAuthorId() {
            return playerId != 0 ? playerId : machineOwnerId;
        }

        public boolean isUndoStep() {
            return playerId == 0 && ruleId == UNDO_RULE_ID;
        }

        public boolean isErasure() {
            return playerId == 0 && ruleId == ERASURE_RULE_ID;
        }

        public boolean isImport() {
            return playerId == 0 && ruleId == IMPORT_RULE_ID;
        }

        public boolean isMachineStep() {
            return isMachineStep(playerId, ruleId);
        }

        static boolean isMachineStep(long playerId, int ruleId) {
            return playerId == 0 && ruleId != ERASURE_RULE_ID && ruleId != UNDO_RULE_ID;
        }
    }

    /** Creates a delta without old values, as release 0.1.0 wrote them. */
    public ResourceDelta(
            ResourceId resourceId, long version, FencingToken token, Cause cause, List<Mutation> mutations) {
        this(resourceId, version, token, cause, mutations, OldValues.NONE);
    }

    /** Writes an encoding that {@link #CODEC} reads as this delta, and for which {@link DeltaOutline#isInMachineChain} holds. */
    public void writeForMachineChain(ByteWriter writer) {
        DeltaCodec.writeDelta(writer, this, true);
    }

    /** Returns the new blocks of a chunk that an import has changed. */
    public Optional<Mutation.ReplaceBlocks> findReplacedBlocks() {
        for (int index = 0; index < mutations.size(); index++) {
            if (mutations.get(index) instanceof Mutation.ReplaceBlocks replacement) {
                return Optional.of(replacement);
            }
        }
        return Optional.empty();
    }

    public List<Mutation.Reversible> listReversibleMutations() {
        return mutations.stream()
                .filter(Mutation.Reversible.class::isInstance)
                .map(Mutation.Reversible.class::cast)
                .toList();
    }

    /** Returns the inverse of each of {@link #listReversibleMutations}, or an empty list if old values are absent. */
    public List<Mutation.Reversible> decodeInverses() {
        return oldValues.length == 0 ? List.of() : OldValues.decodeInverses(listReversibleMutations(), oldValues);
    }
}
