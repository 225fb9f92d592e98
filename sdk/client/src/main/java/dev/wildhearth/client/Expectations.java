package dev.wildhearth.client;

import com.google.protobuf.MessageLite;
import dev.wildhearth.protocol.ExpectedBlock;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.AcceptTrade;
import dev.wildhearth.protocol.game.BreakBlock;
import dev.wildhearth.protocol.game.CancelTrade;
import dev.wildhearth.protocol.game.ExchangeItems;
import dev.wildhearth.protocol.game.IgniteExplosive;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.protocol.game.LinkMachine;
import dev.wildhearth.protocol.game.PlaceBlock;
import dev.wildhearth.protocol.game.TradeOffer;
import dev.wildhearth.protocol.game.TransferItems;
import dev.wildhearth.protocol.game.TriggerExplosion;
import dev.wildhearth.protocol.limit.RequestLimits;
import dev.wildhearth.world.BlockPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes an action name what a view shows of the things that it acts on. */
record Expectations(VisibleWorld view) {
    /** No offer has this id, because sequence numbers are below 2^63. */
    private static final long NO_OFFER_ID = -1;

    /** Expectations that {@code action} already has take precedence. */
    Action addTo(Action action, List<Position> furtherPositions) {
        MessageLite payload = BuiltInPayloads.decodePayload(action);
        var blocks = new ArrayList<>(action.expectedBlocks());
        Stream<Position> builtInPositions = listPositions(payload).stream().limit(RequestLimits.MAX_EXPECTED_BLOCKS);
        Stream.concat(builtInPositions, furtherPositions.stream()).forEach(position -> {
            if (blocks.stream().noneMatch(block -> block.getPosition().equals(position))) {
                view.getBlock(position)
                        .ifPresent(type -> blocks.add(describeBlock(position, type, payload instanceof BreakBlock)));
            }
        });
        MessageLite completedPayload = completePayload(payload);
        return new Action(
                action.actionId(),
                completedPayload == null ? action.payload() : completedPayload.toByteString(),
                action.anchor(),
                blocks);
    }

    private static List<Position> listPositions(@Nullable MessageLite payload) {
        return switch (payload) {
            case PlaceBlock action -> List.of(action.getPosition());
            case BreakBlock action -> List.of(action.getPosition());
            case ExchangeItems action -> List.of(action.getContainer());
            case TransferItems action -> List.of(action.getSource(), action.getTarget());
            case IgniteExplosive action -> List.of(action.getPosition());
            case LinkMachine action ->
                Stream.concat(Stream.of(action.getMachine()), action.getContainersList().stream())
                        .toList();
            case InstallContainer action -> List.of(action.getPosition());
            case InstallMachine action -> List.of(action.getPosition());
            case TriggerExplosion action -> action.getCentersList();
            case null, default -> List.of();
        };
    }

    private ExpectedBlock describeBlock(Position position, int blockType, boolean takesContents) {
        ExpectedBlock.Builder block =
                ExpectedBlock.newBuilder().setPosition(position).setBlockType(blockType);
        view.getChunkVersion(position.getX() / BlockPosition.CHUNK_SIDE, position.getZ() / BlockPosition.CHUNK_SIDE)
                .ifPresent(block::setChunkVersion);
        view.getContainerVersion(position).ifPresent(block::setContainerVersion);
        view.getContainer(position).filter(_ -> takesContents).ifPresent(slots -> {
            List<Items> stacks =
                    slots.stream().filter(items -> items.getCount() > 0).toList();
            if (stacks.size() <= RequestLimits.MAX_EXPECTED_STACKS) {
                block.getContentsBuilder().addAllItems(stacks);
            }
        });
        return block.build();
    }

    /** Returns the payload with the expectation that its own rule checks, or null if it gets none. */
    private @Nullable MessageLite completePayload(@Nullable MessageLite payload) {
        return switch (payload) {
            case IgniteExplosive action
            when !action.hasBlastChecksum() ->
                VisibleBlast.computeChecksum(view, action.getPosition())
                        .map(checksum ->
                                action.toBuilder().setBlastChecksum(checksum).build())
                        .orElse(null);
            case AcceptTrade action
            when action.getExpirationTick() == 0 ->
                view.getTradeOffers().stream()
                        .filter(offer -> offer.getSenderId() == action.getSenderId()
                                && offer.getOfferId() == action.getOfferId())
                        .findFirst()
                        .map(offer -> action.toBuilder()
                                .setExpirationTick(offer.getExpirationTick())
                                .build())
                        .orElse(null);
            case CancelTrade action
            when action.getOfferId() == 0 ->
                view.getTradeOffers().stream()
                        .filter(offer -> offer.getSenderId() == action.getSenderId())
                        .findFirst()
                        .map(TradeOffer::getOfferId)
                        .or(() -> Optional.of(NO_OFFER_ID).filter(_ -> action.getRecipientId() == view.getPlayerId()))
                        .map(offerId -> action.toBuilder().setOfferId(offerId).build())
                        .orElse(null);
            case null, default -> null;
        };
    }
}
