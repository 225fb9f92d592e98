package dev.wildhearth.consensus.decision;

import dev.wildhearth.consensus.Replica;
import dev.wildhearth.consensus.decision.HashedStateMachine.Sample;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares a replica's decision hash with those of the other voters, and terminates the node if it differs from a
 * majority. If two replicas differ and no majority decides between them, both terminate, since either may be wrong.
 */
public final class DecisionMonitor {
    private static final Duration PERIOD = Duration.ofMillis(250);

    /** How many periods a difference may remain undecided. Counting periods discounts a pause of this process. */
    private static final int MAX_UNDECIDED_PERIODS = 40;

    /** What one connection from a peer has shown. A peer that restarts begins with a new one. */
    private final class PeerState implements ConnectionHandler<Sample> {
        private final NodeId peer;

        /** The oldest sample that is not compared yet, because the peer is ahead. */
        private @Nullable Sample pendingSample;

        private long matchingCount;
        private long differingCount = Long.MAX_VALUE;

        PeerState(NodeId peer) {
            this.peer = peer;
            peers.put(peer, this);
        }

        @Override
        public void onMessage(Sample sample) {
            compareSample();
            if (pendingSample == null) {
                pendingSample = sample;
                compareSample();
            }
        }

        @Override
        public void onClose() {
            peers.remove(peer, this);
        }

        void compareSample() {
            Sample sample = pendingSample;
            if (sample == null
                    || sample.commandCount() > state.getLatestSample().commandCount()) {
                return;
            }
            pendingSample = null;
            state.findHash(sample.commandCount()).ifPresent(hash -> {
                if (hash == sample.hash()) {
                    matchingCount = sample.commandCount();
                } else {
                    differingCount = Math.min(differingCount, sample.commandCount());
                    undecidedCount = Math.min(undecidedCount, differingCount);
                }
            });
        }
    }

    private final NodeContext context;
    private final HashedStateMachine state;
    private final Replica replica;
    private final Protocol<Sample, Sample> protocol;
    private final Map<NodeId, Connection<Sample>> connections = new TreeMap<>();
    private final Map<NodeId, PeerState> peers = new TreeMap<>();

    /** The lowest command count at which a peer differed and no majority has confirmed this replica yet. */
    private long undecidedCount = Long.MAX_VALUE;

    private int undecidedPeriodCount;

    private DecisionMonitor(NodeContext context, HashedStateMachine state, Replica replica) {
        this.context = context;
        this.state = state;
        this.replica = replica;
        protocol = createProtocol(context.nodeId().role());
    }

    private static Protocol<Sample, Sample> createProtocol(Role group) {
        return Protocol.of("decisions", 1, Sample.class, Sample.class, group);
    }

    /** Starts a replica of {@code stateMachine} whose decisions are compared with those of its peers. */
    public static Replica startReplica(
            NodeContext context,
            Replica.Factory factory,
            DecidingStateMachine stateMachine,
            Replica.LeadershipListener listener) {
        var state = new HashedStateMachine(stateMachine);
        var monitor = new DecisionMonitor(context, state, factory.startReplica(state, listener));
        context.network().listen(monitor.protocol, connection -> monitor.new PeerState(connection.getPeer()));
        context.loop().scheduleRepeating(PERIOD, monitor::runPeriod);
        return monitor.replica;
    }

    private void runPeriod() {
        List<NodeId> voters = replica.getMembers();
        if (state.isStarted()) {
            sendSample(voters);
            peers.values().forEach(PeerState::compareSample);
            checkAgreement(voters);
        } else if (replica.isLeader()) {
            replica.propose(HashedStateMachine.START_COMMAND);
        }
    }

    private void sendSample(List<NodeId> voters) {
        for (NodeId voter : voters) {
            if (!voter.equals(context.nodeId())) {
                connections.computeIfAbsent(voter, this::openConnection).send(state.getLatestSample());
            }
        }
    }

    private void checkAgreement(List<NodeId> voters) {
        if (undecidedCount == Long.MAX_VALUE) {
            return;
        }
        List<NodeId> differingPeers = selectPeers(voters, peer -> peer.differingCount != Long.MAX_VALUE);
        int matchingCount = selectPeers(voters, peer -> peer.matchingCount >= undecidedCount)
                        .size()
                + (voters.contains(context.nodeId()) ? 1 : 0);
        if (2 * matchingCount > voters.size()) {
            undecidedCount = Long.MAX_VALUE;
            undecidedPeriodCount = 0;
        } else if (2 * differingPeers.size() > voters.size()) {
            throw new IllegalStateException(
                    ("this replica's decisions differ from the majority's; empty its data directory and restart it: "
                                    + "node=%s commandCount=%d differingPeers=%s")
                            .formatted(context.nodeId(), undecidedCount, differingPeers));
        } else if (++undecidedPeriodCount > MAX_UNDECIDED_PERIODS) {
            throw new IllegalStateException(
                    ("this replica's decisions differ from a peer's, and no majority decides; start all replicas: "
                                    + "node=%s commandCount=%d voters=%s")
                            .formatted(context.nodeId(), undecidedCount, voters));
        }
    }

    private List<NodeId> selectPeers(List<NodeId> voters, Predicate<PeerState> condition) {
        return peers.values().stream()
                .filter(state -> voters.contains(state.peer) && condition.test(state))
                .map(state -> state.peer)
                .toList();
    }

    private Connection<Sample> openConnection(NodeId peer) {
        return context.network().connect(peer, protocol, new ConnectionHandler<>() {
            @Override
            public void onMessage(Sample sample) {}

            @Override
            public void onClose() {
                connections.remove(peer);
            }
        });
    }
}
