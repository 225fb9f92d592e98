package dev.wildhearth.consensus.adoption;

import dev.wildhearth.consensus.Replica;
import dev.wildhearth.consensus.raft.RaftReplica;
import dev.wildhearth.consensus.storage.AnonymousLog;
import dev.wildhearth.consensus.storage.EntryDigest;
import dev.wildhearth.consensus.storage.LogRecord;
import dev.wildhearth.consensus.storage.ReplicaDirectory;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Reachability;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica that joins its group only once its directory is known to belong to this world. That is at once, except for
 * a directory of format version 1, which goes through an {@link Adoption} first. It also answers the adoptions of peers.
 */
public final class IdentifiedReplica implements Replica {
    private final BlockingExecutor summaryEncoder;
    private List<EntryDigest> anonymousDigests;
    /** Is null during the adoption. */
    private @Nullable RaftReplica delegate;

    public IdentifiedReplica(
            NodeContext context, ReplicaDirectory.Origin origin, Supplier<RaftReplica> replicaStarter) {
        summaryEncoder = context.loop().createBlockingExecutor("raft-summary", 1);
        anonymousDigests = origin.anonymousLog().map(AnonymousLog::getDigests).orElse(List.of());
        if (origin.needsAdoption()) {
            context.network().getClusterVersion().deferWrites();
            var adoption = new Adoption(context, origin.anonymousLog().orElseThrow(), isAdopted -> {
                if (!isAdopted) {
                    anonymousDigests = List.of();
                }
                delegate = replicaStarter.get();
            });
            context.loop().execute(adoption::pollPeers);
        } else {
            delegate = replicaStarter.get();
        }
        context.network().listen(LogSummary.createProtocol(context.nodeId().role()), this::acceptConnection);
    }

    @Override
    public void propose(byte[] command) {
        if (delegate != null) {
            delegate.propose(command);
        }
    }

    @Override
    public boolean isOverloaded() {
        return delegate != null && delegate.isOverloaded();
    }

    @Override
    public boolean hasMemoryFor(long byteCount) {
        return delegate != null && delegate.hasMemoryFor(byteCount);
    }

    @Override
    public void confirmLeadership(Runnable onConfirmed) {
        if (delegate != null) {
            delegate.confirmLeadership(onConfirmed);
        }
    }

    @Override
    public int getTerm() {
        return delegate == null ? 0 : delegate.getTerm();
    }

    @Override
    public Optional<NodeId> getLeaderHint() {
        return delegate == null ? Optional.empty() : delegate.getLeaderHint();
    }

    @Override
    public List<NodeId> getMembers() {
        return delegate == null ? List.of() : delegate.getMembers();
    }

    @Override
    public State getState() {
        return delegate == null ? State.RECOVERING : delegate.getState();
    }

    @Override
    public Reachability getReachability() {
        return delegate == null ? Reachability.NONE : delegate.getReachability();
    }

    @Override
    public List<String> getProblems() {
        return delegate == null ? List.of() : delegate.getProblems();
    }

    @Override
    public Duration getOldestWriteAge() {
        return delegate == null ? Duration.ZERO : delegate.getOldestWriteAge();
    }

    @Override
    public boolean isLeader() {
        return delegate != null && delegate.isLeader();
    }

    @Override
    public void stop(Runnable onStopped) {
        if (delegate == null) {
            onStopped.run();
        } else {
            delegate.stop(onStopped);
        }
    }

    private ConnectionHandler<LogSummary.Request> acceptConnection(Connection<LogSummary> connection) {
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(LogSummary.Request request) {
                sendSummary(connection);
            }

            @Override
            public void onClose() {}
        };
    }

    private void sendSummary(Connection<LogSummary> connection) {
        boolean isIdentified = delegate != null;
        List<EntryDigest> storedDigests = anonymousDigests;
        List<LogRecord.Entry> entries = delegate == null ? List.of() : delegate.listEntries();
        summaryEncoder.submit(
                () -> Stream.concat(storedDigests.stream(), entries.stream().map(EntryDigest::of))
                        .distinct()
                        .toList(),
                digests -> connection.send(new LogSummary(isIdentified, digests)));
    }
}
