package dev.wildhearth.cli.world;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cli.inspect.AuditEntry;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.DeltaConflict;
import dev.wildhearth.cluster.store.ResourceDigest;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Builds a {@link BranchReport} from the digests and audit trails of one partition's copies. */
final class BranchFinder {
    /** One copy at the marker. */
    private record Content(Map<ResourceId, ResourceDigest> digests, Map<ResourceId, DeltaConflict> conflicts) {
        long getVersion(ResourceId id) {
            ResourceDigest digest = digests.get(id);
            return digest == null ? 0 : digest.version();
        }

        /** Returns the lowest version of {@code id} that another copy may have from a different edit. */
        long getFirstDisputedVersion(ResourceId id) {
            DeltaConflict conflict = conflicts.get(id);
            return Math.min(getVersion(id) + 1, conflict == null ? Long.MAX_VALUE : conflict.deltaVersion());
        }
    }

    private record Edit(long position, long wallClockMillis, ResourceDelta delta) {}

    private static final Comparator<Edit> LOG_ORDER = Comparator.comparingLong(Edit::position)
            .thenComparing(edit -> edit.delta().resourceId())
            .thenComparingLong(edit -> edit.delta().version());

    private final StoreAdminClient client;
    private final int partition;
    private final long position;
    private final Map<Content, List<NodeId>> storesByContent = new LinkedHashMap<>();
    private final List<String> unreadableStores = new ArrayList<>();

    /** The edits of disputed resources, from the first disputed version. */
    private final NavigableSet<Edit> edits = new TreeSet<>(LOG_ORDER);

    private long trimmedPosition;

    private BranchFinder(StoreAdminClient client, int partition, long position) {
        this.client = client;
        this.partition = partition;
        this.position = position;
    }

    static BranchReport createReport(AdminSession session, int partition) {
        LogStatus status = session.fetchLogStatus();
        var finder = new BranchFinder(session.getStoreClient(), partition, session.appendPartitionMarker(partition));
        status.partitionMap().assignments().get(partition).servingStores().stream()
                .sorted()
                .forEach(finder::readCopy);
        return finder.compareCopies(status.describeStop(partition).orElse("partition is not stopped"));
    }

    private void readCopy(NodeId store) {
        var content = new Content(new HashMap<>(), new HashMap<>());
        try {
            for (Optional<Long> nextKey = Optional.of(0L); nextKey.isPresent(); ) {
                StoreAdminProtocol.DigestPage page = client.listDigests(store, partition, position, nextKey.get())
                        .join();
                page.digests().forEach(digest -> content.digests().put(digest.resourceId(), digest));
                page.conflicts().forEach(conflict -> content.conflicts().put(conflict.resourceId(), conflict));
                nextKey = page.nextKey();
            }
        } catch (CompletionException _) {
            unreadableStores.add(store.toString());
            return;
        }
        storesByContent.computeIfAbsent(content, _ -> new ArrayList<>()).add(store);
    }

    private BranchReport compareCopies(String state) {
        SortedMap<ResourceId, Long> firstVersions = findDisputedResources();
        if (!firstVersions.isEmpty()) {
            storesByContent.values().forEach(stores -> readEdits(stores.getFirst(), firstVersions));
        }
        var editsByContent = new HashMap<Content, Set<Edit>>();
        storesByContent.keySet().forEach(content -> editsByContent.put(content, selectAppliedEdits(content)));
        var branches = new ArrayList<BranchReport.Branch>();
        storesByContent.forEach((content, stores) -> {
            var versions = new LinkedHashMap<String, Long>();
            firstVersions.keySet().forEach(id -> versions.put(id.toString(), content.getVersion(id)));
            Set<Edit> ownEdits = requireNonNull(editsByContent.get(content));
            branches.add(new BranchReport.Branch(
                    stores.stream().map(NodeId::toString).toList(),
                    versions,
                    describeEdits(edit -> ownEdits.contains(edit)
                            && !editsByContent.values().stream().allMatch(applied -> applied.contains(edit)))));
        });
        List<AuditEntry> lostEdits =
                describeEdits(edit -> editsByContent.values().stream().noneMatch(applied -> applied.contains(edit)));
        return new BranchReport(partition, state, position, branches, unreadableStores, lostEdits, trimmedPosition);
    }

    /** Returns the first disputed version of each resource that differs between copies or has a conflict. */
    private SortedMap<ResourceId, Long> findDisputedResources() {
        Set<Content> contents = storesByContent.keySet();
        var disputedIds = new HashSet<ResourceId>();
        for (Content content : contents) {
            disputedIds.addAll(content.conflicts().keySet());
            content.digests().forEach((id, digest) -> {
                if (!contents.stream()
                        .allMatch(other -> digest.equals(other.digests().get(id)))) {
                    disputedIds.add(id);
                }
            });
        }
        var firstVersions = new TreeMap<ResourceId, Long>();
        for (ResourceId id : disputedIds) {
            contents.forEach(content -> firstVersions.merge(id, content.getFirstDisputedVersion(id), Math::min));
        }
        return firstVersions;
    }

    private void readEdits(NodeId store, Map<ResourceId, Long> firstVersions) {
        Consumer<AuditRecord> collector = record -> record.decodeDeltas().stream()
                .filter(delta -> delta.version() >= firstVersions.getOrDefault(delta.resourceId(), Long.MAX_VALUE))
                .forEach(delta -> edits.add(new Edit(record.position(), record.wallClockMillis(), delta)));
        try {
            trimmedPosition = Math.max(
                    trimmedPosition,
                    client.readAuditTrail(store, partition, AuditQuery.ofPositions(0, position), collector)
                            .join());
        } catch (CompletionException _) {
            // A copy that is neither served nor stopped refuses this. The other copies' trails have the same records.
        }
    }

    /** Walks back from each resource's version. Of two edits with one version, a copy has the last that it did not skip. */
    private Set<Edit> selectAppliedEdits(Content content) {
        var appliedEdits = new TreeSet<>(LOG_ORDER);
        var maxVersions = new HashMap<ResourceId, Long>();
        for (Edit edit : edits.descendingSet()) {
            ResourceId id = edit.delta().resourceId();
            long version = edit.delta().version();
            DeltaConflict conflict = content.conflicts().get(id);
            if ((conflict == null || !conflict.skipsDelta(edit.position(), version))
                    && version <= maxVersions.getOrDefault(id, content.getVersion(id))) {
                appliedEdits.add(edit);
                maxVersions.put(id, version - 1);
            }
        }
        return appliedEdits;
    }

    private List<AuditEntry> describeEdits(Predicate<Edit> filter) {
        return edits.stream()
                .filter(filter)
                .map(edit -> AuditEntry.of(edit.position(), edit.wallClockMillis(), edit.delta()))
                .toList();
    }
}
