package dev.wildhearth.cluster.edit;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.UndoStep;

/** An administrator sends an {@link UndoStep} to a worker, and waits for its reply before sending another. */
public final class UndoProtocol {
    public static final Protocol<UndoStep, Reply> PROTOCOL =
            Protocol.of("undo", 1, UndoStep.class, Reply.class, Role.ADMIN);

    private UndoProtocol() {}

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
}
