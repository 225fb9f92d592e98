package dev.wildhearth.bench.run;

import dev.wildhearth.bench.audit.ClusterAudit;
import dev.wildhearth.bench.cluster.NodeRestarter;
import dev.wildhearth.bench.cluster.Parallel;
import dev.wildhearth.bench.metrics.Measurements;
import dev.wildhearth.bench.report.Report;
import dev.wildhearth.bench.result.RunResults;
import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.checker.format.EvidenceFiles;
import dev.wildhearth.evidence.Verifier;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The checker's result for a run's evidence, and the report that includes it. */
public record Verification(CheckResult checkResult, Report report) {
    /** Restarts storage, and exports it and the lease journals into {@code historyDirectory}. */
    public static void collectEvidence(NodeRestarter restarter, Path historyDirectory) {
        restarter.crashAndRestart(EnumSet.of(Role.COMMITLOG, Role.CHUNKSTORE));
        restarter.log().printProgress("Exporting storage");
        DurableFiles.deleteRecursively(historyDirectory.resolve(EvidenceFiles.FINAL_STATE));
        ClusterAudit.collectStorage(restarter.cluster(), historyDirectory);
    }

    /** Merges and checks everything that is recorded under {@code directories}. */
    public static Verification verifyRun(List<Path> directories, Optional<Path> externalFaultsFile) throws IOException {
        RunResults results = RunResults.loadResults(directories, externalFaultsFile);
        List<Path> evidenceDirectories = RunResults.findFiles(directories, EvidenceFiles.HISTORY_SUFFIX).stream()
                .map(DurableFiles::getParent)
                .distinct()
                .toList();
        var check = CompletableFuture.supplyAsync(() -> Verifier.verify(evidenceDirectories));
        Measurements measurements = Measurements.mergeResults(results);
        CheckResult checkResult = Parallel.awaitResult(check);
        return new Verification(
                checkResult,
                Report.createReport(
                        results,
                        measurements,
                        checkResult.getInvariants(),
                        checkResult.violations().stream().map(String::valueOf).toList()));
    }
}
