package dev.wildhearth.cli.world;

import picocli.CommandLine.Command;

/** Commands on the stored world of a running cluster. */
@Command(
        name = "world",
        description = "Generates the world or counts its items.",
        subcommands = {GenerateCommand.class, CensusCommand.class})
public final class WorldCommand {}
