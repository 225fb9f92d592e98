package dev.wildhearth.cli.player;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cli.inspect.Arguments;
import dev.wildhearth.cli.inspect.PlayerExportCommand;
import dev.wildhearth.cli.inspect.PlayerReport;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ErasureList;
import dev.wildhearth.launcher.PlayerEraser;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Commands for a player's requests about their data. */
@Command(
        name = "player",
        description = "Exports or erases all that is stored about a player.",
        subcommands = PlayerExportCommand.class)
public final class PlayerCommand {
    @Command(name = "erase", description = "Destroys a player's items and data, and refuses the id for good.")
    void erasePlayer(
            @Mixin DirectoryOption directoryOption,
            @Option(
                            names = "--player",
                            required = true,
                            paramLabel = "ID",
                            converter = Arguments.PlayerId.class,
                            description = "The player id.")
                    ResourceId recordId,
            @Option(names = "--apply", description = "Erases the player. Without it, nothing changes.")
                    boolean isApplied) {
        long playerId = recordId.getPlayerId();
        try (Cluster cluster = directoryOption.openCluster()) {
            AdminSession session = AdminSession.open(cluster);
            var eraser = new PlayerEraser(cluster, session);
            eraser.requireClusterVersion();
            PlayerRecord player = PlayerReport.readExistingPlayer(session, recordId);
            if (isApplied) {
                eraser.erasePlayer(playerId);
                directoryOption
                        .getOutput()
                        .printf(
                                "Erased player %d. Restores need a current copy of %s.%n",
                                playerId, cluster.getDirectory().root().resolve(ErasureList.FILE_NAME));
            } else {
                directoryOption
                        .getOutput()
                        .printf(
                                "Would erase player %d%s: item_count=%d data_key_count=%d other_resource_count=%d%nNothing has changed. Add --apply to erase the player, which cannot be undone.%n",
                                playerId,
                                player.isErased() ? " again" : "",
                                player.getInventory().getSlots().stream()
                                        .mapToLong(ItemStack::count)
                                        .sum(),
                                player.listCustomKeys("").size(),
                                eraser.previewErasure(playerId).size());
            }
        }
    }

    @Command(
            name = "sync-erasures",
            description =
                    "Erases the players that DIR/erasures.json lists, and lists those that the cluster has erased.")
    void syncErasures(@Mixin DirectoryOption directoryOption) {
        try (Cluster cluster = directoryOption.openCluster()) {
            List<Long> erasedIds = new PlayerEraser(cluster, AdminSession.open(cluster)).syncErasures();
            directoryOption.getOutput().println("The cluster and the list agree: newly_erased_player_ids=" + erasedIds);
        }
    }
}
