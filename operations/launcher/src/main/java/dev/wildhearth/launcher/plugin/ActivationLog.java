package dev.wildhearth.launcher.plugin;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's durable record of when it first saw each rollout take effect. Each entry is the name of an empty file. */
record ActivationLog(Path directory) {
    private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,18})-([0-9a-f]{16})-(\\d{1,18})");

    /** Ignores a repetition, which follows each restart. */
    void recordActivation(PluginActivation activation) {
        deleteConflictingActivations(activation.rolloutNumber(), activation.version());
        addActivation(activation);
    }

    /** Keeps the entries of later rollouts, because a lock replica replays earlier ones after a restart. */
    void addActivation(PluginActivation activation) {
        if (listActivations().stream()
                .noneMatch(known -> known.rolloutNumber() == activation.rolloutNumber()
                        && known.version().equals(activation.version()))) {
            DurableFiles.replaceFile(resolveFile(activation), "");
        }
    }

    /** Deletes the entries of a discarded history, given the current rollout's number and version. */
    void deleteConflictingActivations(long rolloutNumber, String version) {
        listActivations().stream()
                .filter(known -> known.conflictsWithRollout(rolloutNumber, version))
                .map(this::resolveFile)
                .forEach(DurableFiles::deleteRecursively);
    }

    List<PluginActivation> listActivations() {
        return DurableFiles.listDirectory(directory).stream()
                .map(file -> FILE_NAME.matcher(String.valueOf(file.getFileName())))
                .filter(Matcher::matches)
                .map(name -> new PluginActivation(
                        Long.parseLong(name.group(1)), name.group(2), Long.parseLong(name.group(3))))
                .toList();
    }

    private Path resolveFile(PluginActivation activation) {
        return directory.resolve(
                activation.rolloutNumber() + "-" + activation.version() + "-" + activation.wallClockMillis());
    }
}
