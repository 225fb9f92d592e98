package dev.wildhearth.bench.bot;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.bot.BotDriver;
import dev.wildhearth.client.bot.BotState;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.BlockPosition;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** One bot's actions of the type {@code plugin}. */
record PluginBehaviour(BotSession session, BotDriver driver) {
    /** Returns false if the driver finds no valid edit for the scenario's action {@code name}. */
    boolean performAction(String name, ScheduledEdit edit) {
        Position position = session.client().getPosition().orElseThrow();
        Optional<Action> choice = driver.chooseAction(
                name,
                new BotState(
                        session.player().getId(), position, session.inventory().getSlots(), session.random()));
        choice.ifPresent(action -> {
            Position anchor = Objects.requireNonNullElse(action.anchor(), position);
            long chunkId = new BlockPosition(anchor.getX(), anchor.getY(), anchor.getZ())
                    .getChunkId()
                    .value();
            String reportedName =
                    session.shard().population().getScenario().plugin().getActionName(action.actionId());
            session.submitEdit(
                    new ScheduledEdit(
                            edit.scheduledMicros(), edit.groupIndex(), edit.type(), reportedName, List.of(chunkId)),
                    action,
                    result -> driver.handleResult(action, result));
        });
        return choice.isPresent();
    }
}
