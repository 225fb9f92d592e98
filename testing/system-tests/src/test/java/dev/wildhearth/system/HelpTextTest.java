package dev.wildhearth.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cli.Main;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class HelpTextTest {
    @Test
    void showsNoDefaultForOptionWithoutOne() {
        assertThat(streamCommands(Main.createCommandLine()))
                .anyMatch(command -> command.getCommandName().equals("demo"))
                .allSatisfy(command -> assertThat(command.getUsageMessage()).doesNotContain("Optional.empty"));
    }

    private static Stream<CommandLine> streamCommands(CommandLine command) {
        return Stream.concat(
                Stream.of(command), command.getSubcommands().values().stream().flatMap(HelpTextTest::streamCommands));
    }
}
