package dev.wildhearth.launcher.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.Role;
import dev.wildhearth.testing.KnownBug;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActivationReportsTest {
    /** The rollout completed at 500. A time of 100 is from a lagging clock, and one of 900 from a node that was down. */
    @ParameterizedTest
    @CsvSource({
        "500 900, 100 501 502, 500",
        "500, 100 501, 500",
        "500, 100, 500",
        "500, 900 900 900, 500",
        "500, '', 500",
        "900, 502 100 501, 501",
        "900, 501 502, 502",
        "'', 900 100 501, 501",
        "'', 900 501, 501",
        "'', 501, 501",
        "100 500, 501 502 503, 100"
    })
    void selectsTimeOfEarliestWorkerOrMedianLockReplica(String workerMillis, String lockMillis, long expectedMillis) {
        var reports = new ActivationReports();
        addReports(reports, Role.WORKER, workerMillis);
        addReports(reports, Role.LOCK, lockMillis);

        assertThat(reports.selectActivation(3).wallClockMillis()).isEqualTo(expectedMillis);
    }

    @Test
    @KnownBug(id = "backup-30", failure = "expected: 500L\\s+but was: 10300L")
    void selectsTimeOfOnlyNodeThatWasRunningAtTheRollout() {
        var reports = new ActivationReports();
        addReports(reports, Role.WORKER, "22100");
        addReports(reports, Role.LOCK, "500 10300");

        assertThat(reports.selectActivation(3).wallClockMillis()).isEqualTo(500);
    }

    private static void addReports(ActivationReports reports, Role role, String millisList) {
        Pattern.compile("\\d+")
                .matcher(millisList)
                .results()
                .forEach(
                        millis -> reports.addReport(role, new PluginActivation(1, "", Long.parseLong(millis.group()))));
    }
}
