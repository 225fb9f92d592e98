package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Starts and stops the nodes that systemd supervises. A signal would only make systemd start such a node again, and a
 * process that a command starts would run without supervision.
 */
public record SystemdUnits(ClusterDirectory directory) {
    private static final String UNIT_VARIABLE = "WILDHEARTH_SYSTEMD_UNIT";
    private static final String PROGRAM_PROPERTY = "wildhearth.systemctl";
    private static final Path CONTROL_GROUP_FILE = Path.of("/proc/self/cgroup");

    /** Returns the unit that has started this process for {@code nodeId}. The unit file of 0.1.0 sets no variable. */
    public static Optional<String> findOwnUnit(NodeId nodeId) {
        String defaultUnit = "wildhearth@" + nodeId + ".service";
        return Optional.ofNullable(System.getenv(UNIT_VARIABLE))
                .or(() -> Optional.of(defaultUnit)
                        .filter(unit -> Files.isReadable(CONTROL_GROUP_FILE)
                                && DurableFiles.readText(CONTROL_GROUP_FILE).contains("/" + unit + "\n")));
    }

    /** Makes later commands control {@code nodeId} through {@code unit}. */
    public void recordUnit(NodeId nodeId, String unit) {
        if (!findUnit(nodeId).equals(Optional.of(unit))) {
            DurableFiles.replaceFile(directory.getUnitFile(nodeId), unit + "\n");
        }
    }

    /** Makes later commands control {@code nodeId} directly. */
    public void removeUnit(NodeId nodeId) {
        DurableFiles.deleteRecursively(directory.getUnitFile(nodeId));
    }

    boolean isSupervised(NodeId nodeId) {
        return findUnit(nodeId).isPresent();
    }

    /** Runs {@code systemctl operation} for the supervised nodes among {@code nodeIds}, and waits for it. */
    void controlUnits(String operation, Collection<NodeId> nodeIds) {
        List<String> units =
                nodeIds.stream().flatMap(nodeId -> findUnit(nodeId).stream()).toList();
        if (units.isEmpty()) {
            return;
        }
        var command = new ArrayList<>(
                List.of(System.getProperty(PROGRAM_PROPERTY, "systemctl"), "--no-ask-password", operation, "--"));
        command.addAll(units);
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = process.inputReader().readAllAsString().strip();
            if (process.onExit().join().exitValue() != 0) {
                throw new IOException(output);
            }
        } catch (IOException e) {
            throw new ClusterException(
                    "systemd supervises these nodes, and systemctl failed; run the command as root, or delete data/NODE.unit if the unit is no longer used: operation=%s units=%s cause=%s"
                            .formatted(operation, units, e.getMessage()),
                    e);
        }
    }

    private Optional<String> findUnit(NodeId nodeId) {
        return Optional.of(directory.getUnitFile(nodeId))
                .filter(Files::exists)
                .map(file -> DurableFiles.readText(file).strip());
    }
}
