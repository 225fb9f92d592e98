package dev.wildhearth.runtime.os;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.ThreadMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongConsumer;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Estimates the live data after each of Shenandoah's cycles. The heap's usage would overstate it, because a cycle keeps
 * everything that was allocated while it ran, and a collector that lacks CPU time runs for seconds.
 */
public final class LiveHeapMonitor {
    private static final String CYCLES_NAME = "Shenandoah Cycles";
    private static final String MARKING_START_ACTION = "Init Mark";
    private static final long NOT_MARKED = -1;

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final LongConsumer listener;

    /** The process's total allocation when the running cycle began to mark. */
    private long startAllocatedBytes = NOT_MARKED;

    private LiveHeapMonitor(LongConsumer listener) {
        this.listener = listener;
    }

    /** {@code listener} receives each estimate in bytes, on a thread of the JVM. Other collectors give none. */
    public static void startMonitor(LongConsumer listener) {
        var monitor = new LiveHeapMonitor(listener);
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            ((NotificationEmitter) collector)
                    .addNotificationListener((notification, _) -> monitor.handleNotification(notification), null, null);
        }
    }

    private void handleNotification(Notification notification) {
        var event = GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData());
        if (event.getGcAction().equals(MARKING_START_ACTION)) {
            startAllocatedBytes = threads.getTotalThreadAllocatedBytes();
        } else if (event.getGcName().equals(CYCLES_NAME) && startAllocatedBytes != NOT_MARKED) {
            long usedBytes =
                    ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
            long newBytes = threads.getTotalThreadAllocatedBytes() - startAllocatedBytes;
            startAllocatedBytes = NOT_MARKED;
            listener.accept(Math.max(0, usedBytes - newBytes));
        }
    }
}
