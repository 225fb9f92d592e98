package dev.wildhearth.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SocketGroupTest {
    @Test
    void releasesBufferOfConnectingSocketWhenLoopCloses() {
        var connectingSocket = new CompletableFuture<FrameSocket>();
        try (var loop = new NettyEventLoop("test", connectingSocket::completeExceptionally)) {
            var group = new SocketGroup(loop);
            loop.execute(() -> {
                var socket = new FrameSocket(group, _ -> true);
                socket.sendFrame(FrameType.HANDSHAKE, new byte[1], 1);
                connectingSocket.complete(socket);
            });
            connectingSocket.join();
        }

        assertThat(connectingSocket.join().hasUnflushedFrames()).isFalse();
    }
}
