package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.log.QualifiedPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What the administrator has signed of a change file.
 *
 * @param fileName fixes the file's index in the series
 * @param pageListDigest that of the entry with the digests of all pages
 * @param incarnationStarts the log's history in the file's range, which fixes the timeline
 */
record ChangeSignature(
        SignedText signedText,
        String fileName,
        String headerDigest,
        String pageListDigest,
        List<QualifiedPosition> incarnationStarts) {
    private static final Pattern TEXT_PATTERN = Pattern.compile("changes (\\S+) (\\w+) (\\w+) ([-\\d:,]*)\n");

    static SignedText createText(
            BackupSigner signer,
            String fileName,
            String headerDigest,
            String pageListDigest,
            ChangeFile.Range range,
            LogHead head) {
        var starts = new ArrayList<>(List.of(head.createWitness(range.afterPosition())));
        head.incarnationStarts().stream()
                .filter(start -> start.position() > range.afterPosition() && start.position() <= range.endPosition())
                .forEach(starts::add);
        String history = starts.stream()
                .map(start -> start.position() + ":" + start.incarnation())
                .collect(Collectors.joining(","));
        return SignedText.create(
                signer, String.join(" ", "changes", fileName, headerDigest, pageListDigest, history) + "\n");
    }

    /** The result is empty if the text is malformed. The signer is not checked. */
    static Optional<ChangeSignature> parse(SignedText signedText) {
        Matcher matcher = TEXT_PATTERN.matcher(signedText.getText());
        if (!matcher.matches()) {
            return Optional.empty();
        }
        try {
            List<QualifiedPosition> starts = Arrays.stream(matcher.group(4).split(",", -1))
                    .map(start -> start.split(":", -1))
                    .map(fields ->
                            new QualifiedPosition(Long.parseLong(fields[0]), Long.parseLong(fields[fields.length - 1])))
                    .toList();
            return Optional.of(
                    new ChangeSignature(signedText, matcher.group(1), matcher.group(2), matcher.group(3), starts));
        } catch (NumberFormatException _) {
            return Optional.empty();
        }
    }

    /** Returns the incarnation that has assigned {@code position}, or 0 if it is unknown. */
    long findIncarnation(long position) {
        return QualifiedPosition.findIncarnation(incarnationStarts, position);
    }

    /** An unknown or lost incarnation contradicts none. */
    static boolean areContradictory(long firstIncarnation, long secondIncarnation) {
        return firstIncarnation != secondIncarnation && isKnown(firstIncarnation) && isKnown(secondIncarnation);
    }

    private static boolean isKnown(long incarnation) {
        return incarnation != QualifiedPosition.UNKNOWN_INCARNATION
                && incarnation != QualifiedPosition.LOST_INCARNATION;
    }
}
