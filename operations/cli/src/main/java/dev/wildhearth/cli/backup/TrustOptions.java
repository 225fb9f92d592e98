package dev.wildhearth.cli.backup;

import dev.wildhearth.backup.BackupTrust;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Selects whose jars and cluster file a restore takes from a backup. */
final class TrustOptions {
    static final String AUTHORITY_DESCRIPTION = "Requires the signature of the cluster whose keys/ca.crt is FILE.";

    static final class Choice {
        @Option(names = "--authority", paramLabel = "FILE", description = AUTHORITY_DESCRIPTION)
        @Nullable
        Path authorityFile;

        @Option(
                names = "--accept-unsigned",
                description = "Uses the backup's data, jars and cluster file without proof of their origin.")
        boolean acceptsUnsigned;
    }

    @CommandLine.ArgGroup
    private @Nullable Choice choice;

    BackupTrust loadTrust() {
        if (choice == null) {
            return BackupTrust.NO_CODE;
        }
        if (choice.authorityFile != null) {
            return BackupTrust.loadAuthorities(choice.authorityFile);
        }
        return choice.acceptsUnsigned ? BackupTrust.ANY_CODE : BackupTrust.NO_CODE;
    }
}
