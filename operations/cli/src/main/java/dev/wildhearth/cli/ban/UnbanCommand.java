package dev.wildhearth.cli.ban;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Lifts a player's ban, and resumes the player's machines. */
@Command(name = "unban", description = "Lifts a player's ban, and resumes the player's machines.")
public final class UnbanCommand implements Callable<Integer> {
    @Mixin
    private final DirectoryOption directory = new DirectoryOption();

    @Mixin
    private final BanTarget target = new BanTarget();

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean wasBanned = target.setBan(directory, Optional::empty);
        directory.getOutput().println("Player " + target.playerId + " " + describeResult(wasBanned));
        return 0;
    }

    private String describeResult(boolean wasBanned) {
        if (isPlayerErased()) {
            return "was erased, and still cannot log in. No ban suspends the player's machines.";
        }
        return wasBanned ? "is no longer banned." : "is not banned.";
    }

    private boolean isPlayerErased() {
        try (Cluster cluster = directory.openCluster()) {
            return ((PlayerRecord) AdminSession.open(cluster).readResource(ResourceId.ofPlayer(target.playerId)))
                    .isErased();
        }
    }
}
