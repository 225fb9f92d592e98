package dev.wildhearth.bench.bot;

import static dev.wildhearth.bench.bot.Positions.toMessage;

import dev.wildhearth.bench.layout.ChunkPoint;
import dev.wildhearth.bench.layout.Rectangle;
import dev.wildhearth.bench.layout.Stock;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.result.Latencies;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One bot's block edits and explosions. */
final class BlockBehaviour {
    /** A bot with an empty inventory mines the layers from y=4 to 19, which no explosion reaches. */
    private static final int MIN_MINED_BLOCK_INDEX = 4 << 8;

    private static final int END_MINED_BLOCK_INDEX = 20 << 8;

    private final BotSession session;

    private final BuildingSites sites;
    private boolean holdsSingleItem = true;

    BlockBehaviour(BotSession session) {
        this.session = session;
        sites = new BuildingSites(session.player());
    }

    boolean editBlock(Action action, ScheduledEdit edit) {
        Optional<ChunkPoint> chunk =
                session.shard().targets().chooseChunk(session.createChooser(edit), action.target());
        chunk.ifPresent(target -> placeOrBreak(target, edit.withChunks(List.of(target))));
        return chunk.isPresent();
    }

    boolean triggerExplosion(Action action, ScheduledEdit edit) {
        Optional<ChunkPoint> origin =
                session.shard().targets().chooseChunk(session.createChooser(edit), action.target());
        if (origin.isEmpty()) {
            return false;
        }
        RandomGenerator random = session.random();
        List<ChunkPoint> chunks =
                drawCompactChunks(origin.get(), Math.max(1, action.chunkCount().drawCount(random)));
        List<BlockPosition> centers = chunks.stream()
                .map(chunk -> chunk.getBlock(VisibilitySampler.drawExplosionCenter(random)))
                .toList();
        int blockCount = Math.max(1, action.blocksPerChunk().drawCount(random));
        session.submitEdit(
                edit.withChunks(chunks),
                Actions.triggerExplosion(
                        centers.stream().map(Positions::toMessage).toList(), blockCount),
                result -> centers.forEach(center -> recordSave(center, NaturalBlocks.AIR, edit, result)));
        return true;
    }

    /** Places the player's only item of one type in two areas at once, then breaks the block that was saved. */
    void spendItemTwice(ScheduledEdit edit) {
        ChunkPoint near = session.locateChunk(edit);
        var far = new ChunkPoint((near.x() + AreaId.SIDE_CHUNKS) % getSideChunks(), near.z());
        if (!holdsSingleItem) {
            return;
        }
        holdsSingleItem = false;
        var results = new ArrayList<EditResult>();
        for (ChunkPoint chunk : List.of(near, far)) {
            BlockPosition position = chunk.getBlock(
                    WorldLayout.FIRST_BUILDING_BLOCK_INDEX + session.random().nextInt(BuildingSites.BLOCK_COUNT));
            session.submitEdit(
                    edit.withChunks(List.of(chunk)),
                    Actions.placeBlock(toMessage(position), Stock.SINGLE_ITEM_TYPE),
                    result -> {
                        if (result.isSaved() || result.status() == EditResult.Status.UNKNOWN) {
                            session.client().submit(Actions.breakBlock(toMessage(position)), _ -> {});
                        }
                        recordSave(position, Stock.SINGLE_ITEM_TYPE, edit, result);
                        results.add(result);
                        holdsSingleItem = results.size() == 2;
                    });
        }
    }

    private void placeOrBreak(ChunkPoint chunk, ScheduledEdit edit) {
        BuildingSites.Site site = sites.reserveSite(chunk);
        BlockPosition position = site.position();
        if (site.isOccupied()) {
            session.submitEdit(
                    edit, Actions.breakBlock(toMessage(position)), result -> sites.releaseSite(site, result.status()));
            return;
        }
        Items item = session.inventory()
                .chooseItems(1, Scenario.World.MAX_ITEM_TYPE_COUNT, session.random())
                .orElse(null);
        if (item == null) {
            sites.releaseSite(site, EditResult.Status.NOT_SENT);
            BlockPosition minedPosition =
                    chunk.getBlock(session.random().nextInt(MIN_MINED_BLOCK_INDEX, END_MINED_BLOCK_INDEX));
            session.submitEdit(edit, Actions.breakBlock(toMessage(minedPosition)), _ -> {});
            return;
        }
        session.inventory().reserveItems(item);
        session.submitEdit(edit, Actions.placeBlock(toMessage(position), item.getType()), result -> {
            session.inventory().releaseItems(item);
            sites.releaseSite(site, result.status());
            recordSave(position, item.getType(), edit, result);
        });
    }

    /** An edit with an unknown outcome may still be seen, and is then timed from its first receipt. */
    private void recordSave(BlockPosition position, int blockType, ScheduledEdit edit, EditResult result) {
        if (result.isSaved() || result.status() == EditResult.Status.UNKNOWN) {
            long ackMicros = result.isSaved() ? session.shard().clock().getMicros() : Latencies.INFINITE_MICROS;
            session.shard().visibility().recordSave(position, blockType, edit.scheduledMicros(), ackMicros);
        }
    }

    /** Returns {@code origin} and its nearest chunks in a randomly placed square that contains it. */
    private List<ChunkPoint> drawCompactChunks(ChunkPoint origin, int chunkCount) {
        int side = (int) Math.ceil(Math.sqrt(chunkCount));
        Rectangle square = Rectangle.createClamped(
                origin.x() - session.random().nextInt(side),
                origin.z() - session.random().nextInt(side),
                side,
                side,
                getSideChunks());
        return IntStream.range(0, square.getChunkCount())
                .mapToObj(square::getChunk)
                .sorted(Comparator.comparingInt(
                        chunk -> Math.abs(chunk.x() - origin.x()) + Math.abs(chunk.z() - origin.z())))
                .limit(chunkCount)
                .toList();
    }

    private int getSideChunks() {
        return session.shard().population().getScenario().world().sideChunks();
    }
}
