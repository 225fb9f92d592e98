package dev.wildhearth.consensus;

import dev.wildhearth.consensus.adoption.IdentifiedReplica;
import dev.wildhearth.consensus.raft.RaftReplica;
import dev.wildhearth.consensus.storage.GroupIdentity;
import dev.wildhearth.consensus.storage.ReplicaDirectory;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Starts Raft replicas, which keep their state in the files named {@code raft-*} on the node's disk. */
public final class RaftReplicaFactory implements Replica.Factory {
    private final NodeContext context;
    private final GroupIdentity identity;
    private final ConsensusSettings settings;

    public RaftReplicaFactory(NodeContext context, long worldInstanceId, ConsensusSettings settings) {
        this.context = context;
        identity = new GroupIdentity(worldInstanceId, context.nodeId().role());
        this.settings = settings;
    }

    /**
     * Formats the {@code disk} of one of a new group's {@code members}. Call it once per member when the cluster is
     * created, and never for a disk that was lost: a replica that starts with an empty disk copies the leader's state.
     *
     * @throws IOException if {@code disk} already holds a replica, or cannot be written
     */
    public static void bootstrapGroup(Disk disk, long worldInstanceId, List<NodeId> members) throws IOException {
        ReplicaDirectory.bootstrapGroup(disk, worldInstanceId, members);
    }

    /**
     * Makes the next start of the stopped replica on {@code disk} count as a full voter without rejoining, so that a
     * bare majority can resume after all of it restarted. <b>If this disk is empty or older than what the replica once
     * acknowledged, committed commands may be lost.</b> A directory that names no world is adopted without a comparison.
     *
     * @throws IOException if {@code disk} belongs to another world or group, or cannot be written
     */
    public static void overrideRejoin(Disk disk, long worldInstanceId, Role group) throws IOException {
        var _ = ReplicaDirectory.inspectFiles(disk, new GroupIdentity(worldInstanceId, group));
        ReplicaDirectory.overrideRejoin(disk);
    }

    @Override
    public Replica startReplica(StateMachine stateMachine, Replica.LeadershipListener listener) {
        try {
            return new IdentifiedReplica(
                    context,
                    ReplicaDirectory.inspectFiles(context.disk(), identity),
                    () -> openReplica(stateMachine, listener));
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    private RaftReplica openReplica(StateMachine stateMachine, Replica.LeadershipListener listener) {
        try {
            context.network().getClusterVersion().resumeWrites();
            return RaftReplica.start(context, identity, settings, stateMachine, listener);
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    private UncheckedIOException createFailure(IOException cause) {
        return new UncheckedIOException(
                "cannot use the replica's files: node=%s error=%s".formatted(context.nodeId(), cause.getMessage()),
                cause);
    }
}
