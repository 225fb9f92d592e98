package dev.wildhearth.undo;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ChunkBox;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.imports.ChunkImport;
import dev.wildhearth.world.imports.ImportCounts;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.UndoKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The boxes that imports have replaced. An import's record expires with the machine steps, but its receipt stays. */
final class ImportedBoxes {
    /** By chunk and version. */
    private final Map<ResourceId, NavigableMap<Long, ChunkBox>> boxes = new HashMap<>();

    /** By chunk: the keys of the receipts whose imports the trail has. */
    private final Map<ResourceId, Set<String>> recordedKeys = new HashMap<>();

    /** By chunk: the other imports whose receipts have neither box nor version. */
    private final Map<ResourceId, List<ImportCounts>> unknownImports = new HashMap<>();

    void addDelta(ResourceDelta delta) {
        delta.findReplacedBlocks().ifPresent(blocks -> {
            addBox(delta.resourceId(), delta.version(), blocks.box());
            for (Mutation mutation : delta.mutations()) {
                if (mutation instanceof Mutation.SetBlockData set && set.key().startsWith(UndoKeys.IMPORT_PREFIX)) {
                    recordedKeys
                            .computeIfAbsent(delta.resourceId(), _ -> new HashSet<>())
                            .add(set.key());
                }
            }
        });
    }

    /** Follows {@link #addDelta} for the range. {@code lostVersions} is the result of {@link History#readChanges}. */
    void readReceipts(UndoClients clients, Map<ResourceId, Long> lostVersions) {
        clients.readResources(
                lostVersions.keySet().stream()
                        .filter(ResourceId::isChunk)
                        .sorted()
                        .toList(),
                chunk -> addReceipts((Chunk) chunk));
    }

    boolean isImportedAfter(Location location, long version) {
        NavigableMap<Long, ChunkBox> chunkBoxes = boxes.get(location.resourceId());
        return chunkBoxes != null
                && location.dataKey().isEmpty()
                && chunkBoxes.tailMap(version, false).values().stream()
                        .anyMatch(box -> box.contains(location.blockIndex()));
    }

    /** Returns whether an import of unknown time and extent may have written {@code location}. */
    boolean mayBeImported(Location location) {
        return location.dataKey().isEmpty() && unknownImports.containsKey(location.resourceId());
    }

    /** Like {@link #mayBeImported}, for a container that existed before the import. */
    boolean mayBeReplaced(Location container) {
        return unknownImports.getOrDefault(container.resourceId(), List.of()).stream()
                .anyMatch(counts -> counts.removedContainerCount() > 0);
    }

    private void addReceipts(Chunk chunk) {
        ChunkImport.listReceipts(chunk).forEach((key, receipt) -> {
            if (receipt.box().isPresent()) {
                addBox(chunk.getId(), receipt.chunkVersion(), receipt.box().get());
            } else if (!recordedKeys.getOrDefault(chunk.getId(), Set.of()).contains(key)) {
                unknownImports
                        .computeIfAbsent(chunk.getId(), _ -> new ArrayList<>())
                        .add(receipt.counts());
            }
        });
    }

    private void addBox(ResourceId chunkId, long version, ChunkBox box) {
        boxes.computeIfAbsent(chunkId, _ -> new TreeMap<>()).put(version, box);
    }
}
