package dev.wildhearth.chunkstore.rebuild;

import dev.wildhearth.chunkstore.audit.AuditStatus;
import dev.wildhearth.chunkstore.partition.GenerationState;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.peer.CopyPacer;
import dev.wildhearth.chunkstore.peer.PeerClient;
import dev.wildhearth.chunkstore.peer.PeerProtocol;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to replace a partition's rows by a peer's snapshot, trying each peer once. The header is deleted first and
 * written last, so an interrupted attempt leaves no copy. Content that an earlier copy has left is patched.
 */
final class PartitionCopy {
    private interface PatcherRead<T> {
        T runOn(TablePatcher patcher) throws IOException;
    }

    /** Generated tables are recomputed from the plan instead. */
    private static final List<Table> TABLES = EnumSet.complementOf(
                    EnumSet.of(Table.IDENTITY, Table.HEADER, Table.GENERATION, Table.DAMAGE, Table.AUDIT_STATUS))
            .stream()
            .filter(table -> !table.isGenerated())
            .toList();

    private static final int MIN_PAGE_BYTES = 128 << 10;
    private static final int MAX_PAGE_BYTES = 2 << 20;
    private static final int CACHE_BYTES_PER_PAGE_BYTE = 256;
    private static final Duration WRITE_RETRY_DELAY = Duration.ofSeconds(5);

    private final int index;
    private final CopyPacer copyPacer;
    private final CopyWriteBatcher batcher;
    private final BlockingExecutor patchExecutor;
    private final StoreContext context;
    private final PeerClient client;
    private final Consumer<Optional<Partition>> callback;
    private final ArrayDeque<NodeId> untriedSources;

    /** Callbacks of any other transfer are ignored. */
    private @Nullable Transfer transfer;

    /** {@code callback} receives the durable copy, or nothing if all {@code sources} failed. */
    PartitionCopy(
            StoreContext context,
            PeerClient client,
            int index,
            List<NodeId> sources,
            CopyPacer copyPacer,
            CopyWriteBatcher batcher,
            BlockingExecutor patchExecutor,
            Consumer<Optional<Partition>> callback) {
        this.copyPacer = copyPacer;
        this.batcher = batcher;
        this.patchExecutor = patchExecutor;
        this.context = context;
        this.client = client;
        this.index = index;
        this.callback = callback;
        untriedSources = new ArrayDeque<>(sources);
    }

    void start() {
        cancel();
        if (untriedSources.isEmpty()) {
            callback.accept(Optional.empty());
        } else {
            transfer = new Transfer(untriedSources.remove());
            transfer.requestSnapshot();
        }
    }

    /** Prevents further writes and the callback. */
    void cancel() {
        if (transfer != null) {
            transfer.writer.close();
            transfer = null;
        }
    }

    boolean isReadingFrom(NodeId peer) {
        return transfer != null && transfer.peer.equals(peer);
    }

    /** Each copy holds up to two pages. */
    private int getPageBytes() {
        return Math.clamp(context.settings().cacheBytes() / CACHE_BYTES_PER_PAGE_BYTE, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    }

    /** The pages of one peer's snapshot. Each is requested while the previous one is written. */
    private final class Transfer {
        private final NodeId peer;
        private final TableWriter writer;

        /** The step that waits for the running write, if there is one. */
        private @Nullable Runnable nextWrite;

        private boolean isWriting;

        Transfer(NodeId peer) {
            this.peer = peer;
            writer = new TableWriter(
                    context.storage(),
                    batcher,
                    index,
                    () -> scheduleStep(WRITE_RETRY_DELAY, PartitionCopy.this::start));
        }

        void requestSnapshot() {
            sendRequest(
                    new PeerProtocol.StartCopy(index),
                    PeerProtocol.CopyStarted.class,
                    source -> context.storage()
                            .submitCommand(
                                    rows -> Partition.deleteAllButContent(rows, index),
                                    guardStep(() -> startTable(source, 0))));
        }

        private void startTable(PeerProtocol.CopyStarted source, int tableIndex) {
            if (tableIndex == TABLES.size()) {
                runAfterWrite(() -> finishCopy(source));
            } else if (TABLES.get(tableIndex).isContent()) {
                readOldRows(tableIndex, TablePatcher::hasRows, hasRows -> {
                    if (hasRows) {
                        requestChecksums(source, tableIndex, 0);
                    } else {
                        requestPage(source, tableIndex, 0);
                    }
                });
            } else {
                requestPage(source, tableIndex, 0);
            }
        }

        private void requestChecksums(PeerProtocol.CopyStarted source, int tableIndex, long startKey) {
            var request = new PeerProtocol.ReadChecksums(
                    index, source.header().position(), TABLES.get(tableIndex), startKey, getPageBytes());
            sendRequest(request, PeerProtocol.Rows.class, page -> {
                Runnable nextStep = page.isLast()
                        ? () -> startTable(source, tableIndex + 1)
                        : () -> requestChecksums(
                                source, tableIndex, page.rows().getLast().key() + 1);
                readOldRows(
                        tableIndex,
                        patcher -> patcher.listDifferingKeys(startKey, page),
                        keys -> keys.ifPresentOrElse(
                                presentKeys -> patchRows(request, presentKeys, nextStep),
                                () -> requestPage(source, tableIndex, startKey)));
            });
        }

        private void patchRows(PeerProtocol.ReadChecksums range, List<Long> keys, Runnable nextStep) {
            if (keys.isEmpty()) {
                nextStep.run();
                return;
            }
            var request = new PeerProtocol.ReadValues(index, range.position(), range.table(), keys);
            sendRequest(
                    request,
                    PeerProtocol.Rows.class,
                    page -> writer.writeRows(
                            range.table(),
                            page.rows(),
                            () -> scheduleStep(copyPacer.reserveBytes(peer, page.getPayloadBytes()), nextStep)));
        }

        private <T> void readOldRows(int tableIndex, PatcherRead<T> read, Consumer<T> onResult) {
            context.storage()
                    .submitRead(
                            patchExecutor,
                            rows -> read.runOn(new TablePatcher(rows, TABLES.get(tableIndex), index)),
                            result ->
                                    guardStep(() -> result.ifPresent(onResult)).run());
        }

        private void requestPage(PeerProtocol.CopyStarted source, int tableIndex, long startKey) {
            Table table = TABLES.get(tableIndex);
            var request = new PeerProtocol.ReadRows(index, source.header().position(), table, startKey, getPageBytes());
            sendRequest(
                    request,
                    PeerProtocol.Rows.class,
                    page -> runAfterWrite(() -> {
                        scheduleStep(
                                copyPacer.reserveBytes(peer, page.getPayloadBytes()),
                                page.isLast()
                                        ? () -> startTable(source, tableIndex + 1)
                                        : () -> requestPage(
                                                source,
                                                tableIndex,
                                                page.rows().getLast().key() + 1));
                        isWriting = true;
                        writer.writePage(table, page, guardStep(this::finishWrite));
                    }));
        }

        private void runAfterWrite(Runnable step) {
            if (isWriting) {
                nextWrite = step;
            } else {
                step.run();
            }
        }

        private void finishWrite() {
            isWriting = false;
            Runnable step = nextWrite;
            nextWrite = null;
            if (step != null) {
                step.run();
            }
        }

        private void finishCopy(PeerProtocol.CopyStarted source) {
            GenerationState generation = source.plan().regions().isEmpty()
                    ? GenerationState.NONE
                    : GenerationState.createInitial(source.plan());
            var changes = new ArrayList<RowChange>();
            changes.add(generation.toChange(index));
            changes.add(source.status().toChange(index));
            changes.add(AuditStatus.CONFIRMED
                    .withPendingRecords(0, source.header().position())
                    .toChange(index));
            changes.add(source.header().toChange(index));
            writer.finishCopy(changes, guardStep(this::openCopy));
        }

        private void openCopy() {
            context.storage()
                    .submitRead(
                            patchExecutor,
                            rows -> Partition.readFrom(rows, index),
                            result ->
                                    guardStep(() -> result.ifPresent(callback)).run());
        }

        private <R> void sendRequest(PeerProtocol.Request request, Class<R> responseType, Consumer<R> onResponse) {
            client.sendBulkRequest(
                    peer,
                    request,
                    response -> guardStep(
                                    responseType.isInstance(response)
                                            ? () -> onResponse.accept(responseType.cast(response))
                                            : PartitionCopy.this::start)
                            .run());
        }

        private void scheduleStep(Duration delay, Runnable step) {
            context.getLoop().schedule(delay, guardStep(step));
        }

        private Runnable guardStep(Runnable step) {
            return () -> {
                if (equals(transfer)) {
                    step.run();
                }
            };
        }
    }
}
