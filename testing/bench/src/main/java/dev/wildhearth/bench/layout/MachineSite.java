package dev.wildhearth.bench.layout;

import dev.wildhearth.world.BlockPosition;
import java.util.List;

/** A machine that set-up installs: a conveyor along {@code containers} or, if there are none, a producer. */
public record MachineSite(
        BlockPosition position,
        String label,
        int periodTicks,
        int phaseTicks,
        List<ContainerSite> containers,
        boolean isRing,
        int itemsCreatedPerStep) {}
