package dev.wildhearth.world;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasedPlayersTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4096, 4097, 9000})
    void readsEveryEntryAcrossPages(int playerCount) {
        Resource counter = Resource.createInitial(ErasedPlayers.COUNTER_ID);
        var pages = new HashMap<ResourceId, Resource>();
        Set<Long> expectedIds = LongStream.range(0, playerCount)
                .mapToObj(index -> ResourceId.MAX_PLAYER_ID - index)
                .collect(Collectors.toSet());

        for (long playerId : expectedIds) {
            pages.computeIfAbsent(ErasedPlayers.getOpenPageId(counter), Resource::createInitial)
                    .apply(ErasedPlayers.createEntry(playerId));
            counter.apply(ErasedPlayers.createIncrement(counter));
        }

        assertThat(ErasedPlayers.readFrom(counter, id -> requireNonNull(pages.get(id)))
                        .playerIds())
                .isEqualTo(expectedIds);
        assertThat(pages).hasSize(Math.ceilDiv(playerCount, 4096));
    }
}
