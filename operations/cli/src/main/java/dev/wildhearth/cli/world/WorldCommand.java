package dev.wildhearth.cli.world;

import dev.wildhearth.cli.undo.WorldRestoreCommand;
import picocli.CommandLine.Command;

/** Commands on the stored world of a running cluster. */
@Command(
        name = "world",
        description = "Generates the world, counts its items, or compares its copies.",
        subcommands = {
            WorldRestoreCommand.class,
            GenerateCommand.class,
            CensusCommand.class,
            CompareCopiesCommand.class,
            BranchesCommand.class,
            ChooseBranchCommand.class
        })
public final class WorldCommand {}
