package dev.wildhearth.client.bot;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.protocol.Position;
import java.util.List;
import java.util.Optional;

/**
 * Chooses a plug-in's own actions for one bot of {@code wildhearth bench}. Each bot creates an instance with the public
 * constructor without parameters, and calls it on its event loop, which it shares with other bots. No method may block.
 */
public interface BotDriver {
    /** Returns the listeners that keep this bot's view, such as a {@code WorldView}. It is called once, before the login. */
    default List<ClientListener> listListeners() {
        return List.of();
    }

    /** Returns an edit for the scenario's action {@code name}, or empty if none is valid in the bot's view. */
    Optional<Action> chooseAction(String name, BotState bot);

    /** Reports the result of an {@code action} that {@link #chooseAction} has returned. */
    default void handleResult(Action action, EditResult result) {}

    /** Returns the edit for the scenario's set-up step {@code name}, which an administrator at {@code position} submits. */
    default Action createSetupAction(String name, Position position) {
        throw new IllegalArgumentException("the driver has no set-up step: name=" + name);
    }
}
