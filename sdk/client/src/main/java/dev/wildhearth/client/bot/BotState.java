package dev.wildhearth.client.bot;

import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What every bot knows when it chooses an action.
 *
 * @param inventory the slots by index; those after the last used one may be missing
 * @param random seeded by the scenario and the player
 */
public record BotState(long playerId, Position position, List<Items> inventory, RandomGenerator random) {}
