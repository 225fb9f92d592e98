package dev.wildhearth.cluster.edit;

import dev.wildhearth.codec.Since;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.imports.ChunkImport;
import java.util.List;

/** An administrator sends chunks to a worker, and waits for its reply before sending more on that connection. */
public final class ImportProtocol {
    public static final Protocol<Request, Reply> PROTOCOL =
            Protocol.of("import", 1, Request.class, Reply.class, Role.ADMIN);

    private ImportProtocol() {}

    /** Each chunk is an edit of its own. The request may be repeated, and sent to any worker. */
    @Since(ChunkImport.CLUSTER_VERSION)
    public record Request(long runId, List<ChunkImport> chunks) {}

    /** A message from the worker. */
    @Since(ChunkImport.CLUSTER_VERSION)
    public sealed interface Reply {}

    /** Every chunk has a committed receipt, from this request or an earlier one. */
    @Tag(1)
    public record Committed(List<ChunkImport.Receipt> receipts) implements Reply {}

    /** A chunk exceeds a limit, and is unchanged. The others may or may not be saved. */
    @Tag(2)
    public record Rejected(String reason) implements Reply {}

    /** Each chunk may or may not be saved. */
    @Tag(3)
    public record Retry(String reason) implements Reply {}
}
