package dev.wildhearth.gateway.routing;

import dev.wildhearth.protocol.BlockProperties;
import dev.wildhearth.protocol.Content;
import dev.wildhearth.protocol.ItemType;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.ItemDefinition;
import java.util.LinkedHashSet;
import java.util.Set;

/** The game's content, as a worker has last announced it. A worker does so before it answers a login. */
public final class ActiveContent {
    private final Set<Runnable> listeners = new LinkedHashSet<>();
    private GameContent content = GameContent.EMPTY;
    private Content message = Content.getDefaultInstance();

    public GameContent getDefinitions() {
        return content;
    }

    public Content getMessage() {
        return message;
    }

    /** {@code listener} runs after each change. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public void removeListener(Runnable listener) {
        listeners.remove(listener);
    }

    void replaceContent(GameContent newContent) {
        if (!newContent.equals(content)) {
            content = newContent;
            message = toMessage(newContent);
            listeners.forEach(Runnable::run);
        }
    }

    private static Content toMessage(GameContent content) {
        Content.Builder builder = Content.newBuilder().setHasMovementCheck(content.hasMovementCheck());
        for (BlockDefinition block : content.getBlocks()) {
            BlockProperties.Builder properties = BlockProperties.newBuilder()
                    .setIsBuildable(content.isBuildable(block.type()))
                    .setIsReplaceable(content.isReplaceable(block.type()))
                    .setIsSolid(block.isSolid());
            block.drops()
                    .forEach(drop -> properties.addDrops(
                            Items.newBuilder().setType(drop.type()).setCount(drop.count())));
            builder.addItemTypes(createItemType(block.type(), block.name(), block.stackLimit())
                    .setBlock(properties));
        }
        content.getItems()
                .forEach(item -> builder.addItemTypes(createItemType(item.type(), item.name(), item.stackLimit())));
        return builder.build();
    }

    private static ItemType.Builder createItemType(int type, String name, int stackLimit) {
        return ItemType.newBuilder()
                .setType(type)
                .setName(name)
                .setStackLimit(stackLimit == ItemDefinition.NO_STACK_LIMIT ? 0 : stackLimit);
    }
}
