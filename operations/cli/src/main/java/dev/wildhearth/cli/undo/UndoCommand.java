package dev.wildhearth.cli.undo;

import dev.wildhearth.cli.inspect.Arguments;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.undo.UndoSelection;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reverts the edits of players or rules in a running world. */
@Command(name = "undo", description = "Reverts what players, their machines or a rule did, by area and time.")
public final class UndoCommand implements Callable<Integer> {
    @Option(
            names = "--player",
            paramLabel = "ID",
            description = "Selects the edits of this player and their machines. Repeatable.")
    private List<Long> playerIds = new ArrayList<>();

    @Option(
            names = "--rule",
            paramLabel = "ID",
            description = "Selects the edits of this action or machine rule. Repeatable.")
    private List<Integer> ruleIds = new ArrayList<>();

    @Option(
            names = "--area",
            paramLabel = "X,Z,WIDTH,DEPTH",
            converter = Arguments.Rectangle.class,
            description = "Selects edits that changed this rectangle of chunks.")
    private @Nullable ChunkRectangle area;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = Arguments.Time.class,
            description = "The inclusive start: a time such as 2027-01-31T18:00:00Z, or an age such as 2h.")
    private @Nullable Instant startTime;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            converter = Arguments.Time.class,
            description = "The exclusive end.")
    private @Nullable Instant endTime;

    @Option(
            names = "--since-position",
            paramLabel = "POSITION",
            description = "Instead of --since: selects edits after this log position.")
    private @Nullable Long afterPosition;

    @Option(
            names = "--until-position",
            paramLabel = "POSITION",
            description = "Selects edits up to and including this log position.")
    private @Nullable Long lastPosition;

    @Option(
            names = "--abort",
            description = "Ends the pauses of an interrupted undo or restore, and reverts nothing more.")
    private boolean abortsOperation;

    @Option(
            names = "--no-follow",
            description = "Only reports items that others have moved since, instead of taking them back.")
    private boolean leavesMovedItems;

    @Option(
            names = "--take-from-buyers",
            description = "Also takes items from players who paid for them, and does not repay those.")
    private boolean takesFromBuyers;

    @Mixin
    private final UndoOptions options = new UndoOptions();

    @Override
    public Integer call() throws IOException {
        return abortsOperation ? options.abortOperation() : options.runUndo(this::createSelection);
    }

    private UndoSelection createSelection() {
        if (startTime == null && afterPosition == null) {
            throw new IllegalArgumentException("an undo needs --since or --since-position");
        }
        UndoSelection selection = UndoSelection.ofAuthors(playerIds, ruleIds)
                .withArea(area)
                .withFollowsItems(!leavesMovedItems)
                .withTakesFromBuyers(takesFromBuyers)
                .withAfterPosition(afterPosition == null ? 0 : afterPosition)
                .withTimeRange(
                        startTime == null ? Long.MIN_VALUE : startTime.toEpochMilli(),
                        endTime == null ? Long.MAX_VALUE : endTime.toEpochMilli());
        return lastPosition == null ? selection : selection.withLastPosition(lastPosition);
    }
}
