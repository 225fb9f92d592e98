package dev.wildhearth.runtime.fault;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.transport.NettyNetwork;
import dev.wildhearth.runtime.transport.TrafficGate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;

/**
 * Holds the data and the close of connections with blocked peers, and releases them when the partition heals, as TCP
 * retransmission would. A new connection carries nothing until both of its directions are unblocked. The keepalive
 * timeout bounds what is held. It also delays what a node sends, in order, if it is slow or the peer is in another zone.
 */
public final class NetworkPartition implements NettyNetwork.Interceptor {
    private final EventLoop loop;
    private final Function<NodeId, Duration> linkDelays;
    private final Set<HoldingGate> gates = new LinkedHashSet<>();
    private Set<NodeId> blockedInboundPeers = Set.of();
    private Set<NodeId> blockedOutboundPeers = Set.of();
    private Duration sendDelay = Duration.ZERO;

    /** {@code linkDelays} returns the permanent delay of what this node sends to a peer. */
    public NetworkPartition(EventLoop loop, Function<NodeId, Duration> linkDelays) {
        this.linkDelays = linkDelays;
        this.loop = loop;
    }

    @Override
    public TrafficGate createGate(NodeId peer) {
        var gate = new HoldingGate(peer);
        gates.add(gate);
        gate.releaseEvents();
        return gate;
    }

    void blockTraffic(List<NodeId> inboundPeers, List<NodeId> outboundPeers) {
        blockedInboundPeers = Set.copyOf(inboundPeers);
        blockedOutboundPeers = Set.copyOf(outboundPeers);
        List.copyOf(gates).forEach(HoldingGate::releaseEvents);
    }

    void setSendDelay(Duration delay) {
        sendDelay = delay;
    }

    private final class HoldingGate implements TrafficGate {
        private final NodeId peer;
        private final Duration linkDelay;
        private final Queue<Runnable> inboundEvents = new ArrayDeque<>();
        private final Queue<Runnable> outboundEvents = new ArrayDeque<>();
        private final Queue<Runnable> delayedEvents = new ArrayDeque<>();
        private boolean isEstablished;

        HoldingGate(NodeId peer) {
            this.peer = peer;
            linkDelay = linkDelays.apply(peer);
        }

        @Override
        public boolean isOpen() {
            return isUnblocked() && !delaysSends() && inboundEvents.isEmpty() && outboundEvents.isEmpty();
        }

        @Override
        public void submitInbound(Runnable event) {
            inboundEvents.add(event);
            runEvents(inboundEvents, blockedInboundPeers);
        }

        /** Each timer releases the oldest delayed event, so a change of the delay reorders nothing. */
        @Override
        public void submitOutbound(Runnable event) {
            if (delaysSends()) {
                delayedEvents.add(event);
                loop.schedule(
                        sendDelay.plus(linkDelay),
                        () -> Optional.ofNullable(delayedEvents.poll()).ifPresent(this::enqueueOutbound));
            } else {
                enqueueOutbound(event);
            }
        }

        @Override
        public void close() {
            gates.remove(this);
            inboundEvents.clear();
            outboundEvents.clear();
            delayedEvents.clear();
        }

        /** Runs the events of each unblocked direction. */
        void releaseEvents() {
            isEstablished |= isUnblocked();
            runEvents(outboundEvents, blockedOutboundPeers);
            runEvents(inboundEvents, blockedInboundPeers);
        }

        private boolean isUnblocked() {
            return !blockedInboundPeers.contains(peer) && !blockedOutboundPeers.contains(peer);
        }

        private boolean delaysSends() {
            return !delayedEvents.isEmpty()
                    || !linkDelay.isZero()
                    || (!sendDelay.isZero() && peer.role() != Role.ADMIN);
        }

        private void enqueueOutbound(Runnable event) {
            outboundEvents.add(event);
            runEvents(outboundEvents, blockedOutboundPeers);
        }

        private void runEvents(Queue<Runnable> events, Set<NodeId> blockedPeers) {
            while (!events.isEmpty() && isEstablished && !blockedPeers.contains(peer)) {
                events.remove().run();
            }
        }
    }
}
