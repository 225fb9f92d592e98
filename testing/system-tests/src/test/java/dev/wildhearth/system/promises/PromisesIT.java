package dev.wildhearth.system.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.Outcome;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.promises.FaultInjector.FaultType;
import dev.wildhearth.system.promises.History.Account;
import dev.wildhearth.system.promises.History.Holder;
import dev.wildhearth.system.promises.History.Interval;
import dev.wildhearth.system.promises.History.Kind;
import dev.wildhearth.system.promises.History.MarkerObservation;
import dev.wildhearth.system.promises.History.Observation;
import dev.wildhearth.system.promises.History.Reply;
import dev.wildhearth.system.promises.History.Request;
import dev.wildhearth.system.promises.History.WorldState;
import dev.wildhearth.system.promises.PromiseChecker.Check;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the guarantees from the clients' side, under every {@link FaultType} in the order of {@code promises.seed}. */
@Tag("long-running")
class PromisesIT {
    private static final long SEED = Long.getLong("promises.seed", 1);
    private static final String LAYOUT_OPTIONS = "--workers 3 --gateways 2 --set jvm.memory_limit_bytes=8000MiB"
            + " --set jvm.options.all=[-XX:TieredStopAtLevel=1] --replicas "
            + Integer.getInteger("promises.replicaCount", 3)
            + " --set testing.fault_injection=true --base-port " + Integer.getInteger("test.basePort", 0)
            + (" " + System.getProperty("promises.clusterOptions", "")).stripTrailing();

    @Test
    void keepsPromisesUnderFaultsAndInBackup(@TempDir Path directory) throws Exception {
        Path original = directory.resolve("original");
        Path backup = directory.resolve("backup");
        CommandResult.runCommand(original, "cluster init " + LAYOUT_OPTIONS).assertSuccess();
        PromiseChecker checker;
        long backupMillis;
        try (var running = new RunningCluster(original);
                var workload = new Workload(running.getCluster(), SEED)) {
            WorldState initialState = workload.startLoad();
            workload.waitForProgress(30);
            long healthyStartMillis = System.currentTimeMillis();
            workload.waitForProgress(50);
            var healthyInterval = new Interval(healthyStartMillis, System.currentTimeMillis());
            workload.waitForProgress(10);

            var random = new SplittableRandom(SEED);
            var faults = new FaultInjector(running.getCluster(), workload, random);
            var schedule = new ArrayList<>(List.of(FaultType.values()));
            Collections.shuffle(schedule, random);
            for (FaultType type : schedule) {
                System.out.printf("time=%s fault=%s%n", Instant.now(), type);
                faults.runFault(type);
                workload.waitForMarkers();
                workload.waitForProgress(10);
                workload.waitForMachineSteps();
            }
            backupMillis = System.currentTimeMillis();
            running.runCommand("backup create", "--output", backup).assertSuccess();
            workload.waitForProgress(10);
            workload.stopLoad();
            workload.waitForViews(new PromiseChecker(workload.copyHistory(), initialState).computeBalances(_ -> true));

            faults.runFault(FaultType.KILL_ALL);
            workload.stopMachines();
            WorldState finalState = workload.readWorldState();
            History history = workload.copyHistory();
            checker = new PromiseChecker(history, initialState);
            System.out.printf(
                    "seed=%d confirmationCount=%d %s%n",
                    SEED, workload.countConfirmations(), checker.formatSummary(healthyInterval));
            assertThat(checker.findViolations(finalState, Long.MAX_VALUE, faults.getLockOutages()))
                    .isEmpty();
            assertThat(new PromiseChecker(corruptHistory(history), initialState)
                            .findViolations(initialState, Long.MAX_VALUE, List.of(healthyInterval)))
                    .containsOnlyKeys(Check.values());
            assertThat(workload.countConfirmations()).isPositive();
            assertDetectsWrongEffects(history, initialState, finalState);
        }

        Path restored = directory.resolve("restored");
        CommandResult.runCommand(restored, "backup restore " + LAYOUT_OPTIONS, backup)
                .assertSuccess();
        try (var running = new RunningCluster(restored);
                var workload = new Workload(running.getCluster(), SEED)) {
            workload.stopMachines();
            WorldState restoredState = workload.readWorldState();
            assertThat(checker.findViolations(restoredState, backupMillis, List.of()))
                    .isEmpty();
            assertThat(checker.findViolations(restoredState, Long.MAX_VALUE, List.of()))
                    .as("the loss of the edits after the backup is detected")
                    .containsOnlyKeys(Check.DURABILITY, Check.BALANCES);
        }
    }

    /** Requires a violation if a conveyor lost one item, a crater has one wrong block, or an expired explosion ran. */
    private static void assertDetectsWrongEffects(History history, WorldState initialState, WorldState finalState) {
        var expiredIds = history.replies().stream()
                .filter(reply -> reply.outcome() == Outcome.EXPIRED)
                .map(Reply::id)
                .collect(Collectors.toSet());
        Map<Account, Long> expiredExplosion = history.requests().stream()
                .filter(request -> expiredIds.contains(request.id()))
                .map(request -> request.operation().changes())
                .filter(changes -> changes.keySet().stream().anyMatch(account -> account.type() == Craters.RUBBLE_TYPE))
                .findFirst()
                .orElseThrow();
        var lostItem = Map.of(new Account(new Holder(Kind.CONVEYOR_CHEST, 1), Conveyors.TRACER_TYPE, 0), -1L);
        var wrongBlock = Map.of(new Account(Sites.getSiteChunk(0), Craters.RUBBLE_TYPE, 1), 1L);
        var checker = new PromiseChecker(history, initialState);
        for (Map<Account, Long> changes : List.of(lostItem, wrongBlock, expiredExplosion)) {
            var state = new WorldState(new HashMap<>(finalState.balances()), finalState.lastSequenceNumbers());
            changes.forEach((account, change) -> state.balances().merge(account, change, Long::sum));
            Craters.reduceToggles(state.balances());
            assertThat(checker.findViolations(state, Long.MAX_VALUE, List.of())).containsOnlyKeys(Check.BALANCES);
        }
    }

    /** Returns a copy with one false record for each check of replies and views, to prove that those can fail. */
    private static History corruptHistory(History history) {
        History copy = history.createCopy();
        Request transfer = history.requests().stream()
                .filter(request -> request.operation().isPrivate())
                // A false rejection contradicts the order only if the edit was saved, and for its own client.
                .filter(request -> history.replies().stream()
                        .anyMatch(reply -> reply.clientIndex() == request.clientIndex()
                                && reply.id().equals(request.id())
                                && PromiseChecker.isSaved(reply)))
                .findFirst()
                .orElseThrow();
        int supersededClientIndex = history.logins().getFirst().clientIndex();
        Reply lastReply = history.replies().getLast();
        copy.replies().addFirst(new Reply(transfer.clientIndex(), transfer.id(), Outcome.REJECTED, "", 0));
        copy.replies().add(new Reply(supersededClientIndex, lastReply.id(), lastReply.outcome(), "", 0));

        // FRESH_LOGIN applies only to a client's first observation of a holder.
        Observation last = history.observations().reversed().stream()
                .filter(observation -> observation.holder().equals(Sites.getSiteChunk(0)))
                .findFirst()
                .orElseThrow();
        copy.observations().removeIf(observation -> observation.clientIndex() == last.clientIndex());
        var stale = new Observation(last.clientIndex(), last.holder(), 0, last.contentHash() + 1, last.timeMillis());
        var forked = new Observation(last.clientIndex(), last.holder(), 0, last.contentHash(), last.timeMillis());
        copy.observations().addAll(List.of(stale, last, forked));
        copy.markerObservations().add(new MarkerObservation(new Account(last.holder(), 1, 1), false, 0));
        return copy;
    }
}
