package dev.wildhearth.cli.world;

import picocli.CommandLine.Command;

/** Commands on the stored world of a running cluster. */
@Command(
        name = "world",
        description = "Generates the world, counts its items, or compares its copies.",
        subcommands = {
            GenerateCommand.class,
            CensusCommand.class,
            CompareCopiesCommand.class,
            BranchesCommand.class,
            ChooseBranchCommand.class
        })
public final class WorldCommand {}
