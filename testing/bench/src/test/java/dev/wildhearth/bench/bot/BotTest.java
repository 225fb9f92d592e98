package dev.wildhearth.bench.bot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.wildhearth.bench.Scenarios;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.model.Ground;
import dev.wildhearth.bench.model.Population;
import dev.wildhearth.bench.model.TargetChooser;
import dev.wildhearth.bench.result.Latencies;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.result.Sample.LoginState;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.Metric.Latency;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.Transport;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One bot that logs in at 10 s, in four phases of 10 s. Its gateway never answers, so the test calls its listener. */
class BotTest {
    private final Scenario scenario = Scenarios.createScenario(
            "regions: {town: {center: [0, 0], size_chunks: [1, 1]}}",
            "groups: {first: {player_count: 1, placement: {region: town}, view_radius_chunks: 0, login: {phase: second, window_s: 0}}}",
            "phases: [{name: first, duration_s: 10}, {name: second, duration_s: 10}, {name: third, duration_s: 10}, {name: fourth, duration_s: 10}]");
    private final Population population = new Population(scenario, WorldLayout.computeForBots(scenario));
    private final List<Sample> samples = new ArrayList<>();
    private final ManualClock loop = new ManualClock();
    private final BotScheduler scheduler = new BotScheduler(loop, new ShardId(0, 1), failure -> {
        throw failure;
    });
    private final RunClock clock = new RunClock(scheduler);
    private final SampleRecorder recorder = new SampleRecorder(scenario, clock, samples::add);
    private final Bot bot = new Bot(
            new ShardContext(
                    population,
                    new TargetChooser(population),
                    scheduler,
                    clock,
                    recorder,
                    new VisibilitySampler(scenario, recorder),
                    new ContainerViews(scenario, population.getLayout()),
                    new ReceivedFrame(),
                    new Ground(WorldSettings.DEFAULTS),
                    DriverFactory.NONE),
            population.getPlayers().getFirst(),
            new SilentGateway(),
            "token",
            new ClientListener() {});

    @BeforeEach
    void scheduleRun() {
        clock.setStartNanos(0);
        bot.schedulePlay();
        scenario.phases().forEach(phase -> clock.scheduleAt(phase.getEndSeconds(), _ -> bot.endPhase()));
    }

    @Test
    void startsViewLoadAtTheAdmission() {
        advanceTo(15);
        bot.onQueuePosition(7);
        advanceTo(31);
        bot.onQueuePosition(0);
        advanceTo(32);
        bot.onConnected(Welcome.getDefaultInstance(), 0);
        advanceTo(33);
        ServerFrame frame = ServerFrame.newBuilder()
                .addConfirmedChunks(ChunkVersion.getDefaultInstance())
                .build();
        bot.onFrameReceived(ReceivedFrame.of(frame));
        advanceTo(40);
        bot.logOut();

        assertThat(listSamples(Sample.Interval.class))
                .containsExactly(
                        new Sample.Interval(Latency.LOGIN_WAIT, 10_000_000, 21_000_000, 0),
                        new Sample.Interval(Latency.CHUNK_LOAD, 31_000_000, 2_000_000, 0),
                        new Sample.Interval(Latency.VIEW_LOAD, 31_000_000, 2_000_000, 0));
        assertThat(listSamples(Sample.PlayerPhase.class))
                .extracting(Sample.PlayerPhase::finalState, Sample.PlayerPhase::wasOnline)
                .containsExactly(
                        tuple(LoginState.NOT_REQUESTED, false),
                        tuple(LoginState.QUEUED, false),
                        tuple(LoginState.UNANSWERED, false),
                        tuple(LoginState.ONLINE, true));
    }

    @Test
    void returnsToItsPathAfterARuleHasTeleportedIt() {
        advanceTo(15);
        Position expectedPosition = bot.getClient().getPosition().orElseThrow();
        bot.getClient().moveTo(Actions.createPosition(1, 1, 1));

        bot.onFrameReceived(
                ReceivedFrame.of(ServerFrame.newBuilder().setIsTeleport(true).build()));

        assertThat(bot.getClient().getPosition()).contains(expectedPosition);
        assertThat(bot.wasJustTeleported()).isTrue();
        advanceTo(18);
        assertThat(bot.wasJustTeleported()).isFalse();
    }

    @Test
    void leavesTheLoginQueueAfterTheLastPhase() {
        advanceTo(39);
        bot.onQueuePosition(7);
        assertThat(bot.isSettled()).isFalse();
        advanceTo(40);
        assertThat(bot.isSettled()).isTrue();
        bot.logOut();

        assertThat(listSamples(Sample.Interval.class))
                .containsExactly(new Sample.Interval(Latency.LOGIN_WAIT, 10_000_000, Latencies.INFINITE_MICROS, 0));
        assertThat(listSamples(Sample.PlayerPhase.class).getLast().finalState()).isEqualTo(LoginState.QUEUED);
    }

    @Test
    void keepsWaitingForALoginWithoutAQueuePosition() {
        advanceTo(40);
        assertThat(bot.isSettled()).isFalse();
        bot.logOut();

        assertThat(samples).contains(new Sample.Interval(Latency.VIEW_LOAD, 10_000_000, Latencies.INFINITE_MICROS, 0));
    }

    @ParameterizedTest
    @CsvSource({"NOT_SENT,0,1,REFUSED", "EXPIRED,0,1,REFUSED", "EXPIRED,5,1,EXPIRED", "NOT_SENT,0,11,TIMED_OUT"})
    void classifiesFailures(
            EditResult.Status status, long sequenceNumber, int seconds, Sample.Outcome expectedOutcome) {
        advanceTo(seconds);

        Sample.Edit sample = recorder.recordEdit(
                new ScheduledEdit(0, 0, Action.Type.BLOCK_EDIT, List.of()),
                new EditResult(status, sequenceNumber, "reason", 0));

        assertThat(sample.outcome()).isEqualTo(expectedOutcome);
    }

    private <T> List<T> listSamples(Class<T> type) {
        return samples.stream().filter(type::isInstance).map(type::cast).toList();
    }

    private void advanceTo(int endSeconds) {
        while (loop.millis < 1000L * endSeconds) {
            loop.millis++;
            scheduler.runDueTasks();
        }
    }

    private static final class SilentGateway implements Transport, Transport.Connection {
        @Override
        public int getGatewayCount() {
            return 1;
        }

        @Override
        public Transport.Connection connect(int gatewayIndex, Transport.Handler handler) {
            return this;
        }

        @Override
        public void send(ClientFrame frame) {}

        @Override
        public void close() {}
    }
}
