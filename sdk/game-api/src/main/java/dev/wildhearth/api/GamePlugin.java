package dev.wildhearth.api;

/** Adds rules to the game. Workers find implementations with {@link java.util.ServiceLoader}. */
public interface GamePlugin {
    void registerRules(GameRegistry registry);
}
