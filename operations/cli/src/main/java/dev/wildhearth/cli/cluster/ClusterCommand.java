package dev.wildhearth.cli.cluster;

import picocli.CommandLine.Command;

/** Groups the commands that manage a cluster's nodes. */
@Command(
        name = "cluster",
        description = "Creates, starts, inspects, changes and stops a cluster.",
        subcommands = {
            InitCommand.class,
            UpCommand.class,
            StatusCommand.class,
            DownCommand.class,
            RestartCommand.class,
            UpgradeCommand.class,
            FinalizeCommand.class,
            ExportCommand.class,
            ManifestsCommand.class,
            TargetsCommand.class,
            AddCommand.class,
            RemoveCommand.class,
            TransferLeadershipCommand.class,
            ForceRejoinCommand.class,
            AcceptRollbackCommand.class,
        })
public final class ClusterCommand {}
