package dev.wildhearth.compare.wildhearth;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.client.netty.ClientLoop;
import dev.wildhearth.compare.load.ChunkEdit;
import dev.wildhearth.compare.load.ChunkRange;
import dev.wildhearth.compare.load.EditGenerator;
import dev.wildhearth.compare.load.ExpectedWorld;
import dev.wildhearth.compare.load.MeasurementWindow;
import dev.wildhearth.compare.load.Workload;
import dev.wildhearth.compare.trial.TrialContext;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.world.BlockPosition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The players of one client event loop. They take turns, so that all of them edit at any load level.
 */
final class PlayerGroup {
    private static final int PLAYER_HEIGHT_BLOCKS = 128;
    private static final int CHUNKS_PER_INITIALIZATION = 64;
    private static final int MAX_INITIALIZATION_ATTEMPTS = 100;

    private record Member(int playerIndex, WildhearthClient client) {}

    private final ClientLoop loop;
    private final Workload workload;
    private final int playerCount;
    private final EditGenerator generator;
    private final ExpectedWorld expectedWorld;
    private final Deque<Member> idlePlayers = new ArrayDeque<>();

    PlayerGroup(ClientLoop loop, TrialContext context, RandomGenerator random, ExpectedWorld expectedWorld) {
        this.loop = loop;
        this.expectedWorld = expectedWorld;
        workload = context.trial().workload();
        playerCount = context.settings().playerCount();
        generator = new EditGenerator(workload, playerCount, random);
    }

    /** Logs a player in at its share of the chunks, and initializes those. Blocking and thread-safe. */
    void addPlayer(int playerIndex, String token) {
        ClientSettings settings = ClientSettings.DEFAULTS
                .withoutViews()
                .withEditTimeout(TrialContext.START_TIMEOUT)
                .withInitialGatewayIndex(playerIndex % loop.getGatewayCount());
        var login = new CompletableFuture<Welcome>();
        var client =
                new WildhearthClient(loop, loop, new SplittableRandom(), () -> token, settings, new ClientListener() {
                    @Override
                    public void onConnected(Welcome welcome, int gatewayIndex) {
                        login.complete(welcome);
                    }
                });
        ChunkRange share = workload.getShare(playerIndex, playerCount);
        BlockPosition corner = BlockPosition.ofBlockIndex(ChunkLayout.getChunkId(workload, share.start()), 0);
        loop.execute(() -> {
            idlePlayers.add(new Member(playerIndex, client));
            client.moveTo(Position.newBuilder()
                    .setX(corner.x())
                    .setY(PLAYER_HEIGHT_BLOCKS)
                    .setZ(corner.z())
                    .build());
            client.start();
        });
        login.orTimeout(TrialContext.START_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
        for (int start = share.start(); start < share.end(); start += CHUNKS_PER_INITIALIZATION) {
            int[] chunkIndexes = IntStream.range(start, share.end())
                    .limit(CHUNKS_PER_INITIALIZATION)
                    .toArray();
            var edit = new ChunkEdit(chunkIndexes, new byte[ChunkEdit.DATA_BYTES]);
            Action action = ComparePlugin.createAction(ComparePlugin.INITIALIZE_ACTION_ID, workload, edit);
            EditResult result = client.submitAsync(action).join();
            // Workers that have just started may shed these large edits, which are not measured.
            for (int count = 1;
                    result.status() == EditResult.Status.EXPIRED && count < MAX_INITIALIZATION_ATTEMPTS;
                    count++) {
                result = client.submitAsync(action).join();
            }
            if (!result.isSaved()) {
                throw createUnsavedException(result);
            }
        }
    }

    /** Keeps {@code activeCount} players waiting for {@code batchSize} edits each, until {@code window} ends. */
    CompletableFuture<?> applyLoad(int activeCount, int batchSize, MeasurementWindow window) {
        MeasurementWindow.Recorder recorder = window.createRecorder();
        List<ClosedLoop> closedLoops = Stream.generate(() -> new ClosedLoop(batchSize, window, recorder))
                .limit(activeCount)
                .toList();
        loop.execute(() -> closedLoops.forEach(ClosedLoop::submitBatch));
        return CompletableFuture.allOf(
                closedLoops.stream().map(closedLoop -> closedLoop.completion).toArray(CompletableFuture<?>[]::new));
    }

    private static IllegalStateException createUnsavedException(EditResult result) {
        return new IllegalStateException("edit was not saved: result=" + result);
    }

    /** Submits a batch for the player that has been idle longest, whenever the previous batch is saved. */
    private final class ClosedLoop {
        private final int batchSize;
        private final MeasurementWindow window;
        private final MeasurementWindow.Recorder recorder;
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
        private int outstandingCount;

        ClosedLoop(int batchSize, MeasurementWindow window, MeasurementWindow.Recorder recorder) {
            this.batchSize = batchSize;
            this.window = window;
            this.recorder = recorder;
        }

        void submitBatch() {
            long sentNanos = System.nanoTime();
            if (window.hasEnded(sentNanos)) {
                completion.complete(true);
                return;
            }
            Member player = idlePlayers.removeFirst();
            outstandingCount = batchSize;
            for (int index = 0; index < batchSize; index++) {
                ChunkEdit edit = generator.generateEdit(player.playerIndex());
                player.client()
                        .submit(
                                ComparePlugin.createAction(ComparePlugin.EDIT_ACTION_ID, workload, edit),
                                result -> handleResult(player, edit, sentNanos, result));
            }
        }

        private void handleResult(Member player, ChunkEdit edit, long sentNanos, EditResult result) {
            if (!result.isSaved()) {
                completion.completeExceptionally(createUnsavedException(result));
                return;
            }
            recorder.recordOperations(1, sentNanos, System.nanoTime());
            expectedWorld.recordEdit(edit);
            if (--outstandingCount == 0) {
                idlePlayers.addLast(player);
                submitBatch();
            }
        }
    }
}
