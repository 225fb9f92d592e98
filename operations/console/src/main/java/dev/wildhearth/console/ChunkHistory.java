package dev.wildhearth.console;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.AuditScan;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a chunk's newest edits from the audit trail. */
record ChunkHistory(StoreAdminClient stores) {
    /** {@code authorId} is a player or a machine's owner, or 0. {@code blockTypes} has the first few distinct ones. */
    record Entry(
            String version,
            long timeMillis,
            String authorId,
            boolean isMachine,
            boolean isUndo,
            boolean isImport,
            int blockCount,
            List<Integer> blockTypes,
            List<ItemChange> items) {}

    /** The items of one type that have entered one container, or left it if {@code count} is negative. */
    record ItemChange(int type, long count) {}

    record Page(List<Entry> entries, boolean hasOlderEntries) {}

    private static final int MAX_ENTRY_COUNT = 50;
    private static final int MAX_BLOCK_TYPE_COUNT = 3;

    /** Returns the newest entries first. Unless {@code endVersion} is 0, all have a lower version of the chunk. */
    CompletableFuture<Page> fetchPage(ChunkRectangle chunk, long endVersion, ErasedPlayers erasedPlayers) {
        var entries = new ArrayDeque<Entry>();
        return stores.scanAuditTrail(AuditQuery.ALL.withRectangle(chunk), new AuditScan.Listener() {
                    @Override
                    public void onRecord(int partition, AuditRecord record) {
                        record.decodeDeltas().stream()
                                .filter(delta -> endVersion == 0 || delta.version() < endVersion)
                                .filter(delta -> !erasedPlayers.hidesDelta(delta))
                                .forEach(delta -> entries.addFirst(createEntry(record.wallClockMillis(), delta)));
                        while (entries.size() > MAX_ENTRY_COUNT + 1) {
                            entries.removeLast();
                        }
                    }

                    @Override
                    public void onPage(int completedPartitionCount, int partitionCount) {}
                })
                .thenApply(_ ->
                        new Page(entries.stream().limit(MAX_ENTRY_COUNT).toList(), entries.size() > MAX_ENTRY_COUNT));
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
                Long.toString(delta.version()),
                timeMillis,
                Long.toString(cause.getAuthorId()),
                cause.playerId() == 0,
                cause.ruleId() == ResourceDelta.Cause.UNDO_RULE_ID,
                cause.isImport(),
                blockTypes.size(),
                blockTypes.stream().distinct().limit(MAX_BLOCK_TYPE_COUNT).toList(),
                listItemChanges(mutations, inverses));
    }

    /** A delta of release 0.1.0 has no {@code inverses}, and so no known item change. */
    private static List<ItemChange> listItemChanges(
            List<Mutation.Reversible> mutations, List<Mutation.Reversible> inverses) {
        record Holding(int containerKey, int itemType) {}
        var countsByHolding = new LinkedHashMap<Holding, Long>();
        for (int index = 0; index < inverses.size(); index++) {
            if (mutations.get(index) instanceof Mutation.SetSlot set
                    && inverses.get(index) instanceof Mutation.SetSlot previous) {
                countsByHolding.merge(
                        new Holding(set.containerKey(), previous.stack().type()),
                        (long) -previous.stack().count(),
                        Long::sum);
                countsByHolding.merge(
                        new Holding(set.containerKey(), set.stack().type()),
                        (long) set.stack().count(),
                        Long::sum);
            }
        }
        return countsByHolding.entrySet().stream()
                .filter(entry -> entry.getValue() != 0)
                .map(entry -> new ItemChange(entry.getKey().itemType(), entry.getValue()))
                .toList();
    }
}
