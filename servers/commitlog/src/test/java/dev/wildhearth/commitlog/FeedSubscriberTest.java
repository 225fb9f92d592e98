package dev.wildhearth.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.log.FeedMessage;
import dev.wildhearth.cluster.log.FeedRequest;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedSubscriberTest {
    private final List<FeedMessage> messages = new ArrayList<>();

    private final Connection<FeedMessage> connection = new Connection<>() {
        @Override
        public NodeId getPeer() {
            return NodeId.parse("chunkstore-0");
        }

        @Override
        public void send(FeedMessage message) {
            messages.add(message);
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void close() {}
    };

    @Test
    void sendsNoRecoveryStateToStoreThatIsAheadOfTheLog() {
        var state = new LogStateMachine(LogCluster.WORLD, GuardPolicy.STRICT, new LogStateMachine.Listener() {});
        state.getIncarnations().startIncarnation(0, 7);
        var subscriber = new FeedSubscriber(connection, state, new StorePositionGuard(null, null, state, null));

        subscriber.sendHeartbeatIfIdle();
        assertThat(messages).isEmpty();

        long storePosition = state.getPartitions().getPosition() + 1;
        subscriber.handleRequest(new FeedRequest.ExpectHistory(new QualifiedPosition(storePosition, 5)));
        subscriber.sendHeartbeatIfIdle();
        assertThat(messages)
                .extracting(message -> message.recoveryState().isPresent())
                .containsExactly(false);
    }
}
