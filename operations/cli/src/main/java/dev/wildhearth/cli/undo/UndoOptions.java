package dev.wildhearth.cli.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cli.ThrottledPrinter;
import dev.wildhearth.cli.inspect.FormatOption;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.undo.UnconfirmedPlayersException;
import dev.wildhearth.undo.Undo;
import dev.wildhearth.undo.UndoClients;
import dev.wildhearth.undo.UndoConfirmation;
import dev.wildhearth.undo.UndoProgress;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.undo.ChangeCounts;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options, progress and report that {@code undo} and {@code world restore} share. */
final class UndoOptions {
    record AbortReport(long resumedResourceCount) {}

    private static final int MAX_PRINTED_LINES = 50;

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(
            names = "--apply",
            description = "Changes the world, which cannot be reverted. Without it, prints a preview.")
    private boolean appliesChanges;

    @Option(
            names = "--keep-data",
            paramLabel = "PREFIX",
            description = "Neither compares nor restores custom data with this key prefix. Repeatable.")
    private List<String> keptDataPrefixes = new ArrayList<>();

    @Mixin
    private final FormatOption format = new FormatOption();

    @CommandLine.Spec(CommandLine.Spec.Target.MIXEE)
    private CommandLine.Model.@Nullable CommandSpec command;

    int runUndo(Supplier<UndoSelection> selectionFactory) throws IOException {
        UndoSelection selection;
        try {
            selection = selectionFactory.get().withKeptDataPrefixes(keptDataPrefixes);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.ParameterException(requireNonNull(command).commandLine(), e.getMessage(), e);
        }
        var printer = new ThrottledPrinter(directoryOption.getErrorOutput());
        if (selection.query().startMillis() > 0) {
            // An age names a later time when the command is repeated.
            printer.printNow("Selecting edits since "
                    + Instant.ofEpochMilli(selection.query().startMillis()));
        }
        Consumer<UndoProgress> onProgress = progress -> printer.printIfDue(describeProgress(progress));
        try (Cluster cluster = directoryOption.openCluster()) {
            Undo undo = createUndo(cluster);
            var previewFile = PreviewFile.ofSelection(cluster.getDirectory().root(), selection);
            if (appliesChanges) {
                return applyUndo(undo, selection, previewFile, printer, onProgress);
            }
            printPreview(undo.previewEdits(selection, onProgress), previewFile);
            if (!format.printsJson) {
                directoryOption
                        .getOutput()
                        .println("This is a preview, and nothing has changed. Add --apply to make these changes.");
            }
            return CommandLine.ExitCode.OK;
        }
    }

    private int applyUndo(
            Undo undo,
            UndoSelection selection,
            PreviewFile previewFile,
            ThrottledPrinter printer,
            Consumer<UndoProgress> onProgress)
            throws IOException {
        Optional<UndoConfirmation> storedConfirmation = previewFile.readConfirmation();
        UndoConfirmation confirmation = storedConfirmation.orElse(UndoConfirmation.WITHOUT_PREVIEW);
        if (storedConfirmation.isPresent() || selection.followsItems()) {
            UndoReport preview = undo.previewEdits(selection, onProgress);
            if (!confirmation.allowsReport(preview)) {
                return requestConfirmation(
                        "Not applied: the undo would take items from players that no preview has shown.",
                        preview,
                        previewFile,
                        printer);
            }
        }
        try {
            printResult(undo.revertConfirmedEdits(selection, confirmation, onProgress));
        } catch (UnconfirmedPlayersException e) {
            return requestConfirmation(
                    "Applied in part: %s. Its saved steps and its pause stay.".formatted(e.getMessage()),
                    undo.previewEdits(selection, onProgress),
                    previewFile,
                    printer);
        }
        previewFile.deleteFile();
        return CommandLine.ExitCode.OK;
    }

    private int requestConfirmation(
            String reason, UndoReport preview, PreviewFile previewFile, ThrottledPrinter printer) throws IOException {
        printPreview(preview, previewFile);
        printer.printNow(reason + " Check the new preview, and repeat the command to confirm it: player_ids="
                + preview.debitedPlayerIds());
        return CommandLine.ExitCode.SOFTWARE;
    }

    private void printPreview(UndoReport preview, PreviewFile previewFile) throws IOException {
        previewFile.writePreview(preview);
        printResult(preview);
    }

    private void printResult(UndoReport report) throws IOException {
        if (format.printsJson) {
            directoryOption.getOutput().println(format.formatReport(report));
        } else {
            printReport(report, directoryOption.getOutput());
        }
    }

    int abortOperation() throws IOException {
        CommandLine commandLine = requireNonNull(command).commandLine();
        for (CommandLine.Model.OptionSpec option : commandLine.getParseResult().matchedOptions()) {
            if (!List.of("--abort", "--dir", "--json").contains(option.longestName())) {
                throw new CommandLine.ParameterException(
                        commandLine, "--abort ends all pauses, and takes no selection: option=" + option.longestName());
            }
        }
        try (Cluster cluster = directoryOption.openCluster()) {
            var report = new AbortReport(createUndo(cluster).abortOperation());
            directoryOption
                    .getOutput()
                    .println(
                            format.printsJson
                                    ? format.formatReport(report)
                                    : "No undo pauses machines now: resumed_resource_count="
                                            + report.resumedResourceCount());
        }
        return CommandLine.ExitCode.OK;
    }

    private static Undo createUndo(Cluster cluster) {
        return new Undo(UndoClients.open(cluster.getAdminContext(), cluster.getWorldSettings()));
    }

    private static String describeProgress(UndoProgress progress) {
        String counts = progress.completedCount() + " of " + progress.totalCount();
        return switch (progress.phase()) {
            case SEARCHING -> "Finding the edits: " + counts + " partitions";
            case TRACING -> "Finding later changes: " + counts + " partitions";
            case REVERTING -> "Reverting: " + counts + " edits";
        };
    }

    private static void printReport(UndoReport report, PrintWriter output) {
        ChangeCounts changes = report.newChanges();
        output.printf(
                "Edits: reverted=%d (by earlier commands: %d) skipped=%d%n",
                report.revertedEditCount(), report.previouslyRevertedEditCount(), report.skippedEditCount());
        output.printf(
                "Restored: blocks=%d containers=%d machines=%d data_entries=%d entities=%d%n",
                changes.blockCount(),
                changes.containerCount(),
                changes.machineCount(),
                changes.dataCount(),
                changes.entityCount());
        output.printf(
                "Items: moved_back=%d recreated=%d removed=%d%n",
                changes.movedItemCount(), changes.recreatedItemCount(), changes.removedItemCount());
        if (!changes.equals(report.changes())) {
            output.println("These changes exclude those of earlier commands. --json has the totals too.");
        }
        if (!report.debitedPlayerIds().isEmpty()) {
            output.println("Other players who lose items: " + report.debitedPlayerIds());
        }
        printSection("Taken from later holders", report.newRecoveries(), output, UndoOptions::describeRecovery);
        printSection(
                "Not taken from buyers, who paid for them", report.purchases(), output, UndoOptions::describeRecovery);
        printSection(
                "Not reverted",
                report.conflicts(),
                output,
                conflict -> conflict.kind() + " " + conflict.location()
                        + describeItems(conflict.itemType(), conflict.uniqueId(), conflict.itemCount()));
        printSection(
                "Kept edits of login and logout rules that may have the missing items; --rule selects them",
                report.keptSessionEdits(),
                output,
                edit -> "rule_id=" + edit.ruleId() + " position=" + edit.position());
        printSection(
                "Machines stopped until they are set up again", report.stoppedMachines(), output, Function.identity());
        if (report.trimmedUntil() != null) {
            output.printf("Incomplete: the audit trail may lack relevant edits up to %s.%n", report.trimmedUntil());
        }
        if (report.pausedResourceCount() > 0) {
            output.printf(
                    "An unfinished undo pauses machines; run it again, or run `undo --abort`: paused_resource_count=%d%n",
                    report.pausedResourceCount());
        }
    }

    private static <T> void printSection(
            String heading, List<T> entries, PrintWriter output, Function<T, String> formatter) {
        if (!entries.isEmpty()) {
            output.println(heading + ":");
        }
        entries.stream().limit(MAX_PRINTED_LINES).forEach(entry -> output.println("  " + formatter.apply(entry)));
        if (entries.size() > MAX_PRINTED_LINES) {
            output.printf("  and %d more, which --json lists%n", entries.size() - MAX_PRINTED_LINES);
        }
    }

    private static String describeRecovery(UndoReport.Recovery recovery) {
        return recovery.location() + describeItems(recovery.itemType(), recovery.uniqueId(), recovery.itemCount());
    }

    private static String describeItems(int itemType, long uniqueId, long itemCount) {
        if (itemCount == 0) {
            return "";
        }
        return " item_type=" + itemType + (uniqueId == 0 ? " count=" + itemCount : " unique_id=" + uniqueId);
    }
}
