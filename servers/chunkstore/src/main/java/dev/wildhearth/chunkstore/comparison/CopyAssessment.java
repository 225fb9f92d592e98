package dev.wildhearth.chunkstore.comparison;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What a comparison means for one copy. Each copy judges only itself, from the reports of all. */
public enum CopyAssessment {
    /** The copy matches an independent one, or none exists. */
    MATCHED,
    /** The copy matches only copies of its own origin, and a store that may have an independent one is unreachable. */
    MATCHED_ORIGIN,
    /** The copy is from before the last choice of a branch, but has the chosen content. */
    MATCHED_BRANCH,
    /** The copy differs from two independent ones that agree, or from the chosen branch. */
    OUTVOTED,
    /** The copies differ, and no two independent ones agree. */
    NO_AGREEMENT,
    /** The log has accepted two histories, so replacing any copy could delete saved edits. */
    FORKED,
    /** Too few copies took part. */
    UNDECIDED;

    /**
     * Judges the copy that reported {@code ownReport}.
     *
     * @param branchPosition the position at which an operator last chose a branch, or 0
     * @param hasUnreachablePeer whether a store that may have a copy is missing from {@code peerReports}
     */
    public static CopyAssessment judgeCopy(
            CopyReport ownReport, List<CopyReport> peerReports, long branchPosition, boolean hasUnreachablePeer) {
        List<CopyReport> allReports =
                Stream.concat(Stream.of(ownReport), peerReports.stream()).toList();
        long lastBranchPosition =
                allReports.stream().mapToLong(CopyReport::branchPosition).reduce(branchPosition, Math::max);
        List<CopyReport> reports = selectReports(allReports, report -> report.branchPosition() == lastBranchPosition);
        List<CopyReport> intactReports = selectReports(reports, report -> !report.hasConflict());
        if (ownReport.branchPosition() < lastBranchPosition) {
            if (listDigests(intactReports).size() != 1) {
                return UNDECIDED;
            }
            return intactReports.getFirst().digest().equals(ownReport.digest()) ? MATCHED_BRANCH : OUTVOTED;
        }
        List<CopyDigest> confirmedDigests = listConfirmedDigests(intactReports);
        if (confirmedDigests.size() == 1) {
            CopyDigest majority = confirmedDigests.getFirst();
            if (reports.stream().anyMatch(report -> holdsEditsMissingFrom(report, majority))) {
                return FORKED;
            }
            return !ownReport.hasConflict() && ownReport.digest().equals(majority) ? MATCHED : OUTVOTED;
        }
        if (!listConfirmedDigests(selectReports(reports, CopyReport::hasConflict))
                .isEmpty()) {
            return FORKED;
        }
        return judgeWithoutMajority(ownReport, reports, intactReports, hasUnreachablePeer);
    }

    /**
     * Returns whether only the encoding may separate the copy from an intact peer's, so that a round which is not exact is no
     * evidence against it. Another {@code compaction_block_count} or compression library changes the hash, but no version.
     */
    public static boolean mayDifferInEncoding(CopyReport ownReport, List<CopyReport> peerReports) {
        return !ownReport.hasConflict()
                && peerReports.stream()
                        .anyMatch(report -> !report.hasConflict()
                                && report.branchPosition() == ownReport.branchPosition()
                                && report.digest().versionSum()
                                        == ownReport.digest().versionSum()
                                && report.digest().hash() != ownReport.digest().hash());
    }

    private static CopyAssessment judgeWithoutMajority(
            CopyReport ownReport,
            List<CopyReport> reports,
            List<CopyReport> intactReports,
            boolean hasUnreachablePeer) {
        if (listDigests(intactReports).size() > 1) {
            return NO_AGREEMENT;
        }
        if (intactReports.size() < reports.size()) {
            // A copy that only lacks deltas is no evidence against the others, which stay served until a third decides.
            boolean isDisputed = !intactReports.isEmpty() && reports.stream().anyMatch(CopyReport::hasSecondVersion);
            return hasUnreachablePeer && !isDisputed ? UNDECIDED : NO_AGREEMENT;
        }
        if (!hasUnreachablePeer) {
            return MATCHED;
        }
        return reports.size() > 1 && !ownReport.isMigrated() ? MATCHED_ORIGIN : UNDECIDED;
    }

    /**
     * Before comparisons existed, a copy could lose edits silently and then be copied, so that the loss has a majority.
     * No such fault added a version.
     */
    private static boolean holdsEditsMissingFrom(CopyReport report, CopyDigest majority) {
        return report.isMigrated()
                && (report.hasSecondVersion() || report.digest().versionSum() > majority.versionSum());
    }

    /** Returns the digests that copies of at least two origins have. */
    private static List<CopyDigest> listConfirmedDigests(List<CopyReport> reports) {
        return listDigests(reports).stream()
                .filter(digest -> reports.stream()
                                .filter(report -> report.digest().equals(digest))
                                .map(CopyReport::origin)
                                .distinct()
                                .count()
                        >= 2)
                .toList();
    }

    private static List<CopyDigest> listDigests(List<CopyReport> reports) {
        return reports.stream().map(CopyReport::digest).distinct().toList();
    }

    private static List<CopyReport> selectReports(List<CopyReport> reports, Predicate<CopyReport> filter) {
        return reports.stream().filter(filter).toList();
    }
}
