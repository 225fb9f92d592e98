package dev.wildhearth.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionEditTest {
    private static final BlockPosition START = new BlockPosition(40, 200, 40);
    private static final BlockPosition LOBBY = new BlockPosition(900, 200, 900);
    private static final Actor PLAYER = new Actor(1, START, List.of());

    private final List<BlockPosition> positions = new ArrayList<>();

    @Test
    void givesEachRuleTheDestinationOfAnEarlierRulesTeleport() {
        var world = new TestWorld(registry -> {
            registry.addLoginRule(2000, transaction -> transaction.teleportPlayer(PLAYER.playerId(), LOBBY));
            registry.addLoginRule(
                    2001, transaction -> positions.add(transaction.getActor().position()));
            registry.addLogoutRule(2002, transaction -> transaction.teleportPlayer(PLAYER.playerId(), START));
            registry.addLogoutRule(
                    2003, transaction -> positions.add(transaction.getActor().position()));
        });

        world.logIn(PLAYER);
        world.erasePlayer(PLAYER.playerId());

        assertThat(positions).containsExactly(LOBBY, START);
    }

    @Test
    void erasureSkipsALogoutRuleThatExceedsAQuota() {
        var world = new TestWorld(Quotas.DEFAULTS.withEntities(1, 256), registry -> {
            for (int ruleId = 2000; ruleId < 2002; ruleId++) {
                registry.addLogoutRule(
                        ruleId, transaction -> transaction.spawnEntity(1, EntityPosition.ofBlock(START), 2));
            }
        });
        world.logIn(PLAYER);

        assertThat(world.erasePlayer(PLAYER.playerId())).isEqualTo(Outcome.SAVED);
        assertThat(world.listEntities()).hasSize(1);
    }
}
