package dev.wildhearth.evidence;

import dev.wildhearth.checker.format.EvidenceFiles;
import dev.wildhearth.checker.format.EvidenceWriter;
import dev.wildhearth.checker.format.LeaseRecord;
import dev.wildhearth.checker.format.LeaseRecord.EventKind;
import dev.wildhearth.cluster.lock.LeaseEvent;
import dev.wildhearth.cluster.lock.LeaseJournalEntry;
import dev.wildhearth.cluster.lock.LockAdminClient;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Copies the lock replicas' lease journals to an evidence directory. It never waits for the network. */
final class LeaseCollector {
    private final LockAdminClient lockService;
    private final WorldSettings world;
    private final List<NodeId> members;

    LeaseCollector(LockAdminClient lockService, WorldSettings world, List<NodeId> members) {
        this.lockService = lockService;
        this.world = world;
        this.members = members;
    }

    /** Copies one replica's journal, or as much as it delivers before it fails. */
    CompletableFuture<Void> collectJournal(Path directory, NodeId replica) {
        var writer = new EvidenceWriter<>(
                directory.resolve(replica + EvidenceFiles.LEASE_JOURNAL_SUFFIX), LeaseRecord.class);
        writer.appendRecord(new LeaseRecord.JournalHeader(
                replica.toString(), members.stream().map(NodeId::toString).toList()));
        return lockService
                .readJournal(replica, entry -> writeEntry(writer, entry))
                .whenComplete((_, failure) -> {
                    try (writer) {
                        if (failure != null) {
                            writer.appendRecord(
                                    new LeaseRecord.CollectionFailure(String.valueOf(failure.getMessage())));
                        }
                    }
                });
    }

    private void writeEntry(EvidenceWriter<LeaseRecord> writer, LeaseJournalEntry entry) {
        switch (entry) {
            case LeaseJournalEntry.Renewal renewal ->
                writer.appendRecord(new LeaseRecord.Renewal(
                        renewal.sessionId().value(), renewal.receivedAtMillis(), renewal.answeredAtMillis()));
            case LeaseJournalEntry.Applied applied -> {
                if (applied.event() instanceof LeaseEvent.SessionOpened opened) {
                    writer.appendRecord(new LeaseRecord.SessionOwner(
                            opened.sessionId().value(), opened.worker().toString()));
                }
                writer.appendRecord(convertEvent(applied));
            }
        }
    }

    private LeaseRecord convertEvent(LeaseJournalEntry.Applied applied) {
        return switch (applied.event()) {
            case LeaseEvent.SessionOpened opened ->
                createEvent(applied, EventKind.SESSION_START, opened.sessionId(), 0, 0);
            case LeaseEvent.SessionEnded ended -> createEvent(applied, EventKind.SESSION_END, ended.sessionId(), 0, 0);
            case LeaseEvent.Granted(SessionId sessionId, ResourceId resourceId, FencingToken token) ->
                createEvent(applied, EventKind.GRANT, sessionId, resourceId.value(), token.value());
            case LeaseEvent.Released(SessionId sessionId, ResourceId resourceId, FencingToken token) ->
                createEvent(applied, EventKind.RELEASE, sessionId, resourceId.value(), token.value());
        };
    }

    private LeaseRecord createEvent(
            LeaseJournalEntry.Applied applied, EventKind kind, SessionId sessionId, long resourceId, long token) {
        long eventIndex = applied.eventNumber() - world.getInitialCounter() - 1;
        return new LeaseRecord.LeaseEvent(
                eventIndex,
                kind,
                sessionId.value(),
                resourceId,
                token,
                applied.proposedAtMillis(),
                applied.appliedAtMillis());
    }
}
