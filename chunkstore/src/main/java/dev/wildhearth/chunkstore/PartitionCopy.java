package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.runtime.NodeId;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One attempt to replace a partition's rows by a peer's snapshot, trying each peer once. The header is deleted first and
 * written last, so an interrupted attempt leaves no copy.
 */
final class PartitionCopy {
    /** Generated tables are recomputed from the plan instead. */
    private static final List<Table> TABLES =
            EnumSet.complementOf(EnumSet.of(Table.IDENTITY, Table.HEADER, Table.GENERATION, Table.DAMAGE)).stream()
                    .filter(table -> !table.isGenerated())
                    .toList();

    private final int index;
    private final CopyThrottle throttle;
    private final StoreContext context;
    private final PeerClient client;
    private final Consumer<Optional<Partition>> callback;

    /** The first element is the current source. */
    private final ArrayDeque<NodeId> sources;

    private boolean isCancelled;

    /** {@code callback} receives the durable copy, or nothing if every peer failed. */
    PartitionCopy(
            StoreContext context,
            PeerClient client,
            int index,
            CopyThrottle throttle,
            Consumer<Optional<Partition>> callback) {
        this.throttle = throttle;
        this.context = context;
        this.client = client;
        this.index = index;
        this.callback = callback;
        sources = new ArrayDeque<>(client.rankPeers(index));
    }

    void start() {
        if (sources.isEmpty()) {
            callback.accept(Optional.empty());
            return;
        }
        sendRequest(
                new PeerProtocol.StartCopy(index),
                PeerProtocol.CopyStarted.class,
                source -> context.storage()
                        .submitCommand(rows -> Partition.deleteFrom(rows, index), () -> copyPage(source, 0, 0)));
    }

    /** Prevents further writes and the callback. */
    void cancel() {
        isCancelled = true;
    }

    private void copyPage(PeerProtocol.CopyStarted source, int tableIndex, long startKey) {
        if (isCancelled) {
            return;
        }
        if (tableIndex == TABLES.size()) {
            finishCopy(source);
            return;
        }
        Table table = TABLES.get(tableIndex);
        var request = new PeerProtocol.ReadRows(index, source.header().position(), table, startKey);
        sendRequest(request, PeerProtocol.Rows.class, page -> {
            Optional<Long> nextKey = PartitionScanner.findNextKey(page.rows());
            int nextTableIndex = nextKey.isPresent() ? tableIndex : tableIndex + 1;
            writePage(table, page.rows(), () -> copyPage(source, nextTableIndex, nextKey.orElse(0L)));
        });
    }

    private void writePage(Table table, List<Row> page, Runnable nextStep) {
        if (page.isEmpty()) {
            nextStep.run();
            return;
        }
        List<RowChange> changes = page.stream()
                .<RowChange>map(row -> new RowChange.Put(table, index, row.key(), row.value()))
                .toList();
        long byteCount = page.stream().mapToLong(row -> row.value().length).sum();
        context.storage()
                .submitCommand(
                        rows -> rows.writeChanges(changes),
                        () -> context.getLoop().schedule(throttle.reserveBytes(byteCount), nextStep));
    }

    private void finishCopy(PeerProtocol.CopyStarted source) {
        GenerationState generation =
                source.plan().regions().isEmpty() ? GenerationState.NONE : GenerationState.createInitial(source.plan());
        context.storage()
                .submitWrite(
                        rows -> {
                            rows.writeChanges(List.of(
                                    generation.toChange(index),
                                    source.status().toChange(index),
                                    source.header().toChange(index)));
                            return Partition.readFrom(rows, index).orElseThrow();
                        },
                        partition -> {
                            if (!isCancelled) {
                                callback.accept(partition);
                            }
                        });
    }

    private <R> void sendRequest(PeerProtocol.Request request, Class<R> responseType, Consumer<R> onResponse) {
        client.sendRequest(sources.element(), request, response -> {
            if (isCancelled) {
                return;
            }
            if (responseType.isInstance(response)) {
                onResponse.accept(responseType.cast(response));
            } else {
                sources.remove();
                start();
            }
        });
    }
}
