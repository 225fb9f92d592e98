package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.ProcessLock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Starts and signals this machine's node processes. A process is identified by its lock on a data directory, so a
 * stale pid, or one from another PID namespace, is never signalled.
 */
final class NodeProcesses {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_OUTPUT_LINE_COUNT = 20;

    private final ClusterDirectory directory;
    private final SystemdUnits units;
    /** Covers the time between a start and the node's locking of its data directory. */
    private final Map<NodeId, Process> children = new ConcurrentHashMap<>();

    NodeProcesses(ClusterDirectory directory) {
        this.directory = directory;
        units = new SystemdUnits(directory);
    }

    /** An attached node stops when this process exits. Any other outlives this process and its terminal. */
    void startNode(NodeId nodeId, List<String> nodeCommand, boolean isAttached) {
        var command = new ArrayList<>(nodeCommand);
        command.add("--quiet");
        if (isAttached) {
            command.add("--stop-on-eof");
        } else if (NodeCommandLine.isOnPath("setsid")) {
            command.addFirst("setsid");
        }
        Path outputFile = directory.getOutputFile(nodeId);
        DurableFiles.createDirectories(DurableFiles.getParent(outputFile));
        try {
            children.put(
                    nodeId,
                    new ProcessBuilder(command)
                            .redirectErrorStream(true)
                            .redirectOutput(outputFile.toFile())
                            .start());
        } catch (IOException e) {
            throw new ClusterException("cannot start node: id=%s cause=%s".formatted(nodeId, e.getMessage()), e);
        }
    }

    /** Returns whether the node has a process, even one for which {@link #findPid} is empty. */
    boolean isRunning(NodeId nodeId) {
        return hasLiveChild(nodeId) || ProcessLock.isHeld(directory.getLockFile(nodeId));
    }

    /** Returns whether the node's process has been spawned, but other commands cannot find it yet. */
    boolean isStarting(NodeId nodeId) {
        return hasLiveChild(nodeId) && !ProcessLock.isHeld(directory.getLockFile(nodeId));
    }

    /** Returns whether this process has started the node, which has since exited. */
    boolean hasExited(NodeId nodeId) {
        return children.containsKey(nodeId) && !isRunning(nodeId);
    }

    /** Returns the pid at which this process can signal the node. */
    OptionalLong findPid(NodeId nodeId) {
        Process child = children.get(nodeId);
        if (child != null && child.isAlive()) {
            return OptionalLong.of(child.pid());
        }
        return ProcessLock.findOwnerPid(directory.getLockFile(nodeId)).stream()
                .filter(pid -> pid != ProcessHandle.current().pid())
                .findFirst();
    }

    /** Returns the nodes that have a process, whether or not the cluster file lists them. */
    List<NodeId> findRunningNodes() {
        return Stream.concat(children.keySet().stream(), directory.findStartedNodes().stream())
                .distinct()
                .filter(this::isRunning)
                .sorted()
                .toList();
    }

    /**
     * Returns those of {@code nodeIds} that have no process. A live child without the lock is either starting, or exiting
     * after another command has reported it as stopped, so this waits until it has the lock or has exited.
     */
    List<NodeId> findStoppedNodes(Collection<NodeId> nodeIds) {
        var _ = Polling.pollUntil(() -> nodeIds.stream().noneMatch(this::isStarting), STOP_TIMEOUT);
        return nodeIds.stream().filter(nodeId -> !isRunning(nodeId)).toList();
    }

    /** Fails unless {@link #stopNodes} can reach the process of each of {@code nodeIds}. */
    void requireStoppable(Collection<NodeId> nodeIds) {
        List<NodeId> hiddenNodes = nodeIds.stream()
                .filter(nodeId -> !units.isSupervised(nodeId) && isHidden(nodeId))
                .toList();
        if (!hiddenNodes.isEmpty()) {
            throw new ClusterException(
                    "nodes run in another PID namespace or on another machine; run the command there: ids="
                            + hiddenNodes);
        }
    }

    void stopNodes(Collection<NodeId> nodeIds) {
        units.controlUnits("stop", nodeIds);
        findProcesses(nodeIds).forEach(ProcessHandle::destroy);
        sendSignal(nodeIds, "CONT");
        if (!Polling.pollUntil(() -> nodeIds.stream().noneMatch(this::isRunning), STOP_TIMEOUT)) {
            killNodes(nodeIds);
        }
    }

    void killNodes(Collection<NodeId> nodeIds) {
        // A node's only child is the writer of the class archive.
        findProcesses(nodeIds).stream()
                .flatMap(node -> Stream.concat(Stream.of(node), node.children()))
                .toList()
                .forEach(ProcessHandle::destroyForcibly);
        Polling.waitUntil(
                () -> nodeIds.stream().noneMatch(this::isRunning),
                STOP_TIMEOUT,
                () -> "nodes survived SIGKILL: ids="
                        + nodeIds.stream().filter(this::isRunning).toList());
    }

    void sendSignal(Collection<NodeId> nodeIds, String signalName) {
        List<ProcessHandle> processes = findProcesses(nodeIds);
        if (processes.isEmpty()) {
            return;
        }
        // Java has no API for these signals, and kill is a built-in of every POSIX shell.
        String pids =
                processes.stream().map(process -> Long.toString(process.pid())).collect(Collectors.joining(" "));
        try {
            Process shell = new ProcessBuilder("sh", "-c", "kill -s " + signalName + " " + pids)
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            if (shell.onExit().join().exitValue() != 0 && processes.stream().allMatch(ProcessHandle::isAlive)) {
                throw new ClusterException("signal was refused: signal=%s pids=%s".formatted(signalName, pids));
            }
        } catch (IOException e) {
            throw new ClusterException(
                    "cannot send signal: signal=%s cause=%s".formatted(signalName, e.getMessage()), e);
        }
    }

    /** Returns the start of what a node's latest process printed, which is the reason for a failed start. */
    String readOutput(NodeId nodeId) {
        Path file = directory.getOutputFile(nodeId);
        return Files.exists(file)
                ? DurableFiles.readText(file)
                        .lines()
                        .limit(MAX_OUTPUT_LINE_COUNT)
                        .collect(Collectors.joining("\n"))
                : "";
    }

    private List<ProcessHandle> findProcesses(Collection<NodeId> nodeIds) {
        return nodeIds.stream()
                .flatMapToLong(nodeId -> findPid(nodeId).stream())
                .mapToObj(ProcessHandle::of)
                .flatMap(Optional::stream)
                .toList();
    }

    private boolean hasLiveChild(NodeId nodeId) {
        Process child = children.get(nodeId);
        return child != null && child.isAlive();
    }

    /** The second check excludes a process that has exited in between. */
    private boolean isHidden(NodeId nodeId) {
        return isRunning(nodeId) && findPid(nodeId).isEmpty() && isRunning(nodeId);
    }
}
