package dev.wildhearth.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A JVM can come to have two equal {@link MethodType}s, which {@code invokeExact} compares by identity. */
class DuplicateMethodTypeTest {
    record Sample(String name, int count, @Since(2) long total) {}

    /** Derives a codec, empties the JDK's table of interned types, and then uses the codec for the first time. */
    static final class Program {
        public static void main(String[] arguments) throws ReflectiveOperationException {
            Codec<Sample> codec = Codecs.derive(Sample.class);
            Field internTable = MethodType.class.getDeclaredField("internTable");
            internTable.setAccessible(true);
            ((Set<?>) internTable.get(null)).clear();
            System.out.print(codec.decode(codec.encode(new Sample("stone", 3, 0))));
        }

        private Program() {}
    }

    @Test
    void codecWorksAfterItsMethodTypesHaveLeftTheInternTable() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/java.lang.invoke=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Program.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(output).endsWith(new Sample("stone", 3, 0).toString());
        assertThat(process.waitFor()).isZero();
    }
}
