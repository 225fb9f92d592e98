package dev.wildhearth.bench.model;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.bench.layout.ChunkPoint;
import dev.wildhearth.bench.layout.SkewSampler;
import dev.wildhearth.bench.scenario.Action;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Containers or players, from which a {@link Action.Selector} chooses one. */
final class CandidatePool<T> {
    private static final int MAX_DRAW_ATTEMPTS = 16;
    private static final int CELL_SIDE_CHUNKS = 4;

    /** Bounds the work for one choice in a crowd. */
    private static final int MAX_MATCH_COUNT = 64;

    /** The inputs of one choice. Distances count from {@code origin}. */
    record Query(Action.Selector selector, ChunkPoint origin, double timeSeconds, RandomGenerator random) {}

    private final String name;
    private final List<T> candidates;
    private final BiFunction<T, Double, ChunkPoint> locator;
    private final SkewSampler skewSampler;
    private final double indexLifetimeSeconds;

    /** Built on demand. It may be stale, so each match is checked against the candidate's current chunk. */
    private final Map<ChunkPoint, List<T>> candidatesByCell = new HashMap<>();

    /** The cell under which each candidate is indexed. */
    private final List<ChunkPoint> indexedCells = new ArrayList<>();

    private int nextRefreshIndex;
    private double lastRefreshSeconds;

    CandidatePool(
            String name,
            List<T> candidates,
            BiFunction<T, Double, ChunkPoint> locator,
            SkewSampler skewSampler,
            double indexLifetimeSeconds) {
        this.name = name;
        this.candidates = candidates;
        this.locator = locator;
        this.skewSampler = skewSampler;
        this.indexLifetimeSeconds = indexLifetimeSeconds;
    }

    Optional<T> chooseCandidate(Query query, Predicate<T> filter) {
        if (candidates.isEmpty()) {
            return Optional.empty();
        }
        Predicate<T> isMatch = candidate ->
                query.selector().allowsDistance(computeDistance(candidate, query)) && filter.test(candidate);
        Action.Selection selection = query.selector().selection();
        if (selection == Action.Selection.NEAREST || selection == Action.Selection.NEAREST_MACHINE_CONTAINER) {
            List<T> matches = searchOutward(query, isMatch, 0);
            int minDistance = matches.stream()
                    .mapToInt(match -> computeDistance(match, query))
                    .min()
                    .orElse(0);
            return drawFrom(
                    matches.stream()
                            .filter(match -> computeDistance(match, query) == minDistance)
                            .toList(),
                    query);
        }
        for (int attempt = 0; attempt < MAX_DRAW_ATTEMPTS; attempt++) {
            Optional<T> match = drawFrom(candidates, query).filter(isMatch);
            if (match.isPresent()) {
                return match;
            }
        }
        double maxDistance = query.selector().maxDistanceChunks();
        return drawFrom(
                searchOutward(query, isMatch, Double.isInfinite(maxDistance) ? CELL_SIDE_CHUNKS : (int) maxDistance),
                query);
    }

    private Optional<T> drawFrom(List<T> choices, Query query) {
        return choices.isEmpty()
                ? Optional.empty()
                : Optional.of(choices.get(skewSampler.drawIndex(
                        name, query.selector().skew(), choices.size(), query.timeSeconds(), query.random())));
    }

    /** Returns the matches within the first of a doubling series of radii that has any. */
    private List<T> searchOutward(Query query, Predicate<T> isMatch, int initialRadiusChunks) {
        refreshIndex(query.timeSeconds());
        for (int radius = initialRadiusChunks; ; radius = 2 * radius + 1) {
            long cellsPerSide = 2L * radius / CELL_SIDE_CHUNKS + 1;
            if (cellsPerSide * cellsPerSide > candidates.size()) {
                return candidates.stream().filter(isMatch).toList();
            }
            List<T> matches = searchRadius(query, isMatch, radius);
            if (!matches.isEmpty() || radius >= query.selector().maxDistanceChunks()) {
                return matches;
            }
        }
    }

    private List<T> searchRadius(Query query, Predicate<T> isMatch, int radiusChunks) {
        ChunkPoint minCell =
                toCell(query.origin().x() - radiusChunks, query.origin().z() - radiusChunks);
        ChunkPoint maxCell =
                toCell(query.origin().x() + radiusChunks, query.origin().z() + radiusChunks);
        var nearby = new ArrayList<T>();
        for (int cellX = minCell.x(); cellX <= maxCell.x(); cellX++) {
            for (int cellZ = minCell.z(); cellZ <= maxCell.z(); cellZ++) {
                nearby.addAll(candidatesByCell.getOrDefault(new ChunkPoint(cellX, cellZ), List.of()));
            }
        }
        if (nearby.size() > MAX_MATCH_COUNT) {
            Collections.rotate(nearby, query.random().nextInt(nearby.size()));
        }
        return nearby.stream()
                .filter(candidate -> computeDistance(candidate, query) <= radiusChunks && isMatch.test(candidate))
                .limit(MAX_MATCH_COUNT)
                .toList();
    }

    /** Relocates a share of the candidates in proportion to the elapsed time, since all at once would delay sends. */
    private void refreshIndex(double timeSeconds) {
        if (indexedCells.isEmpty()) {
            candidates.forEach(candidate -> indexedCells.add(addToCell(candidate, locateCell(candidate, timeSeconds))));
            lastRefreshSeconds = timeSeconds;
        }
        int dueCount =
                (int) (candidates.size() * Math.min(1, (timeSeconds - lastRefreshSeconds) / indexLifetimeSeconds));
        for (int count = 0; count < dueCount; count++) {
            T candidate = candidates.get(nextRefreshIndex);
            ChunkPoint cell = locateCell(candidate, timeSeconds);
            if (!cell.equals(indexedCells.get(nextRefreshIndex))) {
                requireNonNull(candidatesByCell.get(indexedCells.get(nextRefreshIndex)))
                        .remove(candidate);
                indexedCells.set(nextRefreshIndex, addToCell(candidate, cell));
            }
            nextRefreshIndex = (nextRefreshIndex + 1) % candidates.size();
            lastRefreshSeconds = timeSeconds;
        }
    }

    private ChunkPoint addToCell(T candidate, ChunkPoint cell) {
        candidatesByCell.computeIfAbsent(cell, _ -> new ArrayList<>()).add(candidate);
        return cell;
    }

    private ChunkPoint locateCell(T candidate, double timeSeconds) {
        ChunkPoint chunk = locator.apply(candidate, timeSeconds);
        return toCell(chunk.x(), chunk.z());
    }

    private int computeDistance(T candidate, Query query) {
        return locator.apply(candidate, query.timeSeconds()).computeDistance(query.origin());
    }

    private static ChunkPoint toCell(int chunkX, int chunkZ) {
        return new ChunkPoint(Math.floorDiv(chunkX, CELL_SIDE_CHUNKS), Math.floorDiv(chunkZ, CELL_SIDE_CHUNKS));
    }
}
