package dev.wildhearth.bench.bot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.bench.Scenarios;
import dev.wildhearth.bench.layout.ChunkPoint;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.model.Population;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.client.EditResult.Status;
import dev.wildhearth.world.BlockPosition;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BuildingSitesTest {
    private record PendingEdit(BuildingSites owner, BuildingSites.Site site) {}

    @Test
    void choosesOnlyValidEditsWhileMostAreRefused() {
        Scenario scenario = Scenarios.createScenario();
        List<BuildingSites> players = new Population(scenario, WorldLayout.computeForBots(scenario))
                .getPlayers("first").stream().map(BuildingSites::new).toList();
        var random = new SplittableRandom(1);
        var occupiedPositions = new HashSet<BlockPosition>();
        var pendingEdits = new ArrayDeque<PendingEdit>();
        for (int editIndex = 0; editIndex < 20_000; editIndex++) {
            BuildingSites player = players.get(random.nextInt(players.size()));
            pendingEdits.add(new PendingEdit(player, player.reserveSite(new ChunkPoint(random.nextInt(2), 0))));
            if (pendingEdits.size() > 500) {
                PendingEdit edit = pendingEdits.remove();
                BlockPosition position = edit.site().position();
                Status status =
                        List.of(Status.SAVED, Status.EXPIRED, Status.NOT_SENT).get(random.nextInt(3));
                if (status == Status.SAVED) {
                    assertThat(
                                    edit.site().isOccupied()
                                            ? occupiedPositions.remove(position)
                                            : occupiedPositions.add(position))
                            .isTrue();
                }
                edit.owner().releaseSite(edit.site(), status);
            }
        }

        assertThat(occupiedPositions).as("placed blocks are broken again").hasSizeBetween(1, 1000);
    }
}
