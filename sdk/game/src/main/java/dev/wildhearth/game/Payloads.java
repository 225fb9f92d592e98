package dev.wildhearth.game;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Rule;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Converts Protobuf payloads to validated world types. */
final class Payloads {
    private Payloads() {}

    static <P> Rule<P, ActionTransaction> createRule(
            Parser<P> parser,
            BiConsumer<P, Authorization> authorizer,
            BiConsumer<P, ResourceDeclaration> declaration,
            BiConsumer<P, ActionTransaction> body) {
        return new Rule<>() {
            @Override
            public P decodePayload(byte[] payload) throws InvalidProtocolBufferException {
                return parser.parseFrom(payload);
            }

            @Override
            public void authorize(P payload, Authorization authorization) {
                authorizer.accept(payload, authorization);
            }

            @Override
            public void declareResources(P payload, ResourceDeclaration resources) {
                declaration.accept(payload, resources);
            }

            @Override
            public void apply(P payload, ActionTransaction transaction) {
                body.accept(payload, transaction);
            }
        };
    }

    /** Creates the rule of an action on one block, which must be in reach. */
    static <P> Rule<P, ActionTransaction> createBlockRule(
            Parser<P> parser, Function<P, Position> getPosition, BiConsumer<P, ActionTransaction> body) {
        return createRule(
                parser,
                (action, authorization) -> authorization.requireReach(toBlockPosition(getPosition.apply(action))),
                (action, resources) -> resources.addChunkWithBlocks(toBlockPosition(getPosition.apply(action))),
                body);
    }

    static BlockPosition toBlockPosition(Position position) {
        return new BlockPosition(position.getX(), position.getY(), position.getZ());
    }

    static ItemStack toItemStack(Items items) {
        return items.getCount() == 0
                ? ItemStack.EMPTY
                : new ItemStack(items.getType(), items.getCount(), items.getUniqueId());
    }
}
