package dev.wildhearth.worker.query;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.QueryProtocol;
import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.worker.context.RuleTimeCharges;
import dev.wildhearth.worker.context.WorkerContext;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Answers queries from the chunk stores' copies. It takes no lease and writes nothing to the log. */
public final class QueryService {
    /** The stores' client retries a read until it succeeds, so these accumulate while a partition is unavailable. */
    private static final int MAX_READS_PER_PARTITION = 256;

    private static final long MAX_LOADED_BYTES = 32 << 20;

    /** This much rule time costs as much as a plain query. */
    private static final long RULE_NANOS_PER_COST_UNIT = 1_000_000;

    final WorkerContext worker;
    final QueryRunQueue runQueue;
    final RuleTimeCharges timeCharges = new RuleTimeCharges(RULE_NANOS_PER_COST_UNIT);

    private final Map<QueryProtocol.Status, Metrics.Counter> counters = new EnumMap<>(QueryProtocol.Status.class);
    private final int[] readCounts;

    /** The size of the copies of all unfinished queries. */
    private long loadedBytes;

    private QueryService(NodeContext context, WorkerContext worker, BooleanSupplier mayHaveOutdatedRules) {
        this.worker = worker;
        runQueue = new QueryRunQueue(worker.loop(), mayHaveOutdatedRules);
        readCounts = new int[worker.world().partitionCount()];
        for (QueryProtocol.Status status : QueryProtocol.Status.values()) {
            counters.put(
                    status,
                    context.metrics()
                            .getCounter(
                                    "worker_queries_total",
                                    "Finished queries",
                                    "status",
                                    status.name().toLowerCase(Locale.ROOT)));
        }
    }

    /** While {@code hasOutdatedRules}, queries get no response, so gateways send them to another worker. */
    public static void startServing(
            NodeContext context,
            WorkerContext worker,
            BooleanSupplier hasOutdatedRules,
            BooleanSupplier mayHaveOutdatedRules) {
        var service = new QueryService(context, worker, mayHaveOutdatedRules);
        context.network().listen(QueryProtocol.PROTOCOL, connection -> new ConnectionHandler<>() {
            @Override
            public void onMessage(QueryProtocol.Request request) {
                if (hasOutdatedRules.getAsBoolean()) {
                    return;
                }
                new QueryTask(service, request, response -> {
                            requireNonNull(service.counters.get(response.status()))
                                    .increment();
                            connection.send(response);
                        })
                        .scheduleRun();
            }

            @Override
            public void onClose() {}
        });
    }

    /** Starts a read, unless its partition has too many. */
    boolean tryRead(ReadProtocol.ReadResource read, long minPosition, Consumer<ReadProtocol.Image> callback) {
        int partition = read.getPartition(worker.world());
        if (readCounts[partition] == MAX_READS_PER_PARTITION) {
            return false;
        }
        readCounts[partition]++;
        worker.resourceReader().readImage(read, minPosition, image -> {
            readCounts[partition]--;
            callback.accept(image);
        });
        return true;
    }

    void addLoadedBytes(long byteCount) {
        loadedBytes += byteCount;
    }

    boolean isMemoryExhausted() {
        return loadedBytes > MAX_LOADED_BYTES;
    }
}
