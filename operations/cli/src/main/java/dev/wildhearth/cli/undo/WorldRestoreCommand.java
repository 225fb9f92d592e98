package dev.wildhearth.cli.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cli.inspect.Arguments;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reverts everyone's later edits of an area or a player. */
@Command(name = "restore", description = "Restores an area or a player of the running world to an earlier moment.")
public final class WorldRestoreCommand implements Callable<Integer> {
    static final class Target {
        @Option(
                names = "--area",
                paramLabel = "X,Z,WIDTH,DEPTH",
                converter = Arguments.Rectangle.class,
                description = "Restores this rectangle of chunks.")
        @Nullable
        ChunkRectangle area;

        @Option(
                names = "--player",
                paramLabel = "ID",
                converter = Arguments.PlayerId.class,
                description = "Restores this player's inventory and custom data.")
        @Nullable
        ResourceId playerId;
    }

    static final class Moment {
        @Option(
                names = "--to",
                paramLabel = "TIME",
                converter = Arguments.Time.class,
                description = "Keeps the edits before a time such as 2027-01-31T18:00:00Z, or an age such as 2h.")
        @Nullable
        Instant time;

        @Option(
                names = "--to-position",
                paramLabel = "POSITION",
                description = "Keeps the edits up to and including this log position.")
        @Nullable
        Long position;
    }

    @ArgGroup(multiplicity = "1")
    private Target target = new Target();

    @ArgGroup(multiplicity = "1")
    private Moment moment = new Moment();

    @Mixin
    private final UndoOptions options = new UndoOptions();

    @Override
    public Integer call() throws IOException {
        return options.runUndo(this::createSelection);
    }

    private UndoSelection createSelection() {
        UndoSelection selection = target.area != null
                ? UndoSelection.ofArea(target.area)
                : UndoSelection.ofResource(requireNonNull(target.playerId));
        return moment.time != null
                ? selection.withTimeRange(moment.time.toEpochMilli(), Long.MAX_VALUE)
                : selection.withAfterPosition(requireNonNull(moment.position));
    }
}
