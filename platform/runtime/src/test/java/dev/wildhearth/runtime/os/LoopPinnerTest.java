package dev.wildhearth.runtime.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class LoopPinnerTest {
    @Test
    void pinsOnlyGroupMembersAndReleasesThemWhenIdle() throws Exception {
        assumeTrue(LinuxScheduler.IS_AVAILABLE);
        var scheduler = new LinuxScheduler();
        BitSet allCpus = scheduler.getAffinity(LinuxScheduler.getCurrentThreadId());
        assumeTrue(allCpus.cardinality() > 1);
        var pinner = new LoopPinner();
        try (var member = Executors.newSingleThreadExecutor(new AffinityGroup().createThreadFactory("member"));
                var child = Executors.newSingleThreadExecutor()) {
            int memberId = member.submit(LinuxScheduler::getCurrentThreadId).get();

            pinner.assignCpus(createLoads(allCpus, 0.6), 1);
            int childId = member.submit(() ->
                            child.submit(LinuxScheduler::getCurrentThreadId).get())
                    .get();
            pinner.assignCpus(createLoads(allCpus, 0.6), 1);

            assertThat(scheduler.getAffinity(memberId).cardinality()).isOne();
            assertThat(scheduler.getAffinity(childId)).isEqualTo(allCpus);

            pinner.assignCpus(createLoads(allCpus, 0.1), 1);

            assertThat(scheduler.getAffinity(memberId)).isEqualTo(allCpus);
        }
        assertThat(scheduler.readSpareNanos().keySet())
                .containsAll(allCpus.stream().boxed().toList());
    }

    private static SortedMap<Integer, Double> createLoads(BitSet cpus, double load) {
        var loadsByCpu = new TreeMap<Integer, Double>();
        cpus.stream().forEach(cpu -> loadsByCpu.put(cpu, load));
        return loadsByCpu;
    }
}
