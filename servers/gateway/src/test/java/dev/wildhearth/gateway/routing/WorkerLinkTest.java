package dev.wildhearth.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Preconditions;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerLinkTest {
    private static final NodeId WORKER = new NodeId(Role.WORKER, 0);

    private int receivedCount;
    private int closeCount;

    @Test
    void deliversBurstBeyondSendQueueLimitOnOneConnection() {
        var simulation = new Simulation(1);
        simulation.addNode(WORKER).start().network().listen(EditProtocol.PROTOCOL, _ -> new ConnectionHandler<>() {
            @Override
            public void onMessage(EditProtocol.Requests message) {
                receivedCount += message.requests().size();
            }

            @Override
            public void onClose() {
                closeCount++;
            }
        });
        WorkerLink link = createLink(simulation);
        PlayerRequest.Edit edit = createEdit();
        int editCount = 150 * 128;
        Collections.nCopies(editCount, edit).forEach(link::send);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(closeCount).isZero();
        assertThat(receivedCount).isEqualTo(editCount);
    }

    @Test
    void partlyReceivedReplyCountsAsProgress() {
        var simulation = new Simulation(1);
        var replies = new EditProtocol.Replies(Collections.nCopies(10_000, new PlayerReply.Retry(1)));
        simulation.addNode(WORKER).start().network().listen(EditProtocol.PROTOCOL, connection -> {
            connection.send(replies);
            return new ConnectionHandler<>() {
                @Override
                public void onMessage(EditProtocol.Requests message) {}

                @Override
                public void onClose() {}
            };
        });
        simulation.getNetwork().getUplink(WORKER).setBandwidth(5000);
        WorkerLink link = createLink(simulation);

        link.send(createEdit());
        for (int checkCount = 0; checkCount < 12; checkCount++) {
            simulation.runFor(Duration.ofMillis(250));
            link.checkProgress();
        }

        assertThat(link.stalledCheckCount).isZero();
        assertThat(link.isReachable()).isTrue();
    }

    private static WorkerLink createLink(Simulation simulation) {
        NodeContext context = simulation.addNode(new NodeId(Role.GATEWAY, 0)).start();
        var router = new RequestRouter(
                context, new PlacementClient(context), RoutingMode.PLACEMENT, Duration.ofMillis(1), () -> {});
        return new WorkerLink(router, WORKER);
    }

    private static PlayerRequest.Edit createEdit() {
        return new PlayerRequest.Edit(
                1,
                new Actor(1, new BlockPosition(0, 220, 0), List.of()),
                1,
                1,
                1,
                1,
                new byte[8192],
                new Preconditions(List.of(), 0),
                ResourceId.ofChunk(0, 0),
                false,
                false,
                false,
                PlayerRequest.Pace.ORDINARY,
                0);
    }
}
