package dev.wildhearth.simulator.cluster;

import dev.wildhearth.checker.format.EvidenceReader;
import dev.wildhearth.checker.format.StorageManifest;
import dev.wildhearth.checker.format.StorageRecord;
import dev.wildhearth.checker.format.Write;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.PartStatus;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Checks against the audit trail that, after each frame, a view's current parts include each edit wholly or not at all. */
public final class PartialEditChecker {
    private static final long NOT_CURRENT = -1;
    private static final int BLOCKS_KEY = Integer.MIN_VALUE;

    /** {@code key} is a container's, or {@link #BLOCKS_KEY}. */
    private record Part(ResourceId resourceId, int key) {}

    /** The parts whose version has changed with one frame. */
    private record Step(long clockMillis, Map<Part, Long> versions) {}

    /** The version with which each of an edit's parts includes it. */
    private record StoredEdit(StorageRecord.Commit commit, Map<Part, Long> versions) {}

    private final LongSupplier clock;
    private final List<ViewRecorder> recorders = new ArrayList<>();

    PartialEditChecker(LongSupplier clock) {
        this.clock = clock;
    }

    /** The result must follow {@code view} among a client's listeners. */
    public ClientListener createListener(long playerId, WorldView view) {
        recorders.add(new ViewRecorder(playerId, view));
        return recorders.getLast();
    }

    /** Throws an {@link AssertionError} for the first partial edit. */
    void checkViews(Path stateDirectory) {
        Map<Part, NavigableMap<Long, StoredEdit>> editsByPart = readEdits(stateDirectory);
        for (ViewRecorder recorder : recorders) {
            var shownVersions = new HashMap<Part, Long>();
            for (Step step : recorder.steps) {
                var suspectEdits = new ArrayList<StoredEdit>();
                step.versions().forEach((part, version) -> {
                    Long previous =
                            version == NOT_CURRENT ? shownVersions.remove(part) : shownVersions.put(part, version);
                    NavigableMap<Long, StoredEdit> edits = editsByPart.get(part);
                    if (version != NOT_CURRENT && edits != null) {
                        suspectEdits.addAll(
                                listSuspectEdits(edits, previous == null ? NOT_CURRENT : previous, version));
                    }
                });
                suspectEdits.forEach(edit -> checkEdit(edit, shownVersions, recorder.playerId, step.clockMillis()));
            }
        }
    }

    private static Collection<StoredEdit> listSuspectEdits(
            NavigableMap<Long, StoredEdit> edits, long previousVersion, long version) {
        return previousVersion == NOT_CURRENT || version < previousVersion
                ? edits.values()
                : edits.subMap(previousVersion, false, version, true).values();
    }

    private static void checkEdit(StoredEdit edit, Map<Part, Long> shownVersions, long playerId, long clockMillis) {
        var includingParts = new ArrayList<Part>();
        var lackingParts = new ArrayList<Part>();
        edit.versions().forEach((part, version) -> {
            Long shownVersion = shownVersions.get(part);
            if (shownVersion != null) {
                (shownVersion >= version ? includingParts : lackingParts).add(part);
            }
        });
        if (!includingParts.isEmpty() && !lackingParts.isEmpty()) {
            throw new AssertionError(
                    "a view shows a partial edit: playerId=%d clockMillis=%d commit=%s includingParts=%s lackingParts=%s"
                            .formatted(playerId, clockMillis, edit.commit(), includingParts, lackingParts));
        }
    }

    private static Map<Part, NavigableMap<Long, StoredEdit>> readEdits(Path stateDirectory) {
        var edits = new HashMap<StorageRecord.Commit, StoredEdit>();
        var editsByPart = new HashMap<Part, NavigableMap<Long, StoredEdit>>();
        for (StorageManifest.Partition partition :
                StorageManifest.readFrom(stateDirectory).partitions()) {
            Path file = partition.replicas().getFirst().resolveFile(stateDirectory);
            EvidenceReader.readRecords(file, StorageRecord.class, record -> {
                if (record instanceof StorageRecord.Delta delta
                        && delta.commit().deltaCount() > 1) {
                    StoredEdit edit = edits.computeIfAbsent(
                            delta.commit(), commit -> new StoredEdit(commit, new LinkedHashMap<>()));
                    for (Part part : listChangedParts(delta)) {
                        edit.versions().put(part, delta.version());
                        editsByPart.computeIfAbsent(part, _ -> new TreeMap<>()).put(delta.version(), edit);
                    }
                }
            });
        }
        return editsByPart;
    }

    private static List<Part> listChangedParts(StorageRecord.Delta delta) {
        var resourceId = new ResourceId(delta.resourceId());
        var parts = new ArrayList<Part>();
        for (Write write : delta.writes()) {
            switch (write) {
                case Write.BlockWrite _ -> parts.add(new Part(resourceId, BLOCKS_KEY));
                case Write.SlotWrite slot -> parts.add(new Part(resourceId, slot.index()));
                case Write.ContainerWrite container -> parts.add(new Part(resourceId, container.index()));
                default -> {}
            }
        }
        return parts;
    }

    private final class ViewRecorder implements ClientListener {
        private final long playerId;
        private final WorldView view;
        private final List<Step> steps = new ArrayList<>();

        /** For each part that the view has had, a function that returns its version or {@link #NOT_CURRENT}. */
        private final Map<Part, LongSupplier> versionReaders = new LinkedHashMap<>();

        private final Map<Part, Long> recordedVersions = new HashMap<>();
        private long inventoryVersion;

        ViewRecorder(long playerId, WorldView view) {
            this.playerId = playerId;
            this.view = view;
            versionReaders.put(
                    new Part(ResourceId.ofPlayer(playerId), PlayerRecord.INVENTORY_KEY),
                    () -> view.getInventoryStatus() == PartStatus.CURRENT ? inventoryVersion : NOT_CURRENT);
        }

        @Override
        public void onFrame(ServerFrame frame, int frameBytes) {
            frame.getChunkSnapshotsList().forEach(chunk -> addChunk(chunk.getChunkX(), chunk.getChunkZ()));
            frame.getPlayerUpdatesList().forEach(update -> inventoryVersion = update.getVersion());
            frame.getContainerUpdatesList().stream()
                    .filter(update -> update.getIsSnapshot())
                    .forEach(update -> addContainer(update.getPosition()));
            var changedVersions = new LinkedHashMap<Part, Long>();
            versionReaders.forEach((part, reader) -> {
                Long version = reader.getAsLong();
                if (!version.equals(recordedVersions.put(part, version))) {
                    changedVersions.put(part, version);
                }
            });
            if (!changedVersions.isEmpty()) {
                steps.add(new Step(clock.getAsLong(), changedVersions));
            }
        }

        private void addChunk(int chunkX, int chunkZ) {
            versionReaders.put(
                    new Part(ResourceId.ofChunk(chunkX, chunkZ), BLOCKS_KEY),
                    () -> view.getChunkStatus(chunkX, chunkZ) == PartStatus.CURRENT
                            ? view.getChunkVersion(chunkX, chunkZ).orElseThrow()
                            : NOT_CURRENT);
        }

        private void addContainer(Position position) {
            var block = new BlockPosition(position.getX(), position.getY(), position.getZ());
            versionReaders.put(
                    new Part(block.getChunkId(), block.getBlockIndex()),
                    () -> view.getContainerStatus(position) == PartStatus.CURRENT
                            ? view.getContainerVersion(position).orElseThrow()
                            : NOT_CURRENT);
        }
    }
}
