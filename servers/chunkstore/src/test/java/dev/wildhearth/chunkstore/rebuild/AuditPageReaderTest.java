package dev.wildhearth.chunkstore.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.peer.PeerProtocol;
import dev.wildhearth.chunkstore.peer.PeerProtocol.Records;
import dev.wildhearth.chunkstore.peer.PeerProtocol.Response;
import dev.wildhearth.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class AuditPageReaderTest {
    private static final NodeId PEER = NodeId.parse("chunkstore-1");
    private static final NodeId OTHER_PEER = NodeId.parse("chunkstore-2");

    private record SentRequest(NodeId peer, long afterPosition, Consumer<Response> responder) {}

    private final List<SentRequest> requests = new ArrayList<>();
    private final List<Response> responses = new ArrayList<>();
    private final AuditPageReader reader = new AuditPageReader(
            (peer, request, callback) -> requests.add(new SentRequest(peer, request.afterPosition(), callback)), 0, 1);

    @Test
    void prefetchesOnePageUntilLastPage() {
        reader.readPage(PEER, 10, responses::add);
        sendResponse(0, createPage(20, false));
        sendResponse(1, createPage(30, false));
        assertThat(requests).extracting(SentRequest::afterPosition).containsExactly(10L, 20L);
        assertThat(responses).containsExactly(createPage(20, false));

        reader.readPage(PEER, 20, responses::add);
        reader.readPage(PEER, 30, responses::add);
        sendResponse(2, createPage(40, true));

        assertThat(requests).extracting(SentRequest::afterPosition).containsExactly(10L, 20L, 30L);
        assertThat(responses).containsExactly(createPage(20, false), createPage(30, false), createPage(40, true));
    }

    @Test
    void discardsPrefetchOfAnotherPeer() {
        assertPrefetchIsDiscarded(OTHER_PEER, 20);
    }

    @Test
    void discardsPrefetchOfAnotherPosition() {
        assertPrefetchIsDiscarded(PEER, 10);
    }

    private void assertPrefetchIsDiscarded(NodeId peer, long afterPosition) {
        reader.readPage(PEER, 10, _ -> {});
        sendResponse(0, createPage(20, false));

        reader.readPage(peer, afterPosition, responses::add);
        sendResponse(1, createPage(30, false));
        sendResponse(2, new PeerProtocol.BrokenTrail(1));

        assertThat(requests).hasSize(3);
        assertThat(requests.getLast().peer()).isEqualTo(peer);
        assertThat(requests.getLast().afterPosition()).isEqualTo(afterPosition);
        assertThat(responses).containsExactly(new PeerProtocol.BrokenTrail(1));
    }

    private void sendResponse(int requestIndex, Response response) {
        requests.get(requestIndex).responder().accept(response);
    }

    private static Records createPage(long endPosition, boolean isLast) {
        return new Records(List.of(), endPosition, isLast);
    }
}
