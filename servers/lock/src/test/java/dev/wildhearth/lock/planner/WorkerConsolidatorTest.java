package dev.wildhearth.lock.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import java.util.Collections;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerConsolidatorTest {
    @Test
    void usesOneWorkerOnlyWhileHandoversOutweighEdits() {
        PlannerFixture fixture = createFixture(4, 0.5);

        fixture.runSeconds(5);
        Set<NodeId> owners = fixture.getWorkerRates().keySet();
        assertThat(owners).hasSize(1);
        fixture.runSeconds(30);
        assertThat(fixture.getWorkerRates().keySet()).isEqualTo(owners);

        fixture.distantAreasPerEdit = 0.1;
        fixture.runSeconds(40);
        assertThat(fixture.getWorkerRates()).hasSize(4);
        assertThat(Collections.max(fixture.getWorkerRates().values()))
                .isLessThan(2 * Collections.min(fixture.getWorkerRates().values()));
    }

    @ParameterizedTest
    @CsvSource({"12, 0.5, 1", "4, 0.1, 1", "4, 0.5, 0.1"})
    void keepsAllWorkersIfOneWouldHaveMoreWork(int workerCount, double distantAreasPerEdit, double contendedFraction) {
        PlannerFixture fixture = createFixture(workerCount, distantAreasPerEdit);
        fixture.contendedFraction = contendedFraction;

        fixture.runSeconds(10);

        assertThat(fixture.getWorkerRates()).hasSize(workerCount);
    }

    private static PlannerFixture createFixture(int workerCount, double distantAreasPerEdit) {
        var fixture = new PlannerFixture(workerCount, 512);
        fixture.addHomes(500, 512);
        fixture.distantAreasPerEdit = distantAreasPerEdit;
        return fixture;
    }
}
