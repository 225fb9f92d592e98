package dev.wildhearth.launcher.plugin;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's durable record of the rollouts that it has seen take effect. Each entry is the name of an empty file. */
record ActivationLog(Path directory) {
    /** Releases up to 0.3.0 appended a time. */
    private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,18})-([0-9a-f]{16})(-\\d{1,18})?");

    /** Ignores a repetition, which follows each restart. */
    void recordActivation(PluginActivation activation) {
        deleteConflictingActivations(activation.rolloutNumber(), activation.version());
        addActivation(activation);
    }

    /** Keeps the entries of later rollouts, because a lock replica replays earlier ones after a restart. */
    void addActivation(PluginActivation activation) {
        if (!listActivations().contains(activation)) {
            DurableFiles.replaceFile(directory.resolve(activation.rolloutNumber() + "-" + activation.version()), "");
        }
    }

    /** Deletes the entries of a discarded history, given the current rollout's number and version. */
    void deleteConflictingActivations(long rolloutNumber, String version) {
        DurableFiles.listDirectory(directory).stream()
                .filter(file -> parseActivation(file)
                        .filter(known -> known.conflictsWithRollout(rolloutNumber, version))
                        .isPresent())
                .forEach(DurableFiles::deleteRecursively);
    }

    List<PluginActivation> listActivations() {
        return DurableFiles.listDirectory(directory).stream()
                .flatMap(file -> parseActivation(file).stream())
                .toList();
    }

    private static Optional<PluginActivation> parseActivation(Path file) {
        return Optional.of(FILE_NAME.matcher(String.valueOf(file.getFileName())))
                .filter(Matcher::matches)
                .map(name -> new PluginActivation(Long.parseLong(name.group(1)), name.group(2)));
    }
}
