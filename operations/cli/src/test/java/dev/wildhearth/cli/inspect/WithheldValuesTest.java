package dev.wildhearth.cli.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WithheldValuesTest {
    private static final long ERASED_ID = 42;
    private static final long OTHER_ID = 7;

    @Test
    void withholdsAMachineWithTheConfigurationThatAnErasedPlayerWrote() {
        ResourceDelta shownDelta = createDelta(OTHER_ID, List.of(createMachineWrite(1), createMachineWrite(2)));
        var values = new WithheldValues(new ErasedPlayers(Set.of(ERASED_ID)), List.of(shownDelta));

        values.onRecord(
                0,
                new AuditRecord(
                        1, 0, ResourceDelta.CODEC.encode(createDelta(ERASED_ID, List.of(createMachineWrite(1))))));

        assertThat(AuditEntry.of(2, 0, shownDelta, values.createFilter(shownDelta, 2))
                        .changes())
                .map(change -> change.required("kind").asText())
                .containsExactly("withheld", "machine");
    }

    private static Mutation createMachineWrite(int configuration) {
        return new Mutation.SetMachine(
                5,
                Optional.of(new Machine(100, "pump", new Machine.Schedule(1, 0), new byte[] {(byte) configuration})));
    }

    private static ResourceDelta createDelta(long playerId, List<Mutation> mutations) {
        return new ResourceDelta(
                ResourceId.ofChunk(0, 0),
                1,
                new FencingToken(1),
                new ResourceDelta.Cause(playerId, 1, 1, 1),
                mutations);
    }
}
