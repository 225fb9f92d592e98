package dev.wildhearth.harness;

import dev.wildhearth.cli.CommandProvider;
import java.util.List;

/** The commands that only the full archive has. */
public final class HarnessCommands implements CommandProvider {
    @Override
    public List<Class<?>> listCommands() {
        return List.of(
                DemoCommand.class,
                BenchCommand.class,
                BotsCommand.class,
                VerifyCommand.class,
                CompareCommand.class,
                SimulateCommand.class);
    }
}
