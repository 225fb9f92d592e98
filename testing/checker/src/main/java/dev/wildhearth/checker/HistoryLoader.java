package dev.wildhearth.checker;

import dev.wildhearth.checker.format.EditBlockBuilder;
import dev.wildhearth.checker.format.EvidenceReader;
import dev.wildhearth.checker.format.HistoryRecord;
import dev.wildhearth.checker.format.HistoryRecord.Observation;
import dev.wildhearth.checker.format.HistoryRecord.Shard;
import dev.wildhearth.checker.format.Permissions;
import dev.wildhearth.checker.format.ResourceIds;
import dev.wildhearth.checker.format.SentEdit;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads client histories, checks what needs no storage, and checks that no shard is missing. Thread-safe. */
final class HistoryLoader {
    private final Findings findings;
    private final PluginModel plugins;
    private final List<Shard> shards = Collections.synchronizedList(new ArrayList<>());

    HistoryLoader(Findings findings, PluginModel plugins) {
        this.plugins = plugins;
        this.findings = findings;
    }

    void loadHistory(Path file, Consumer<SentEdit> editConsumer, Consumer<Observation> observationConsumer) {
        var recordTypes = new HashSet<Class<?>>();
        EvidenceReader.readRecords(file, HistoryRecord.class, record -> {
            recordTypes.add(record.getClass());
            switch (record) {
                case Shard shard -> shards.add(shard);
                case HistoryRecord.EditBlock block ->
                    EditBlockBuilder.decodeEdits(block).forEach(editConsumer);
                case HistoryRecord.EditBlockWithoutWaits(long playerId, Permissions permissions, byte[] encodedEdits) ->
                    EditBlockBuilder.decodeEdits(
                                    new HistoryRecord.EditBlock(playerId, permissions, encodedEdits, new byte[0]))
                            .forEach(editConsumer);
                case HistoryRecord.ReleasedEditBlock(long playerId, byte[] encodedEdits) ->
                    EditBlockBuilder.decodeEdits(new HistoryRecord.EditBlock(
                                    playerId, Permissions.UNRECORDED, encodedEdits, new byte[0]))
                            .forEach(editConsumer);
                case HistoryRecord.PluginRule rule -> plugins.registerRule(rule);
                case Observation observation -> observationConsumer.accept(observation);
                case HistoryRecord.VersionDecrease decrease ->
                    findings.addViolation(
                            Invariant.MONOTONIC_VIEWS,
                            "observed version decreased: playerId=%d resource=%s previousVersion=%d version=%d"
                                    .formatted(
                                            decrease.playerId(),
                                            ResourceIds.formatId(decrease.resourceId()),
                                            decrease.previousVersion(),
                                            decrease.version()));
                case HistoryRecord.UnfinishedViewer(long playerId) ->
                    findings.addViolation(
                            Invariant.COMPLETE_EVIDENCE, "viewer has no final view: playerId=" + playerId);
            }
        });
        if (recordTypes.contains(HistoryRecord.SnapshotView.class)
                && !recordTypes.contains(HistoryRecord.FinalChunkView.class)) {
            findings.addViolation(Invariant.COMPLETE_EVIDENCE, "history has viewers but no final view: file=" + file);
        }
    }

    /** Call it after all histories are loaded. Returns whether they are complete. */
    boolean checkShards() {
        shards.sort(Comparator.comparingInt(Shard::shardIndex));
        List<Shard> expectedShards = IntStream.range(0, shards.size())
                .mapToObj(index -> new Shard(index, shards.size()))
                .toList();
        if (shards.isEmpty() || !shards.equals(expectedShards)) {
            findings.addViolation(
                    Invariant.COMPLETE_EVIDENCE, "each shard must have exactly one history: shards=" + shards);
            return false;
        }
        return true;
    }
}
