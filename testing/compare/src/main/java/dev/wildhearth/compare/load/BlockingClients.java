package dev.wildhearth.compare.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs a load level with one thread for each client. */
public final class BlockingClients {
    /** One client of a peer. */
    public interface BatchClient {
        /** Sends one batch of operations, and returns once all of them are durable. */
        void executeBatch(int batchSize) throws Exception;
    }

    private BlockingClients() {}

    public static void runClients(List<? extends BatchClient> clients, int batchSize, MeasurementWindow window)
            throws Exception {
        try (ExecutorService executor = Executors.newFixedThreadPool(clients.size())) {
            var results = new ArrayList<Future<?>>();
            for (BatchClient client : clients) {
                results.add(executor.submit(() -> {
                    runClient(client, batchSize, window);
                    return client;
                }));
            }
            for (Future<?> result : results) {
                result.get();
            }
        }
    }

    private static void runClient(BatchClient client, int batchSize, MeasurementWindow window) throws Exception {
        MeasurementWindow.Recorder recorder = window.createRecorder();
        long sentNanos = System.nanoTime();
        while (!window.hasEnded(sentNanos)) {
            client.executeBatch(batchSize);
            long answeredNanos = System.nanoTime();
            recorder.recordOperations(batchSize, sentNanos, answeredNanos);
            sentNanos = answeredNanos;
        }
    }
}
