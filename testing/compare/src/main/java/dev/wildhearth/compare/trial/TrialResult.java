package dev.wildhearth.compare.trial;

import dev.wildhearth.compare.load.LevelResult;
import java.util.List;

/** The measurements of a trial whose answers were all correct. */
public record TrialResult(Trial trial, String deployment, List<LevelResult> levels) {}
