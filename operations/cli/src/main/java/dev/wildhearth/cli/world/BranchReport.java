package dev.wildhearth.cli.world;

import dev.wildhearth.cli.inspect.AuditEntry;
import java.util.List;
import java.util.Map;

/**
 * How the copies of one partition differ.
 *
 * @param position the marker at which the copies were read
 * @param unreadableStores stores that are unreachable, or have no intact copy
 * @param editsInNoBranch accepted edits that did not fit any copy, and are lost with any choice
 * @param auditTrimmedPosition edits up to this position have left the audit trail, and are missing from the report
 */
record BranchReport(
        int partition,
        String state,
        long position,
        List<Branch> branches,
        List<String> unreadableStores,
        List<AuditEntry> editsInNoBranch,
        long auditTrimmedPosition) {
    /**
     * The content of some equal copies.
     *
     * @param versions of each disputed resource, or 0 if it was never written
     * @param edits those that this branch has and another lacks; choosing another branch may undo them
     */
    record Branch(List<String> stores, Map<String, Long> versions, List<AuditEntry> edits) {}
}
