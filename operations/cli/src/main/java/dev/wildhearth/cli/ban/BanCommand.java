package dev.wildhearth.cli.ban;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.runtime.config.Durations;
import dev.wildhearth.world.Ban;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Disconnects a player and refuses further logins. */
@Command(name = "ban", description = "Disconnects a player and refuses further logins.")
public final class BanCommand implements Callable<Integer> {
    @Mixin
    private final DirectoryOption directory = new DirectoryOption();

    @Mixin
    private final BanTarget target = new BanTarget();

    @Option(names = "--reason", paramLabel = "TEXT", description = "Shown to the player; at most 200 characters.")
    private String reason = "";

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "How long the ban lasts. Default: until it is lifted.")
    private @Nullable Duration duration;

    @Option(names = "--suspend-machines", description = "Also stops the player's machines while the ban lasts.")
    private boolean suspendsMachines;

    @Override
    public Integer call() throws IOException, InterruptedException {
        target.setBan(
                directory,
                () -> Optional.of(
                        new Ban(Ban.computeEnd(System.currentTimeMillis(), duration), suspendsMachines, reason)));
        directory
                .getOutput()
                .println("Banned player " + target.playerId
                        + (duration == null ? "" : " for " + Durations.formatDuration(duration))
                        + (suspendsMachines ? ", and suspended the player's machines." : "."));
        return 0;
    }
}
