package dev.wildhearth.cluster.store;

import dev.wildhearth.cluster.store.StoreAdminProtocol.AuditPage;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.ResourceDelta;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Combines the pages that several copies have returned for {@code query}. Copies end their pages, and delete old records,
 * at different positions. A delta that too few copies still have counts as deleted.
 */
record AuditPageVoter(AuditQuery query, boolean requiresAllCopies) implements MajorityQueries.Voter<AuditPage> {
    /** @param isRetained whether the copy has deleted no delta at the record's position */
    private record Candidate(AuditRecord record, boolean isRetained) {}

    @Override
    public boolean isComplete(AuditPage page) {
        return page.trimmedPosition() <= query.afterPosition();
    }

    @Override
    public Optional<AuditPage> findAgreement(List<AuditPage> pages, int quorum) {
        long endPosition =
                pages.stream().mapToLong(AuditPage::endPosition).min().orElseThrow();
        long trimmedPosition =
                pages.stream().mapToLong(AuditPage::trimmedPosition).sorted().toArray()[quorum - 1];
        var records = new ArrayList<AuditRecord>();
        for (Map.Entry<Long, List<Candidate>> entry :
                groupRecords(pages).headMap(endPosition, true).entrySet()) {
            List<Candidate> candidates = entry.getValue();
            List<Candidate> retained =
                    candidates.stream().filter(Candidate::isRetained).toList();
            long coveringCount = pages.stream()
                    .filter(page -> page.trimmedPosition() < entry.getKey())
                    .count();
            Optional<AuditRecord> agreed =
                    findLargest(retained, record -> countRecords(retained, other -> areEqual(record, other)) >= quorum);
            if (agreed.isEmpty() && coveringCount - retained.size() < quorum) {
                if (coveringCount == pages.size()) {
                    return Optional.empty();
                }
                // Machine steps are deleted before the players' deltas of the same record.
                agreed = findLargest(
                        candidates,
                        record -> countRecords(candidates, other -> containsDeltas(other, record)) >= quorum);
                trimmedPosition = Math.max(trimmedPosition, entry.getKey());
            }
            agreed.ifPresent(records::add);
        }
        // Each store has replaced LATEST_POSITION by its own position, which may be stale.
        long queryEndPosition = pages.stream()
                .mapToLong(page -> page.nextQuery().map(AuditQuery::endPosition).orElse(page.endPosition()))
                .max()
                .orElseThrow();
        Optional<AuditQuery> nextQuery = Optional.of(query.withPositions(endPosition, queryEndPosition))
                .filter(_ -> endPosition < queryEndPosition);
        return Optional.of(new AuditPage(records, endPosition, trimmedPosition, nextQuery));
    }

    private static NavigableMap<Long, List<Candidate>> groupRecords(List<AuditPage> pages) {
        var candidatesByPosition = new TreeMap<Long, List<Candidate>>();
        for (AuditPage page : pages) {
            for (AuditRecord record : page.records()) {
                candidatesByPosition
                        .computeIfAbsent(record.position(), _ -> new ArrayList<>())
                        .add(new Candidate(record, record.position() > page.trimmedPosition()));
            }
        }
        return candidatesByPosition;
    }

    private static Optional<AuditRecord> findLargest(List<Candidate> candidates, Predicate<AuditRecord> filter) {
        return candidates.stream()
                .map(Candidate::record)
                .filter(filter)
                .max(Comparator.comparingInt(record -> record.deltas().length));
    }

    private static long countRecords(List<Candidate> candidates, Predicate<AuditRecord> filter) {
        return candidates.stream().map(Candidate::record).filter(filter).count();
    }

    private static boolean areEqual(AuditRecord first, AuditRecord second) {
        return first.wallClockMillis() == second.wallClockMillis() && Arrays.equals(first.deltas(), second.deltas());
    }

    private static boolean containsDeltas(AuditRecord record, AuditRecord part) {
        try {
            return areEqual(record, part)
                    || (record.wallClockMillis() == part.wallClockMillis()
                            && splitDeltas(record).containsAll(splitDeltas(part)));
        } catch (DecodingException _) {
            return false;
        }
    }

    private static Set<ByteBuffer> splitDeltas(AuditRecord record) {
        return record.decodeDeltas().stream()
                .map(ResourceDelta.CODEC::encode)
                .map(ByteBuffer::wrap)
                .collect(Collectors.toSet());
    }
}
