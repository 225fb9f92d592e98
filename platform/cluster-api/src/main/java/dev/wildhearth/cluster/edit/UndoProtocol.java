package dev.wildhearth.cluster.edit;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.UndoStep;

/** An administrator sends a request to a worker, and waits for its reply before sending another. */
public final class UndoProtocol {
    public static final Protocol<Request, Reply> PROTOCOL =
            Protocol.of("undo", 4, Request.class, Reply.class, Role.ADMIN);

    private UndoProtocol() {}

    /** A message from the administrator. */
    public sealed interface Request {}

    /** May be repeated, and sent to any worker. */
    @Tag(1)
    public record RunStep(UndoStep step) implements Request {}

    /** Is answered with {@link Content}. */
    @Tag(2)
    public record ReadContent() implements Request {}

    /** A message from the worker. */
    public sealed interface Reply {}

    /** The journal's committed entry. It is another run's if that has taken the step's number. */
    @Tag(1)
    public record Committed(JournalEntry entry) implements Reply {}

    /** The step exceeds a limit, and has changed nothing. */
    @Tag(2)
    public record Rejected(String reason) implements Reply {}

    /** The step may or may not be saved. */
    @Tag(3)
    public record Retry(String reason) implements Reply {}

    /** The blocks and items of the worker's rules, whose stack limits a preview needs. */
    @Tag(4)
    public record Content(PlayerReply.Content content) implements Reply {}
}
