package dev.wildhearth.client;

import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.AcceptTrade;
import dev.wildhearth.protocol.game.BreakBlock;
import dev.wildhearth.protocol.game.ExchangeItems;
import dev.wildhearth.protocol.game.IgniteExplosive;
import dev.wildhearth.protocol.game.PlaceBlock;
import dev.wildhearth.protocol.game.TradeOffer;
import dev.wildhearth.protocol.game.TransferItems;
import dev.wildhearth.world.Blast;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.NaturalBlocks;
import java.util.List;

/** Predicts what the view alone determines. The rest of an edit, such as a closed chest's contents, arrives with it. */
final class BuiltInPredictor implements Predictor {
    @Override
    public Prediction predictChanges(Action action, VisibleWorld view) {
        var changes = new Prediction.Builder();
        switch (BuiltInPayloads.decodePayload(action)) {
            case PlaceBlock placement -> predictPlacement(placement, view, changes);
            case BreakBlock removal -> predictRemoval(removal.getPosition(), view, changes);
            case IgniteExplosive ignition ->
                VisibleBlast.traceChain(view, ignition.getPosition())
                        .ifPresent(blast -> predictBlast(blast, view.getContent(), changes));
            case ExchangeItems exchange ->
                changes.moveItems(null, exchange.getContainer(), exchange.getDeposit())
                        .moveItems(exchange.getContainer(), null, exchange.getWithdrawal());
            case TransferItems transfer ->
                changes.moveItems(transfer.getSource(), transfer.getTarget(), transfer.getItems());
            case AcceptTrade acceptance -> predictTrade(acceptance, view, changes);
            case null, default -> {}
        }
        return changes.build();
    }

    private static void predictPlacement(PlaceBlock placement, VisibleWorld view, Prediction.Builder changes) {
        if (view.getContent().isBuildable(placement.getBlockType())
                && view.getContent()
                        .isReplaceable(view.getBlock(placement.getPosition()).orElse(NaturalBlocks.AIR))) {
            changes.setBlock(placement.getPosition(), placement.getBlockType())
                    .removeItems(null, Actions.createItems(placement.getBlockType(), 1));
        }
    }

    private static void predictRemoval(Position position, VisibleWorld view, Prediction.Builder changes) {
        int blockType = view.getBlock(position).orElse(NaturalBlocks.AIR);
        if (view.getContent().isBuildable(blockType)) {
            view.getContainer(position).orElse(List.of()).forEach(items -> changes.moveItems(position, null, items));
            changes.setBlock(position, NaturalBlocks.AIR);
            view.getContent()
                    .getDrops(blockType)
                    .forEach(drop -> changes.addItems(null, Actions.createItems(drop.type(), drop.count())));
        }
    }

    /** Whether a chest survives depends on its owner and contents, so no special block is predicted. */
    private static void predictBlast(Blast blast, GameContent content, Prediction.Builder changes) {
        blast.explosives().forEach(position -> clearBlock(position, changes));
        blast.blockTypes().forEach((position, blockType) -> {
            if (content.isBuildable(blockType) && blockType < NaturalBlocks.FIRST_SPECIAL_TYPE) {
                clearBlock(position, changes);
            }
        });
    }

    private static void clearBlock(BlockPosition position, Prediction.Builder changes) {
        changes.setBlock(Actions.createPosition(position.x(), position.y(), position.z()), NaturalBlocks.AIR);
    }

    private static void predictTrade(AcceptTrade acceptance, VisibleWorld view, Prediction.Builder changes) {
        for (TradeOffer offer : view.getTradeOffers()) {
            if (offer.getSenderId() == acceptance.getSenderId() && offer.getOfferId() == acceptance.getOfferId()) {
                offer.getRequestedList().forEach(items -> changes.removeItems(null, items));
                offer.getOfferedList().forEach(items -> changes.addItems(null, items));
            }
        }
    }
}
