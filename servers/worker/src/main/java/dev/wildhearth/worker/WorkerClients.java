package dev.wildhearth.worker;

import dev.wildhearth.cluster.lock.LockSession;
import dev.wildhearth.cluster.log.CommitStream;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.cluster.store.ResourceReader;
import java.util.function.Function;

/** A worker's clients of the other worker. */
public record WorkerClients(
        Function<LockSession.Listener, LockSession> lockSessionFactory,
        Function<CommitStream.Listener, CommitStream> commitStreamFactory,
        ResourceReader resourceReader,
        MachineIndex machineIndex,
        PlacementView placement) {}
