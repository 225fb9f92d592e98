package dev.wildhearth.cli.ban;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.world.Ban;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Disconnects a player, who may log in again. */
@Command(name = "kick", description = "Disconnects a player, who may log in again.")
public final class KickCommand implements Callable<Integer> {
    @Mixin
    private final DirectoryOption directory = new DirectoryOption();

    @Mixin
    private final BanTarget target = new BanTarget();

    @Option(names = "--reason", paramLabel = "TEXT", description = "Shown to the player; at most 200 characters.")
    private String reason = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        target.setBan(directory, () -> Optional.of(Ban.createKick(reason)));
        directory.getOutput().println("Kicked player " + target.playerId + ".");
        return 0;
    }
}
