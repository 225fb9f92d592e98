package dev.wildhearth.cluster.placement;

/** The {@link AreaCurve slots} from {@code start} to {@code end - 1}. */
public record SlotRange(int start, int end) {
    public static final SlotRange ALL = new SlotRange(0, AreaCurve.SLOT_COUNT);
}
