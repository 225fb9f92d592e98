package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.edit.MessageProtocol;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.GameMessage;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TransientMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class MessageDeliveryTest {
    @Test
    void dropsMessageThatWasCommittedBeforeLogin() {
        var fixture = new GatewayFixture();
        TestClient client = fixture.createClient("1");
        client.hello.addFeatures(Feature.MESSAGES);
        client.logIn(0).closeConnection();
        MessageProtocol.Publication delayed = createPublication("before", fixture.log.getPosition());
        client.logIn(1);

        fixture.simulation
                .addNode(new NodeId(Role.WORKER, 3))
                .start()
                .network()
                .connect(new NodeId(Role.GATEWAY, 1), MessageProtocol.PROTOCOL, new ConnectionHandler<>() {
                    @Override
                    public void onMessage(MessageProtocol.Accepted message) {}

                    @Override
                    public void onClose() {}
                })
                .send(new MessageProtocol.Publications(
                        List.of(delayed, createPublication("after", fixture.log.getPosition() + 1))));
        fixture.runMillis(500);

        assertThat(client.received.getGameMessagesList())
                .map(GameMessage::getTopic)
                .containsExactly("after");
    }

    private static MessageProtocol.Publication createPublication(String topic, long commitPosition) {
        return new MessageProtocol.Publication(
                ResourceId.ofPlayer(2),
                commitPosition,
                List.of(new TransientMessage(new Audience.Player(1), topic, new byte[0])));
    }
}
