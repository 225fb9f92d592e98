package dev.wildhearth.backup;

import dev.wildhearth.launcher.ErasureList;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The erased players of a continuous backup: an {@link ErasureList}, and a signed copy of its ids. */
record SeriesErasures(Path directory, long instanceId) {
    static final String SIGNED_FILE_NAME = "erasures.signed";

    /**
     * The contents of both files.
     *
     * @param trustedList empty if neither file can be used
     * @param unsignedIds those that only the unsigned file has, and that anyone may have added
     * @param isUnverified whether {@code trustedList} is the unsigned file of release 0.5.0
     */
    record Contents(Optional<ErasureList> trustedList, SortedSet<Long> unsignedIds, boolean isUnverified) {}

    /** Adds {@code erasedIds}. It signs no id that it has read without the signature of {@code source}. */
    void addIds(Set<Long> erasedIds, ClusterDirectory source) throws IOException {
        Optional<SortedSet<Long>> previousIds = findSignedIds(BackupTrust.loadCurrentAuthority(source));
        if (previousIds.filter(ids -> ids.containsAll(erasedIds)).isEmpty()) {
            var ids = new TreeSet<>(erasedIds);
            findSignedIds(BackupTrust.loadAuthorities(source.getTrustedCertificatesFile()))
                    .ifPresent(ids::addAll);
            String text = ids.stream().map(id -> id + "\n").collect(Collectors.joining("", formatPrefix(), ""));
            DurableFiles.replaceFile(
                    directory.resolve(SIGNED_FILE_NAME),
                    SignedText.create(BackupSigner.loadFrom(source), text).formatContents());
        }
        ErasureList.updateList(directory, instanceId, list -> list.withConfirmedIds(erasedIds));
    }

    /** The unsigned file counts only if {@code trust} accepts unsigned data, or release 0.5.0 may have written the backup. */
    Contents readContents(BackupTrust trust) throws IOException {
        // The signed file is written first, so it is read last.
        Optional<ErasureList> unsignedList = ErasureList.findList(directory)
                .filter(list -> list.instanceIds().contains(instanceId));
        Optional<ErasureList> signedList = findSignedIds(trust)
                .map(ids -> ErasureList.createEmpty(instanceId).withConfirmedIds(ids));
        if (trust.acceptsUnsigned() || (signedList.isEmpty() && !requiresSignature())) {
            return new Contents(
                    unsignedList
                            .map(list -> signedList.map(list::withRequestsOf).orElse(list))
                            .or(() -> signedList),
                    new TreeSet<>(),
                    !trust.acceptsUnsigned() && unsignedList.isPresent());
        }
        var unsignedIds = new TreeSet<Long>();
        unsignedList.map(ErasureList::listAllIds).ifPresent(unsignedIds::addAll);
        signedList.map(ErasureList::listAllIds).ifPresent(unsignedIds::removeAll);
        return new Contents(signedList, unsignedIds, false);
    }

    void requireNoUnsignedIds(Collection<Long> unsignedIds) throws BackupException {
        if (!unsignedIds.isEmpty()) {
            throw new BackupException(
                    "the backup lists erased players without a trusted signature; if the list is right, restore with --erasures FILE: file=%s player_count=%d first_player_id=%d"
                            .formatted(
                                    directory.resolve(ErasureList.FILE_NAME),
                                    unsignedIds.size(),
                                    unsignedIds.iterator().next()));
        }
    }

    /** Reads every timeline, because whoever can write to the backup can select the full backup that a restore uses. */
    private boolean requiresSignature() throws IOException {
        for (BackupSeries series : new BackupTimelines(directory).listAllSeries()) {
            if (series.listFullBackups().stream().anyMatch(Backup::requiresSignedChanges)
                    || series.findLastChangeFile(Long.MAX_VALUE)
                            .flatMap(ChangeFile::signature)
                            .isPresent()) {
                return true;
            }
        }
        return false;
    }

    private Optional<SortedSet<Long>> findSignedIds(BackupTrust trust) throws IOException {
        return SignedText.readFrom(directory.resolve(SIGNED_FILE_NAME))
                .flatMap(signed -> signed.findTrustedSuffix(formatPrefix(), trust))
                .filter(text -> text.lines().allMatch(line -> line.matches("\\d{1,19}")))
                .map(text -> text.lines().map(Long::valueOf).collect(Collectors.toCollection(TreeSet::new)));
    }

    private String formatPrefix() {
        return "erasures " + instanceId + "\n";
    }
}
