package dev.wildhearth.cluster.edit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Preconditions;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RequestsCodecTest {
    private static final Actor ACTOR = new Actor(1, new BlockPosition(1, 2, 3), List.of("admin"));

    private final RequestsCodec codec = new RequestsCodec();

    @Test
    void sharesOnlyAnEqualActorOfTheSameEpoch() {
        var message = new EditProtocol.Requests(List.of(
                createEdit(ACTOR, 1, 1),
                createEdit(ACTOR, 1, 2),
                createEdit(ACTOR, 2, 3),
                createEdit(new Actor(1, ACTOR.position(), List.of()), 2, 4),
                new PlayerRequest.SavePosition(
                        5, 1, 2, new Mutation.SetTravelOrigin(ACTOR.position(), 9), 3, true, false),
                createEdit(ACTOR, 2, 6)));

        EditProtocol.Requests decoded = codec.decode(codec.encode(message));

        assertThat(decoded).usingRecursiveComparison().isEqualTo(message);
        assertThat(((PlayerRequest.Edit) decoded.requests().get(1)).actor())
                .isSameAs(((PlayerRequest.Edit) decoded.requests().get(0)).actor());
    }

    @Test
    void refusesAbbreviatedFirstRequest() {
        assertThatThrownBy(() -> codec.decode(new byte[] {1, 1, 0, 0, 0, 0, 0, 0}))
                .isInstanceOf(DecodingException.class);
    }

    private static PlayerRequest createEdit(Actor actor, long epoch, int number) {
        return new PlayerRequest.Edit(
                10L + number,
                actor,
                epoch,
                7,
                number,
                20 + number,
                new byte[number],
                new Preconditions(
                        List.of(new Preconditions.ExpectedBlock(
                                -1, 2, 3, number, Optional.of(List.of(new Preconditions.ExpectedItems(4, 5, 6))))),
                        number),
                ResourceId.ofChunk(number, 7),
                number == 2,
                number % 2 == 1,
                number == 1,
                List.of(PlayerRequest.Pace.values()).get(number % 3),
                number % 4 * 1500);
    }
}
