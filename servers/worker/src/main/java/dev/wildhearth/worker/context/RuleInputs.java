package dev.wildhearth.worker.context;

import dev.wildhearth.engine.PlayerPositions;
import java.util.function.IntSupplier;

/** What rules read from their worker, apart from resources and clocks. */
public record RuleInputs(IntSupplier clusterVersion, PlayerPositions positions) {}
