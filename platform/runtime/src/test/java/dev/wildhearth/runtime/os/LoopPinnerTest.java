package dev.wildhearth.runtime.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class LoopPinnerTest {
    @Test
    void pinsOnlyGroupMembersAndReleasesThemWhenIdle() throws Exception {
        assumeTrue(LinuxScheduler.IS_AVAILABLE);
        var scheduler = new LinuxScheduler();
        BitSet allCpus = scheduler.getAffinity(LinuxScheduler.getCurrentThreadId());
        assumeTrue(allCpus.cardinality() > 1);
        var pinner = new LoopPinner(false);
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

    @Test
    void shortensTimeSliceOfGroupMembersOnly() throws Exception {
        assumeTrue(LinuxScheduler.IS_AVAILABLE);
        BitSet allCpus = new LinuxScheduler().getAffinity(LinuxScheduler.getCurrentThreadId());
        try (var member = Executors.newSingleThreadExecutor(new AffinityGroup().createThreadFactory("member"));
                var other = Executors.newSingleThreadExecutor()) {
            assumeTrue(other.submit(() -> TimeSlice.trySetDuration(Duration.ofMillis(7)))
                    .get());
            assumeTrue(other.submit(LoopPinnerTest::readSliceNanos).get() == 7_000_000, "needs Linux 6.12");
            assertThat(member.submit(LoopPinnerTest::readSliceNanos).get()).isGreaterThan(300_000);

            new LoopPinner(true).assignCpus(createLoads(allCpus, 0.1), 1);

            assertThat(member.submit(LoopPinnerTest::readSliceNanos).get()).isEqualTo(300_000);
            assertThat(other.submit(LoopPinnerTest::readSliceNanos).get()).isEqualTo(7_000_000);
        }
    }

    @Test
    void keepsRaisedPriorityWhenItShortensTimeSlices() throws Exception {
        try (var member = Executors.newSingleThreadExecutor(new AffinityGroup().createThreadFactory("member"))) {
            assumeTrue(member.submit(LoopPinner::tryRaiseCurrentPriority).get(), "needs a privilege");
            int memberId = member.submit(LinuxScheduler::getCurrentThreadId).get();

            new LoopPinner(true).assignCpus(createLoads(new LinuxScheduler().getAffinity(memberId), 0.1), 1);

            assertThat(LinuxScheduler.readNiceValue(memberId)).isEqualTo(-5);
        }
    }

    /** Returns the time slice of the calling thread, or 0 if the kernel does not report it. */
    private static long readSliceNanos() throws IOException {
        Path file = Path.of("/proc/thread-self/sched");
        Matcher matcher =
                Pattern.compile("se\\.slice\\s*:\\s*(\\d+)").matcher(Files.exists(file) ? Files.readString(file) : "");
        return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    }

    private static SortedMap<Integer, Double> createLoads(BitSet cpus, double load) {
        var loadsByCpu = new TreeMap<Integer, Double>();
        cpus.stream().forEach(cpu -> loadsByCpu.put(cpu, load));
        return loadsByCpu;
    }
}
