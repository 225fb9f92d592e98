package dev.wildhearth.consensus;

import dev.wildhearth.consensus.raft.RaftReplica;
import dev.wildhearth.consensus.storage.ReplicaDirectory;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Starts Raft replicas, which keep their state in the files named {@code raft-*} on the node's disk. */
public final class RaftReplicaFactory implements Replica.Factory {
    private final NodeContext context;
    private final ConsensusSettings settings;

    public RaftReplicaFactory(NodeContext context, ConsensusSettings settings) {
        this.context = context;
        this.settings = settings;
    }

    /**
     * Formats the {@code disk} of one of a new group's {@code members}. Call it once per member when the cluster is
     * created, and never for a disk that was lost: a replica that starts with an empty disk copies the leader's state.
     *
     * @throws IOException if {@code disk} already holds a replica, or cannot be written
     */
    public static void bootstrapGroup(Disk disk, List<NodeId> members) throws IOException {
        ReplicaDirectory.bootstrapGroup(disk, members);
    }

    /**
     * Makes the next start of the stopped replica on {@code disk} count as a full voter without rejoining, so that a
     * bare majority can resume after all of it restarted. <b>If this disk is empty or older than what the replica once
     * acknowledged, committed commands may be lost.</b>
     */
    public static void overrideRejoin(Disk disk) throws IOException {
        ReplicaDirectory.overrideRejoin(disk);
    }

    @Override
    public Replica startReplica(StateMachine stateMachine, Replica.LeadershipListener listener) {
        try {
            return RaftReplica.start(context, settings, stateMachine, listener);
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot read the replica's files: node=%s error=%s"
                            .formatted(context.nodeId(), exception.getMessage()),
                    exception);
        }
    }
}
