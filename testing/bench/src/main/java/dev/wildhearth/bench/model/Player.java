package dev.wildhearth.bench.model;

import dev.wildhearth.bench.layout.RegionInstance;
import dev.wildhearth.bench.scenario.ClientKind;
import dev.wildhearth.bench.scenario.Group;

/**
 * One bot's identity and initial state.
 *
 * @param index counts all players of the scenario, in the order of their groups
 * @param sampleGroup identifies the group and the kind in samples
 * @param loginSeconds negative for a login before the first phase
 */
public record Player(
        int index,
        Group group,
        int groupIndex,
        ClientKind kind,
        int sampleGroup,
        RegionInstance initialInstance,
        double loginSeconds) {
    public long getId() {
        return index + 1L;
    }
}
