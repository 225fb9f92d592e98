package dev.wildhearth.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Players resume at once, and no view load completes. */
class ResumedViewTest implements LoginQueue.Listener {
    private static final int PLAYER_COUNT = 200;

    private long queueDelayNanos = Duration.ofMillis(300).toNanos();
    private int admittedViewCount;

    @Test
    void loadsFewViewsWhileEditsQueueAndMoreAfterwards() {
        var simulation = new Simulation(1);
        NodeContext context = simulation.addNode(new NodeId(Role.GATEWAY, 0)).start();
        var queue = new LoginQueue(
                context,
                new AdmissionLimit(
                        Duration.ofMillis(14),
                        () -> queueDelayNanos,
                        () -> PLAYER_COUNT,
                        () -> false,
                        context.metrics()));
        simulation.runFor(Duration.ofMillis(200));
        for (long playerId = 1; playerId <= PLAYER_COUNT; playerId++) {
            LoginQueue.Ticket ticket = queue.createTicket(playerId, new LoginClient(playerId, true), true, this);
            ticket.enqueue();
            ticket.completeLogin();
        }

        simulation.runFor(Duration.ofSeconds(11));
        assertThat(admittedViewCount).as("eight views per step timeout").isEqualTo(48);

        queueDelayNanos = 0;
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(admittedViewCount).isEqualTo(PLAYER_COUNT);
    }

    @Override
    public void onViewAdmitted() {
        admittedViewCount++;
    }

    @Override
    public void onAdmitted() {}

    @Override
    public void onPosition(int position) {}

    @Override
    public void onEvicted(String reason) {}

    @Override
    public void onSuperseded() {}
}
