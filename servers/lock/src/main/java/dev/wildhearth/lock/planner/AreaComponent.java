package dev.wildhearth.lock.planner;

import dev.wildhearth.world.AreaId;
import java.util.List;

/** Linked areas, and the sum of their edit rates. */
final class AreaComponent {
    final List<AreaId> areas;
    double rate;

    AreaComponent(List<AreaId> areas, double rate) {
        this.areas = areas;
        this.rate = rate;
    }
}
