package dev.wildhearth.checker;

import dev.wildhearth.checker.format.EvidenceReader;
import dev.wildhearth.checker.format.LeaseRecord;
import dev.wildhearth.checker.format.LeaseRecord.LeaseEvent;
import dev.wildhearth.checker.format.ResourceIds;
import dev.wildhearth.checker.format.SentEdit;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Checks the merged lease journals. After {@link #checkJournals}, its queries are thread-safe. */
final class LeaseChecker {
    private final Connectivity connectivity;
    private final Findings findings;
    /** By event index. Each has the earliest time at which a replica with an accurate clock applied it. */
    private final Long2ObjectMap<LeaseEvent> events = new Long2ObjectOpenHashMap<>();

    private final Long2ObjectMap<LeaseEvent> grantsByToken = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<LeaseEvent> unreleasedGrantsByResource = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<String> workersBySession = new Long2ObjectOpenHashMap<>();
    private final LongSet liveSessions = new LongOpenHashSet();

    private final List<String> collectionFailures = new ArrayList<>();
    private List<String> members = List.of();
    /** Whether the journal being read has usable timestamps. */
    private boolean hasAccurateClock;

    private long highestToken;
    private boolean hasMissingEvents;

    LeaseChecker(Connectivity connectivity, Findings findings) {
        this.connectivity = connectivity;
        this.findings = findings;
    }

    void checkJournals(List<Path> files) {
        files.forEach(file -> EvidenceReader.readRecords(file, LeaseRecord.class, this::addRecord));
        if (collectionFailures.size() == files.size()) {
            reportMissingEvents("no lease journal was read to its end: failures=" + collectionFailures);
        }
        long[] eventIndexes = events.keySet().longStream().sorted().toArray();
        long expectedIndex = 0;
        for (long eventIndex : eventIndexes) {
            if (eventIndex != expectedIndex) {
                reportMissingEvents("lease events are in no journal: firstIndex=%d lastIndex=%d"
                        .formatted(expectedIndex, eventIndex - 1));
            }
            expectedIndex = eventIndex + 1;
            checkEvent(events.get(eventIndex));
        }
        findings.addStatistic("lease_grant_count", grantsByToken.size());
        events.clear();
    }

    /** A token that an incomplete journal lacks may have been granted. That run fails for its evidence instead. */
    boolean mayHaveBeenGranted(long resourceId, long token) {
        LeaseEvent grant = grantsByToken.get(token);
        return grant == null ? hasMissingEvents : grant.resourceId() == resourceId;
    }

    /** Returns the holder of {@code token}, if it was cut off from the lock majority from the execution of {@code edit} to its reply. The edit arrived after it was sent, which gives a lower bound on the time of its execution. */
    Optional<String> findIsolatedHolder(long token, SentEdit edit) {
        return findHolder(token)
                .filter(worker -> connectivity.isIsolated(
                        worker,
                        members,
                        edit.sentMillis() + (connectivity.hasAccurateClockRate(worker) ? edit.workerWaitMillis() : 0),
                        edit.resolvedMillis()));
    }

    /** Returns the holder of {@code token}, if it was cut off from {@code startMillis} on its own clock to {@code endMillis}. */
    Optional<String> findIsolatedHolder(long token, long startMillis, long endMillis) {
        return findHolder(token)
                .filter(worker -> connectivity.hasAccurateClock(worker)
                        && connectivity.isIsolated(worker, members, startMillis, endMillis));
    }

    private Optional<String> findHolder(long token) {
        return Optional.ofNullable(grantsByToken.get(token)).map(grant -> workersBySession.get(grant.sessionId()));
    }

    private void addRecord(LeaseRecord record) {
        switch (record) {
            case LeaseRecord.JournalHeader header -> {
                members = header.members();
                hasAccurateClock = connectivity.hasAccurateClock(header.replica());
            }
            case LeaseRecord.SessionOwner(long sessionId, String worker) -> workersBySession.put(sessionId, worker);
            case LeaseRecord.CollectionFailure(String reason) -> collectionFailures.add(reason);
            case LeaseEvent event -> mergeEvent(hasAccurateClock ? event : removeAppliedTime(event));
            case LeaseRecord.Renewal renewal -> {
                if (hasAccurateClock && lacksMajority(renewal.receivedMillis(), renewal.answeredMillis())) {
                    findings.addViolation(
                            Invariant.LOCK_MAJORITY, "leases were extended without a majority: renewal=" + renewal);
                }
            }
        }
    }

    private void reportMissingEvents(String message) {
        hasMissingEvents = true;
        findings.addViolation(Invariant.COMPLETE_EVIDENCE, message);
    }

    private void mergeEvent(LeaseEvent event) {
        events.merge(event.eventIndex(), event, (first, second) -> {
            if (!removeAppliedTime(first).equals(removeAppliedTime(second))) {
                findings.addViolation(
                        Invariant.LEASE_EXCLUSION, "journals differ: first=" + first + " second=" + second);
            }
            return first.appliedMillis() <= second.appliedMillis() ? first : second;
        });
    }

    private void checkEvent(LeaseEvent event) {
        switch (event.kind()) {
            case SESSION_START -> liveSessions.add(event.sessionId());
            case SESSION_END -> liveSessions.remove(event.sessionId());
            case GRANT -> checkGrant(event);
            case RELEASE -> {
                LeaseEvent grant = unreleasedGrantsByResource.remove(event.resourceId());
                if (grant == null || grant.token() != event.token() || grant.sessionId() != event.sessionId()) {
                    addViolation(
                            Invariant.LEASE_EXCLUSION,
                            "released lease is not the current one: currentGrant=" + grant,
                            event);
                }
            }
        }
    }

    private void checkGrant(LeaseEvent grant) {
        if (grant.token() <= highestToken) {
            addViolation(Invariant.LEASE_EXCLUSION, "token does not increase: highestToken=" + highestToken, grant);
        }
        if (!liveSessions.contains(grant.sessionId())) {
            addViolation(Invariant.LEASE_EXCLUSION, "lease was granted outside a session:", grant);
        }
        LeaseEvent previousGrant = unreleasedGrantsByResource.put(grant.resourceId(), grant);
        if (previousGrant != null && liveSessions.contains(previousGrant.sessionId())) {
            addViolation(Invariant.LEASE_EXCLUSION, "leases overlap: previousGrant=" + previousGrant, grant);
        }
        if (lacksMajority(grant.proposedMillis(), grant.appliedMillis())) {
            addViolation(Invariant.LOCK_MAJORITY, "lease was granted without a majority:", grant);
        }
        highestToken = Math.max(highestToken, grant.token());
        grantsByToken.putIfAbsent(grant.token(), grant);
    }

    private boolean lacksMajority(long startMillis, long endMillis) {
        return members.stream().allMatch(leader -> connectivity.isIsolated(leader, members, startMillis, endMillis));
    }

    private void addViolation(Invariant invariant, String message, LeaseEvent event) {
        findings.addViolation(
                invariant, message + " resource=" + ResourceIds.formatId(event.resourceId()) + " event=" + event);
    }

    /** Returns {@code event} with an applied time after every fault. */
    private static LeaseEvent removeAppliedTime(LeaseEvent event) {
        return new LeaseEvent(
                event.eventIndex(),
                event.kind(),
                event.sessionId(),
                event.resourceId(),
                event.token(),
                event.proposedMillis(),
                Long.MAX_VALUE / 2);
    }
}
