package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Predicts the heap of a node that starts on this machine. */
public final class NodeHeap {
    private static final Pattern HEAP_OPTION = Pattern.compile("(?:-Xmx|-XX:MaxHeapSize=)(\\d{1,18})([kmgtKMGT]?)");
    private static final List<String> UNITS = List.of("", "k", "m", "g", "t");

    private NodeHeap() {}

    /** Returns the maximum heap that {@code config} gives {@code nodeId}. Throws if the machine's nodes do not fit. */
    public static long computeHeapBytes(ClusterDirectory directory, ClusterConfig config, NodeId nodeId) {
        var commandLine = NodeCommandLine.createForNode(directory, config, new NodeLocator(directory), nodeId);
        long heapBytes = commandLine.computeHeapMib(nodeId) << 20;
        for (String option : commandLine.settings().listOptions(nodeId)) {
            Matcher matcher = HEAP_OPTION.matcher(option);
            if (matcher.matches()) {
                int unitIndex = UNITS.indexOf(matcher.group(2).toLowerCase(Locale.ROOT));
                heapBytes = Long.parseLong(matcher.group(1)) << (10 * unitIndex);
            }
        }
        return heapBytes;
    }
}
