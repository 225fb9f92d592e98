package dev.wildhearth.chunkstore.read;

import java.util.LinkedHashSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Starts one connection's requests at the rate at which the connection takes their results, which bounds its memory. */
public final class AdmissionQueue<T> {
    private final LinkedHashSet<T> urgentRequests = new LinkedHashSet<>();
    private final LinkedHashSet<T> otherRequests = new LinkedHashSet<>();
    private final int maxActiveCount;
    private final BooleanSupplier hasCapacity;
    private final Consumer<T> starter;

    private int activeCount;

    /** Falls to 1 when a result does not fit, so that few loads are repeated, and grows with each that does. */
    private int activeLimit;

    private boolean isStarting;

    /** Each request passed to {@code starter} needs one call of {@link #finishRequest} or {@link #deferRequest}, at once or later. */
    public AdmissionQueue(int maxActiveCount, BooleanSupplier hasCapacity, Consumer<T> starter) {
        this.maxActiveCount = maxActiveCount;
        activeLimit = maxActiveCount;
        this.hasCapacity = hasCapacity;
        this.starter = starter;
    }

    /** An urgent request starts first, and may exceed {@code maxActiveCount} by a factor of two. */
    public void addRequest(T request, boolean isUrgent) {
        (isUrgent ? urgentRequests : otherRequests).add(request);
        startRequests();
    }

    /** Removes {@code request} unless it has started. */
    public void removeRequest(T request) {
        urgentRequests.remove(request);
        otherRequests.remove(request);
    }

    /** Requeues a started request whose result the connection cannot take. Sizes are unknown until the load ends. */
    public void deferRequest(T request) {
        urgentRequests.add(request);
        activeLimit = 1;
        activeCount--;
    }

    public void finishRequest() {
        activeLimit = Math.min(activeLimit + 1, maxActiveCount);
        activeCount--;
        startRequests();
    }

    public void startRequests() {
        if (isStarting) {
            return;
        }
        isStarting = true;
        while (hasStartableRequest() && hasCapacity.getAsBoolean()) {
            activeCount++;
            starter.accept((urgentRequests.isEmpty() ? otherRequests : urgentRequests).removeFirst());
        }
        isStarting = false;
    }

    private boolean hasStartableRequest() {
        return urgentRequests.isEmpty()
                ? !otherRequests.isEmpty() && activeCount < activeLimit
                : activeCount < 2 * activeLimit;
    }
}
