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
        if (!view.getBlock(origin).equals(OptionalInt.of(Blast.EXPLOSIVE_TYPE))) {
            return Optional.empty();
        }
        var blocks = new VisibleBlast(view);
        Blast blast = Blast.traceChain(new BlockPosition(origin.getX(), origin.getY(), origin.getZ()), blocks);
        return blocks.hasUnloadedBlocks ? Optional.empty() : Optional.of(blast);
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
