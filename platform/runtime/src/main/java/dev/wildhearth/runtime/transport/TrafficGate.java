package dev.wildhearth.runtime.transport;

/** Holds or delays the events of one authenticated connection, to inject a fault. Each direction stays in order. */
public interface TrafficGate {
    /** Holds nothing. */
    TrafficGate OPEN = new TrafficGate() {
        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public void submitInbound(Runnable event) {
            event.run();
        }

        @Override
        public void submitOutbound(Runnable event) {
            event.run();
        }

        @Override
        public void close() {}
    };

    /** Returns whether an event of either direction would run at once, so that the caller need not submit it. */
    boolean isOpen();

    void submitInbound(Runnable event);

    void submitOutbound(Runnable event);

    /** Drops the held events. It is called once the connection's channel has closed. */
    void close();
}
