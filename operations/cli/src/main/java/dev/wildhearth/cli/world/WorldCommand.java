package dev.wildhearth.cli.world;

import dev.wildhearth.cli.schematic.WorldExportCommand;
import dev.wildhearth.cli.schematic.WorldImportCommand;
import dev.wildhearth.cli.undo.WorldRestoreCommand;
import picocli.CommandLine.Command;

/** Commands on the stored world of a running cluster. */
@Command(
        name = "world",
        description = "Generates, imports or exports the world, counts its items, or compares its copies.",
        subcommands = {
            WorldRestoreCommand.class,
            WorldImportCommand.class,
            WorldExportCommand.class,
            GenerateCommand.class,
            CensusCommand.class,
            CompareCopiesCommand.class,
            BranchesCommand.class,
            ChooseBranchCommand.class
        })
public final class WorldCommand {}
