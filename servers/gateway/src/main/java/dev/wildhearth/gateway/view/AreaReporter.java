package dev.wildhearth.gateway.view;

import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.ViewArea;
import org.jspecify.annotations.Nullable;

/**
 * Tells a client the area of its view, and waits for a caching client's offer. Such a view moves only while no offer
 * is outstanding, so both sides know which chunks an offer is about.
 */
final class AreaReporter {
    private final boolean hasCache;
    private boolean isReportDue;
    private boolean isWaitingForOffer;

    /** The chunks that the last offer covered. */
    private @Nullable ChunkSquare offeredSquare;

    AreaReporter(boolean hasCache) {
        this.hasCache = hasCache;
        isReportDue = hasCache;
    }

    void requestReport() {
        isReportDue = true;
    }

    boolean isReportDue() {
        return isReportDue;
    }

    boolean isWaitingForOffer() {
        return isWaitingForOffer;
    }

    /** Returns whether the outstanding offer may name the chunk, which must therefore not be sent yet. */
    boolean mayBeOffered(int chunkX, int chunkZ) {
        return isWaitingForOffer && (offeredSquare == null || !offeredSquare.contains(chunkX, chunkZ));
    }

    /** Call it after each change of {@code view}, and when a report is due. */
    void writeReport(ChunkSquare view, FrameBuilder frame) {
        if (hasCache || isReportDue) {
            frame.append(ServerFrame.newBuilder()
                    .setViewArea(ViewArea.newBuilder()
                            .setCenterX(view.centerX())
                            .setCenterZ(view.centerZ())
                            .setRadiusChunks(view.radius()))
                    .build());
        }
        isReportDue = false;
        isWaitingForOffer = hasCache;
    }

    void recordOffer(ChunkSquare retainedSquare) {
        isWaitingForOffer = false;
        offeredSquare = retainedSquare;
    }
}
