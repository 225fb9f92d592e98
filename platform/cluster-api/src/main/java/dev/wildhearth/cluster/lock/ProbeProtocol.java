package dev.wildhearth.cluster.lock;

import dev.wildhearth.runtime.Idempotent;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.List;

/** Shows that a worker can reach a majority of lock replicas. Every member answers, unless it is recovering. */
public final class ProbeProtocol {
    public static final Protocol<Probe, Answer> PROTOCOL =
            Protocol.of("lock-probe", 2, Probe.class, Answer.class, Role.WORKER);

    private ProbeProtocol() {}

    /** Asks for an answer with the same {@code number}. */
    public record Probe(long number) implements Idempotent {}

    /** {@code members} is the latest committed configuration that the replica knows. */
    public record Answer(long number, List<NodeId> members) implements Idempotent {}
}
