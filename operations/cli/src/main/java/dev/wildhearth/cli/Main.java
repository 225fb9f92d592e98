package dev.wildhearth.cli;

import dev.wildhearth.cli.backup.BackupCommand;
import dev.wildhearth.cli.ban.BanCommand;
import dev.wildhearth.cli.ban.KickCommand;
import dev.wildhearth.cli.ban.UnbanCommand;
import dev.wildhearth.cli.cluster.ClusterCommand;
import dev.wildhearth.cli.inspect.AuditCommand;
import dev.wildhearth.cli.inspect.InspectCommand;
import dev.wildhearth.cli.keys.KeysCommand;
import dev.wildhearth.cli.keys.TokenCommand;
import dev.wildhearth.cli.node.NodeCommand;
import dev.wildhearth.cli.player.PlayerCommand;
import dev.wildhearth.cli.plugin.PluginsCommand;
import dev.wildhearth.cli.undo.UndoCommand;
import dev.wildhearth.cli.world.WorldCommand;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.Durations;
import dev.wildhearth.runtime.transport.NameResolution;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.ServiceLoader;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code wildhearth} command. */
@Command(
        name = "wildhearth",
        description = "Runs and operates a Wildhearth world.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        usageHelpWidth = 100,
        scope = CommandLine.ScopeType.INHERIT,
        versionProvider = Main.ManifestVersion.class,
        subcommands = {
            ClusterCommand.class,
            NodeCommand.class,
            ConsoleCommand.class,
            WorldCommand.class,
            PluginsCommand.class,
            BackupCommand.class,
            AuditCommand.class,
            UndoCommand.class,
            InspectCommand.class,
            KickCommand.class,
            BanCommand.class,
            UnbanCommand.class,
            PlayerCommand.class,
            KeysCommand.class,
            TokenCommand.class,
        })
public final class Main {
    static final class ManifestVersion implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"wildhearth " + Main.class.getPackage().getImplementationVersion()};
        }
    }

    private Main() {}

    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        NameResolution.disableCache();
        CommandLine commandLine = createCommandLine();
        try {
            System.exit(commandLine.execute(arguments));
        } catch (LinkageError e) {
            Failures.reportFailure(e, commandLine.getErr());
            System.exit(CommandLine.ExitCode.SOFTWARE);
        }
    }

    public static CommandLine createCommandLine() {
        var commandLine = new CommandLine(new Main());
        // Converters and settings reach only the subcommands that exist when they are set.
        for (CommandProvider provider : ServiceLoader.load(CommandProvider.class)) {
            provider.listCommands().forEach(commandLine::addSubcommand);
        }
        commandLine
                .registerConverter(NodeId.class, createConverter(NodeId::parse))
                .registerConverter(Duration.class, createConverter(Durations::parseDuration))
                .registerConverter(Path.class, createConverter(Main::parseLocalPath))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((failure, command, _) -> {
                    Failures.reportFailure(failure, command.getErr());
                    return CommandLine.ExitCode.SOFTWARE;
                });
        commandLine
                .getCommandSpec()
                .usageMessage()
                .footer("In a source checkout, `test` runs all checks and `package --output DIR` builds the archives.");
        return commandLine;
    }

    /** Refuses what would otherwise name a local directory such as {@code s3:} or {@code ~}. */
    private static Path parseLocalPath(String text) {
        if (text.matches("(?s)([\\w.@+-]+:/|~(/|$)).*")) {
            throw new IllegalArgumentException(
                    "expected a local path, not a URL, a remote path or an unexpanded ~: value=" + text);
        }
        return Path.of(text);
    }

    private static <T> CommandLine.ITypeConverter<T> createConverter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        };
    }
}
