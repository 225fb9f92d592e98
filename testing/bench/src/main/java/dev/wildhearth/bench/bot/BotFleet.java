package dev.wildhearth.bench.bot;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.bench.model.Ground;
import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.model.Population;
import dev.wildhearth.bench.model.TargetChooser;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.bench.scenario.Phase;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.netty.ClientLoop;
import dev.wildhearth.evidence.HistoryRecorder;
import dev.wildhearth.evidence.PlayerRecorder;
import dev.wildhearth.evidence.ViewProgress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bots of one shard, and the events that involve several of them. Call it on the shard's event loop. */
final class BotFleet {
    private static final Logger LOGGER = LoggerFactory.getLogger(BotFleet.class);

    /** Not a multiple of the scheduler's tick, so that the samples cover all of it. */
    private static final double READ_LAG_PERIOD_SECONDS = 0.0201;

    private static final Duration LOGIN_CHECK_PERIOD = Duration.ofMillis(10);

    private final ShardContext shard;
    private final Map<Integer, Bot> botsByPlayerIndex = new LinkedHashMap<>();
    private final Map<Bot, PlayerRecorder> histories = new LinkedHashMap<>();
    private final Map<Bot, ViewProgress> progressByBot = new HashMap<>();
    private final Queue<Bot> pendingLogins = new ArrayDeque<>();
    private final List<Bot> activeLogins = new ArrayList<>();

    BotFleet(
            ShardId shardId,
            Population population,
            ClientLoop loop,
            ShardCredentials credentials,
            DriverFactory drivers,
            HistoryRecorder history,
            Consumer<Sample> samples) {
        var scheduler = new BotScheduler(loop, shardId, this::handleFailure);
        var clock = new RunClock(scheduler);
        var recorder = new SampleRecorder(population.getScenario(), clock, samples);
        shard = new ShardContext(
                population,
                new TargetChooser(population),
                scheduler,
                clock,
                recorder,
                new VisibilitySampler(population.getScenario(), recorder),
                new ContainerViews(population.getScenario(), population.getLayout()),
                new ReceivedFrame(),
                new Ground(credentials.world()),
                drivers);
        new TreeMap<>(credentials.tokensByPlayerId()).forEach((playerId, token) -> {
            Player player = population.findPlayer(playerId).orElseThrow();
            PlayerRecorder playerHistory = history.createListener(playerId, ShardCredentials.listPermissions(player));
            var bot = new Bot(shard, player, loop, token, playerHistory);
            botsByPlayerIndex.put(player.index(), bot);
            histories.put(bot, playerHistory);
            if (player.loginSeconds() < 0) {
                pendingLogins.add(bot);
            }
        });
    }

    SampleRecorder getRecorder() {
        return shard.recorder();
    }

    /** Logs in the players that are online before the first phase. */
    void continueLogins(int maxConcurrentLogins) {
        activeLogins.removeIf(Bot::isSettled);
        while (activeLogins.size() < maxConcurrentLogins && !pendingLogins.isEmpty()) {
            activeLogins.add(pendingLogins.remove());
            activeLogins.getLast().logIn();
        }
        if (countIncompleteLogins() > 0) {
            shard.scheduler().schedule(LOGIN_CHECK_PERIOD, () -> continueLogins(maxConcurrentLogins));
        }
    }

    int countIncompleteLogins() {
        return pendingLogins.size() + activeLogins.size();
    }

    void scheduleRun(long startNanos) {
        shard.clock().setStartNanos(startNanos);
        if (shard.clock().getMicros() > 0) {
            shard.recorder()
                    .recordError("the start time had passed before all players were online: late_s="
                            + shard.clock().getSeconds());
        }
        botsByPlayerIndex.values().forEach(Bot::schedulePlay);
        for (Phase phase : shard.population().getScenario().phases()) {
            IntStream.range(0, phase.bursts().size()).forEach(burstIndex -> scheduleBurst(phase, burstIndex));
            shard.clock()
                    .scheduleAt(
                            phase.getEndSeconds(),
                            _ -> botsByPlayerIndex.values().forEach(Bot::endPhase));
        }
        scheduleTrafficSample(1);
        botsByPlayerIndex.values().stream().findFirst().ifPresent(bot -> scheduleReadLagSample(bot.getPlayer(), 0));
    }

    boolean isSettled() {
        return botsByPlayerIndex.values().stream()
                .allMatch(bot -> bot.isSettled()
                        || bot.getPlayer().loginSeconds()
                                >= shard.population().getScenario().getDurationSeconds());
    }

    int countPendingEdits() {
        return botsByPlayerIndex.values().stream()
                .mapToInt(bot -> bot.getClient().getPendingEditCount())
                .sum();
    }

    /** See {@link ConvergenceWaiter.Viewers#pollBlockChanges}. */
    boolean pollBlockChanges() {
        boolean hasChanged = false;
        for (Map.Entry<Bot, PlayerRecorder> entry : histories.entrySet()) {
            ViewProgress progress = entry.getKey()
                    .getClient()
                    .getPosition()
                    .map(entry.getValue()::computeProgress)
                    .orElse(new ViewProgress(0, false));
            ViewProgress previous = progressByBot.put(entry.getKey(), progress);
            hasChanged |= previous != null && previous.blockVersionSum() != progress.blockVersionSum();
        }
        return hasChanged;
    }

    /**
     * Logs out the bots whose views were final at the last {@link #pollBlockChanges}, or all if {@code isForced}, and
     * returns whether none remains. Rules can teleport players at any time.
     */
    boolean logOutBots(boolean isForced) {
        histories.entrySet().removeIf(entry -> {
            Bot bot = entry.getKey();
            if (!isForced
                    && (bot.wasJustTeleported()
                            || requireNonNull(progressByBot.get(bot)).isStale())) {
                return false;
            }
            if (bot.getClient().isConnected()) {
                entry.getValue().recordFinalView(bot.getClient().getPosition().orElseThrow());
            }
            bot.logOut();
            return true;
        });
        return histories.isEmpty();
    }

    /** Every shard draws the same participants and times, and schedules those of its own players. */
    private void scheduleBurst(Phase phase, int burstIndex) {
        Phase.Burst burst = phase.bursts().get(burstIndex);
        RandomGenerator random = shard.population().getSeeds().createRandom("burst/" + phase.name(), burstIndex);
        double startSeconds = phase.startSeconds() + burst.offsetSeconds();
        List<Player> players = burst.groups().stream()
                .distinct()
                .flatMap(group -> shard.population().getPlayers(group).stream())
                .filter(player -> player.loginSeconds() < startSeconds)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(players, random);
        for (Player player : players.subList(0, Math.min(players.size(), burst.playerCount()))) {
            double timeSeconds = startSeconds + random.nextDouble() * burst.windowMillis() / 1e3;
            Bot bot = botsByPlayerIndex.get(player.index());
            if (bot != null) {
                shard.clock()
                        .scheduleAt(timeSeconds, scheduledMicros -> bot.performAction(burst.action(), scheduledMicros));
            }
        }
    }

    private void scheduleReadLagSample(Player player, double timeSeconds) {
        shard.clock().scheduleAt(timeSeconds, startMicros -> {
            shard.scheduler()
                    .runAfterPoll(() ->
                            shard.recorder().recordInterval(Metric.Latency.GENERATOR_READ_LAG, player, startMicros));
            scheduleReadLagSample(player, timeSeconds + READ_LAG_PERIOD_SECONDS);
        });
    }

    private void scheduleTrafficSample(int endSecond) {
        shard.clock().scheduleAt(endSecond, endMicros -> {
            botsByPlayerIndex.values().stream()
                    .filter(bot -> bot.getPlayer().loginSeconds() < endSecond && !bot.isQueued())
                    .collect(Collectors.groupingBy(bot -> bot.getPlayer().sampleGroup()))
                    .forEach((groupIndex, bots) -> recordTraffic(endMicros - 500_000, groupIndex, bots));
            scheduleTrafficSample(endSecond + 1);
        });
    }

    private void recordTraffic(long timeMicros, int groupIndex, List<Bot> bots) {
        long byteCount = bots.stream().mapToLong(Bot::takeReceivedBytes).sum();
        shard.recorder().recordSample(new Sample.Traffic(timeMicros, groupIndex, bots.size(), byteCount));
        bots.stream()
                .flatMap(bot -> bot.takeEntityCounts().stream())
                .reduce(Sample.EntityCounts::addCounts)
                .ifPresent(counts ->
                        shard.recorder().recordSample(new Sample.EntityTraffic(timeMicros, groupIndex, counts)));
    }

    private void handleFailure(RuntimeException exception) {
        LOGGER.error("a bot task failed", exception);
        shard.recorder().recordError("a bot task failed: " + exception);
    }
}
