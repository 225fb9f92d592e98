package dev.wildhearth.bench.result;

import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.ClientKind;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.codec.Tag;
import java.util.List;

/** One observation by a bot. Times count from the start of the first phase; a group index comes from {@link ClientKind#toSampleGroup}. */
public sealed interface Sample {
    enum Outcome {
        SAVED,
        REJECTED,
        /** A failure with a final reply. */
        EXPIRED,
        /** A failure without a final reply. */
        TIMED_OUT,
        /** A failure that the SDK reported before the timeout, without sending the edit. */
        REFUSED
    }

    enum LoginState {
        NOT_REQUESTED,
        ONLINE,
        /** Offline, with a queue position from the last 10 s. */
        QUEUED,
        UNANSWERED
    }

    /** An edit, from its scheduled send to its result. */
    @Tag(1)
    record Edit(
            long scheduledMicros,
            long durationMicros,
            int groupIndex,
            Action.Type action,
            Outcome outcome,
            int lockWaitMicros,
            List<Long> chunkIds)
            implements Sample {
        private static final long MAX_GOODPUT_MICROS = 1_000_000;

        /** Returns whether the edit was saved within 1 s of its scheduled time. */
        public boolean isGoodput() {
            return outcome == Outcome.SAVED && durationMicros <= MAX_GOODPUT_MICROS;
        }
    }

    /** An edit of a plug-in's action, which is reported under {@code name}. */
    @Tag(40)
    record PluginEdit(String name, Edit edit) implements Sample {}

    /** The acknowledgement of a chat line, or its delivery to the player whom it names. The group is the sender's. */
    @Tag(45)
    record MessageEvent(long scheduledMicros, int groupIndex, boolean isDelivery) implements Sample {}

    /** A value of a latency metric that belongs to no action. */
    @Tag(2)
    record Interval(Metric.Latency metric, long startMicros, long durationMicros, int groupIndex) implements Sample {}

    /** The acknowledgement of a block change that is sampled for visibility. */
    @Tag(3)
    record ChangeSaved(long chunkId, int changeKey, long scheduledMicros, long durationMicros) implements Sample {}

    /** A viewer's receipt of a block change that is sampled for visibility. {@code isNear}: within two chunks of the viewer's. */
    @Tag(4)
    record ChangeReceived(long chunkId, int changeKey, long timeMicros, int groupIndex, boolean isNear)
            implements Sample {}

    /** A shard's first receipt of a chunk in a phase. */
    @Tag(5)
    record ChunkRead(long chunkId, long timeMicros) implements Sample {}

    /** The bytes that a shard's {@code playerCount} players of one group received in the second around a time. */
    @Tag(6)
    record Traffic(long timeMicros, int groupIndex, int playerCount, long byteCount) implements Sample {}

    /** What a shard's viewers of entities in one group received in the second around a time. */
    @Tag(41)
    record EntityTraffic(long timeMicros, int groupIndex, EntityCounts counts) implements Sample {}

    /** Sums over viewers. {@code errorCount}: entities that a frame had twice, or that vanished near a viewer and returned. */
    record EntityCounts(long byteCount, long visibleCount, long errorCount) {
        public static final EntityCounts ZERO = new EntityCounts(0, 0, 0);

        public EntityCounts addCounts(EntityCounts other) {
            return new EntityCounts(
                    byteCount + other.byteCount, visibleCount + other.visibleCount, errorCount + other.errorCount);
        }
    }

    /** The time of a sampled, saved edit or trade offer in each {@link EditStage}. */
    @Tag(7)
    record Trace(long scheduledMicros, int groupIndex, String action, long[] stageMicros) implements Sample {}

    /**
     * One player in one phase.
     *
     * @param editCount the edits that the player scheduled in the phase
     * @param goodputCount those of them that satisfy {@link Edit#isGoodput}
     * @param wasOnline whether the player was logged in at any time of the phase
     */
    @Tag(8)
    record PlayerPhase(
            int phaseIndex, int groupIndex, int editCount, int goodputCount, boolean wasOnline, LoginState finalState)
            implements Sample {}

    /** A sampled, saved edit that waited for no lease. {@code gatewayIndex} counts the cluster file's gateways. */
    @Tag(65)
    record GatewayEdit(long scheduledMicros, long durationMicros, int gatewayIndex) implements Sample {}
}
