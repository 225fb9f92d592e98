package dev.wildhearth.worker.scheduling;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Every tenth edit has a false age, whose trend is the opposite of the others'. */
class LargeEditShedderTest {
    @Test
    void shedsNothingWhileTrueAgesFall() {
        assertThat(shedsEdits(millis -> 4000 - millis, millis -> 1000 * millis)).isFalse();
    }

    @Test
    void shedsWhileTrueAgesRise() {
        assertThat(shedsEdits(millis -> millis, millis -> 1000 * (4000 - millis)))
                .isTrue();
    }

    private static boolean shedsEdits(LongUnaryOperator trueAgeMillis, LongUnaryOperator falseAgeMillis) {
        var shedder = new LargeEditShedder();
        for (long millis = 0; millis < 2000; millis += 10) {
            long ageMillis = (millis % 100 == 0 ? falseAgeMillis : trueAgeMillis).applyAsLong(millis);
            shedder.recordDispatch(MILLISECONDS.toNanos(ageMillis), MILLISECONDS.toNanos(millis));
        }
        return shedder.isOverdue(0);
    }
}
