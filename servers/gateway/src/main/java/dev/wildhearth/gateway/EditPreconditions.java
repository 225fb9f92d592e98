package dev.wildhearth.gateway;

import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.ExpectedBlock;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.Preconditions;
import java.util.Optional;

/** Converts an edit's preconditions for the worker, which checks them. */
final class EditPreconditions {
    private EditPreconditions() {}

    static Preconditions convertPreconditions(Edit edit) {
        if (edit.getExpectedBlocksCount() == 0 && edit.getDeadlineUnixMillis() == 0) {
            return Preconditions.NONE;
        }
        return new Preconditions(
                edit.getExpectedBlocksList().stream()
                        .map(EditPreconditions::convertBlock)
                        .toList(),
                edit.getDeadlineUnixMillis());
    }

    private static Preconditions.ExpectedBlock convertBlock(ExpectedBlock block) {
        Position position = block.getPosition();
        return new Preconditions.ExpectedBlock(
                position.getX(),
                position.getY(),
                position.getZ(),
                block.getBlockType(),
                block.hasContents()
                        ? Optional.of(block.getContents().getItemsList().stream()
                                .map(items -> new Preconditions.ExpectedItems(
                                        items.getType(), items.getCount(), items.getUniqueId()))
                                .toList())
                        : Optional.empty(),
                block.hasChunkVersion() ? Optional.of(block.getChunkVersion()) : Optional.empty(),
                block.hasContainerVersion() ? Optional.of(block.getContainerVersion()) : Optional.empty());
    }
}
