package dev.wildhearth.backup;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;

/**
 * What a restore tells the hosts that load its stores, so that they accept no backup that it would have refused.
 *
 * @param authorities the trusted certificates, in Base64
 * @param unsignedFileCount the number of change files of earlier releases of which the restore has warned
 * @param logIncarnation the one that has assigned the restored position, or 0 if it is unknown
 * @param clusterVersion that of the restored point, or 0 if it is unknown; a finalization takes no position
 * @param pendingPlayerIds the players who are banned until the cluster has erased them
 */
record LoadPlan(
        List<String> authorities,
        boolean acceptsUnsigned,
        int unsignedFileCount,
        long logIncarnation,
        int clusterVersion,
        List<Long> pendingPlayerIds) {
    private static final String FILE_NAME = "plan.json";
    private static final ObjectMapper MAPPER =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    /** Fails unless {@code trust} accepts the data of {@code point}. */
    static LoadPlan create(RestorePoint point, BackupTrust trust, Collection<Long> pendingPlayerIds)
            throws IOException {
        var authorities = new ArrayList<String>();
        try {
            for (X509Certificate authority : trust.getAuthorities()) {
                authorities.add(Base64.getEncoder().encodeToString(authority.getEncoded()));
            }
        } catch (CertificateException e) {
            throw new IOException("cannot encode an authority's certificate: " + e, e);
        }
        return new LoadPlan(
                authorities,
                trust.acceptsUnsigned(),
                point.requireTrustedData(trust),
                point.findIncarnation(),
                point.requireClusterVersion(),
                List.copyOf(pendingPlayerIds));
    }

    /** A restore of release 0.5.0 has written no plan, and named no authority. */
    static LoadPlan readFrom(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        return Files.exists(file)
                ? MAPPER.readValue(Files.readString(file), LoadPlan.class)
                : new LoadPlan(List.of(), true, 0, 0, 0, List.of());
    }

    void writeTo(Path directory) throws IOException {
        DurableFiles.replaceFile(directory.resolve(FILE_NAME), formatText());
    }

    String formatText() throws IOException {
        return MAPPER.writeValueAsString(this) + "\n";
    }

    /** Fails unless {@code point}, as this host has found it, is as trustworthy as the restore's, and of the same history. */
    void verifyPoint(RestorePoint point) throws IOException {
        int actualCount = point.requireTrustedData(decodeTrust());
        if (actualCount > unsignedFileCount) {
            throw new BackupException(
                    "the backup has unsigned change files that the restore did not have: expected_count=%d actual_count=%d"
                            .formatted(unsignedFileCount, actualCount));
        }
        if (ChangeSignature.areContradictory(logIncarnation, point.findIncarnation())) {
            throw new BackupException(
                    "the cluster was restored from another timeline: position=" + point.getPosition());
        }
    }

    /** Returns the cluster version of the loaded stores, and fails if the data of {@code point} needs a higher one. */
    int requireClusterVersion(RestorePoint point) throws BackupException {
        if (clusterVersion == 0) {
            return point.requireClusterVersion();
        }
        int dataVersion = point.requireDataVersion();
        if (dataVersion > clusterVersion) {
            throw new BackupException(
                    "the cluster was restored from before a finalization; pass the restore's --position: expected_cluster_version=%d actual_cluster_version=%d"
                            .formatted(clusterVersion, dataVersion));
        }
        return clusterVersion;
    }

    private BackupTrust decodeTrust() throws IOException {
        var certificates = new ArrayList<X509Certificate>();
        try {
            for (String authority : authorities) {
                certificates.add((X509Certificate) CertificateFactory.getInstance("X.509")
                        .generateCertificate(
                                new ByteArrayInputStream(Base64.getDecoder().decode(authority))));
            }
        } catch (CertificateException e) {
            throw new IOException("cannot decode an authority's certificate: " + e, e);
        }
        return new BackupTrust(certificates, acceptsUnsigned);
    }
}
