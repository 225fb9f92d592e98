package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.scenario.Phase;
import java.util.ArrayList;
import java.util.List;

/** Collects one player's {@link Sample.PlayerPhase} samples. An edit's result may arrive after the end of its phase. */
final class PlayerPhases {
    private static final long MAX_QUEUE_POSITION_AGE_MICROS = 10_000_000;

    private record PhaseEnd(boolean wasOnline, Sample.LoginState state) {}

    private final ShardContext shard;
    private final Player player;
    private final List<Phase> phases;
    private final int[] editCounts;
    private final int[] goodputCounts;
    private final List<PhaseEnd> phaseEnds = new ArrayList<>();
    private boolean isOnline;
    private boolean wasOnlineInPhase;
    private long queuePositionExpiryMicros = Long.MIN_VALUE;

    PlayerPhases(ShardContext shard, Player player) {
        this.shard = shard;
        this.player = player;
        phases = shard.population().getScenario().phases();
        editCounts = new int[phases.size()];
        goodputCounts = new int[phases.size()];
    }

    void setOnline(boolean newIsOnline) {
        isOnline = newIsOnline;
        wasOnlineInPhase |= newIsOnline;
    }

    void handleQueuePosition() {
        queuePositionExpiryMicros = shard.clock().getMicros() + MAX_QUEUE_POSITION_AGE_MICROS;
    }

    void countEdit(Sample.Edit edit) {
        for (int phaseIndex = 0; phaseIndex < phases.size(); phaseIndex++) {
            if (phases.get(phaseIndex).contains(edit.scheduledMicros() / 1e6)) {
                editCounts[phaseIndex]++;
                goodputCounts[phaseIndex] += edit.isGoodput() ? 1 : 0;
                return;
            }
        }
    }

    /** Call it at the end of each phase. */
    void endPhase() {
        phaseEnds.add(new PhaseEnd(
                wasOnlineInPhase, getLoginState(phases.get(phaseEnds.size()).getEndSeconds())));
        wasOnlineInPhase = isOnline;
    }

    void recordSamples() {
        for (int phaseIndex = 0; phaseIndex < phaseEnds.size(); phaseIndex++) {
            PhaseEnd end = phaseEnds.get(phaseIndex);
            shard.recorder()
                    .recordSample(new Sample.PlayerPhase(
                            phaseIndex,
                            player.sampleGroup(),
                            editCounts[phaseIndex],
                            goodputCounts[phaseIndex],
                            end.wasOnline(),
                            end.state()));
        }
    }

    private Sample.LoginState getLoginState(double timeSeconds) {
        if (isOnline) {
            return Sample.LoginState.ONLINE;
        }
        if (player.loginSeconds() >= timeSeconds) {
            return Sample.LoginState.NOT_REQUESTED;
        }
        return timeSeconds * 1e6 <= queuePositionExpiryMicros ? Sample.LoginState.QUEUED : Sample.LoginState.UNANSWERED;
    }
}
