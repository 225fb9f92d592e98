package dev.wildhearth.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.Disk;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Run more seeds with {@code -Dconsensus.firstSeed=N -Dconsensus.seedCount=N}. Odd seeds start with 5 replicas. */
class RandomFaultTest {
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("consensus.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("consensus.seedCount", 60));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void keepsOneHistoryAndRecovers(long seed) {
        new RandomFaultRun(seed, seed % 2 == 0 ? 3 : 5, UnaryOperator.identity()).runToCompletion();
    }

    @Test
    void replaysSeedExactly() {
        assertThat(new RandomFaultRun(7, 5, UnaryOperator.identity()).runToCompletion())
                .isEqualTo(new RandomFaultRun(7, 5, UnaryOperator.identity()).runToCompletion());
    }

    @Test
    void detectsAcknowledgementWithoutFsync() {
        var run = new RandomFaultRun(0, 3, disk -> disableSync(Disk.class, disk));

        assertThatThrownBy(run::runToCompletion)
                .satisfiesAnyOf(
                        failure -> assertThat(failure).hasStackTraceContaining("committed command was lost"),
                        failure -> assertThat(failure).hasMessageContaining("corruption count of undamaged node"));
    }

    /** Wraps a disk or file so that {@link Disk.File#sync} does nothing. */
    private static <T> T disableSync(Class<T> type, T target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        Object result = method.getName().equals("sync") ? null : method.invoke(target, arguments);
                        return result instanceof Disk.File file ? disableSync(Disk.File.class, file) : result;
                    } catch (InvocationTargetException exception) {
                        throw exception.getCause();
                    }
                }));
    }
}
