package dev.wildhearth.consensus.adoption;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.consensus.storage.AnonymousLog;
import dev.wildhearth.consensus.storage.ReplicaDirectory;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the listed replicas for their summaries until {@link AdoptionRule} decides. Until then no file changes. */
final class Adoption {
    private static final Logger LOGGER = LoggerFactory.getLogger(Adoption.class);
    private static final Duration POLL_PERIOD = Duration.ofMillis(200);
    private static final int POLLS_PER_WARNING = 50;

    private final NodeContext context;
    private final AdoptionRule rule;
    private final Consumer<Boolean> startReplica;
    /** The connections whose summary has not arrived yet. */
    private final Map<NodeId, Connection<LogSummary.Request>> connections = new TreeMap<>();

    private int pollCount;

    /** {@code startReplica} receives true if the log was adopted, and false if it was set aside. */
    Adoption(NodeContext context, AnonymousLog log, Consumer<Boolean> startReplica) {
        this.context = context;
        this.startReplica = startReplica;
        rule = new AdoptionRule(log, listReplicas().size());
    }

    void pollPeers() {
        AdoptionRule.Decision decision = rule.makeDecision();
        if (decision != AdoptionRule.Decision.UNDECIDED) {
            connections.values().forEach(Connection::close);
        }
        switch (decision) {
            case UNDECIDED -> requestSummaries();
            case ADOPT -> {
                LOGGER.info("Adopting the world's identity: peers={}", rule.describePeers());
                startReplica.accept(true);
            }
            case SET_ASIDE ->
                context.loop()
                        .createBlockingExecutor("raft-adoption", 1)
                        .submit(() -> ReplicaDirectory.setAsideUnverifiedFiles(context.disk()), prefix -> {
                            LOGGER.warn(
                                    "The log is too old to show its world. Renamed it to {}*, and copying the state from the leader: peers={}",
                                    prefix,
                                    rule.describePeers());
                            startReplica.accept(false);
                        });
            case REFUSE ->
                throw new IllegalStateException(
                        "the data directory belongs to another world, since its log does not match the group's: node=%s peers=%s"
                                .formatted(context.nodeId(), rule.describePeers()));
        }
    }

    private void requestSummaries() {
        if (++pollCount % POLLS_PER_WARNING == 0) {
            LOGGER.warn(
                    "The data directory names no world, and waits for a majority of replicas with the same log; see \"Disks and data\" in the runbook: peers={}",
                    rule.describePeers());
        }
        listReplicas().stream()
                .filter(peer -> !peer.equals(context.nodeId()))
                .forEach(peer -> connections.computeIfAbsent(peer, this::requestSummary));
        context.loop().schedule(POLL_PERIOD, this::pollPeers);
    }

    private Connection<LogSummary.Request> requestSummary(NodeId peer) {
        Connection<LogSummary.Request> connection = context.network()
                .connect(peer, LogSummary.createProtocol(peer.role()), new ConnectionHandler<>() {
                    @Override
                    public void onMessage(LogSummary summary) {
                        rule.recordSummary(peer, summary);
                        requireNonNull(connections.remove(peer)).close();
                    }

                    @Override
                    public void onClose() {
                        connections.remove(peer);
                    }
                });
        connection.send(new LogSummary.Request());
        return connection;
    }

    private List<NodeId> listReplicas() {
        return context.topology().getNodes(context.nodeId().role());
    }
}
