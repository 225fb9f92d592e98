package dev.wildhearth.client;

import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.Blast;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import java.util.Optional;
import java.util.OptionalInt;

/** Traces a blast through a view. */
final class VisibleBlast implements Blast.Blocks {
    private final VisibleWorld view;
    private boolean hasUnloadedBlocks;

    private VisibleBlast(VisibleWorld view) {
        this.view = view;
    }

    /** Returns the blast, if {@code view} has an explosive at {@code origin} and every block that the chain reaches. */
    static Optional<Blast> traceChain(VisibleWorld view, Position origin) {
        var blocks = new VisibleBlast(view);
        return blocks.traceFrom(origin).filter(_ -> !blocks.hasUnloadedBlocks);
    }

    /** Returns the blast's checksum, if {@code view} has an explosive at {@code origin}. An unloaded block counts as air. */
    static Optional<Integer> computeChecksum(VisibleWorld view, Position origin) {
        return new VisibleBlast(view).traceFrom(origin).map(Blast::computeChecksum);
    }

    private Optional<Blast> traceFrom(Position origin) {
        return view.getBlock(origin).equals(OptionalInt.of(Blast.EXPLOSIVE_TYPE))
                ? Optional.of(Blast.traceChain(new BlockPosition(origin.getX(), origin.getY(), origin.getZ()), this))
                : Optional.empty();
    }

    @Override
    public boolean isInsideWorld(int x, int y, int z) {
        return view.isInsideWorld(Actions.createPosition(x, y, z));
    }

    @Override
    public int getBlock(BlockPosition position) {
        OptionalInt blockType = view.getBlock(Actions.createPosition(position.x(), position.y(), position.z()));
        hasUnloadedBlocks |= blockType.isEmpty();
        return blockType.orElse(NaturalBlocks.AIR);
    }
}
