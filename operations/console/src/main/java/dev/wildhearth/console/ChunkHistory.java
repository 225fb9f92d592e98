package dev.wildhearth.console;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.AuditScan;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a chunk's newest edits from the audit trail. */
record ChunkHistory(StoreAdminClient stores) {
    /** {@code authorId} is a player or a machine's owner, or 0. {@code blockTypes} has the first few distinct ones. */
    record Entry(
            long timeMillis,
            String authorId,
            boolean isMachine,
            boolean isUndo,
            int blockCount,
            List<Integer> blockTypes,
            long slotCount) {}

    private static final int MAX_ENTRY_COUNT = 50;
    private static final int MAX_BLOCK_TYPE_COUNT = 3;

    /** Returns the newest first. */
    CompletableFuture<List<Entry>> fetchEntries(ChunkRectangle chunk) {
        var entries = new ArrayDeque<Entry>();
        return stores.scanAuditTrail(AuditQuery.ALL.withRectangle(chunk), new AuditScan.Listener() {
                    @Override
                    public void onRecord(int partition, AuditRecord record) {
                        record.decodeDeltas()
                                .forEach(delta -> entries.addFirst(createEntry(record.wallClockMillis(), delta)));
                        while (entries.size() > MAX_ENTRY_COUNT) {
                            entries.removeLast();
                        }
                    }

                    @Override
                    public void onPage(int completedPartitionCount, int partitionCount) {}
                })
                .thenApply(_ -> List.copyOf(entries));
    }

    static Entry createEntry(long timeMillis, ResourceDelta delta) {
        ResourceDelta.Cause cause = delta.cause();
        List<Mutation.Reversible> mutations = delta.listReversibleMutations();
        List<Mutation.Reversible> inverses = delta.decodeInverses();
        var blockTypes = new ArrayList<Integer>();
        for (int index = 0; index < mutations.size(); index++) {
            // A write of public block data sets its block to the same type.
            if (mutations.get(index) instanceof Mutation.SetBlock set
                    && (inverses.isEmpty() || !set.equals(inverses.get(index)))) {
                blockTypes.add(set.blockType());
            }
        }
        return new Entry(
                timeMillis,
                Long.toString(cause.getAuthorId()),
                cause.playerId() == 0,
                cause.ruleId() == ResourceDelta.Cause.UNDO_RULE_ID,
                blockTypes.size(),
                blockTypes.stream().distinct().limit(MAX_BLOCK_TYPE_COUNT).toList(),
                delta.mutations().stream()
                        .filter(Mutation.SetSlot.class::isInstance)
                        .count());
    }
}
