package dev.wildhearth.system.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.domain.JavaStaticInitializer;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.VersionGate;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Release;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

class ReleasedFormatsTest {
    private static final Path FILE = Path.of("src/test/resources/released/formats.txt");
    private static final String VERSION_PREFIX = "cluster_version=";

    /** Only {@code testing/freeze-release.sh} runs this. */
    @Test
    @EnabledIfSystemProperty(named = "formats.freeze", matches = "true")
    void savesFormatsOfThisBuild() throws Exception {
        int clusterVersion = Release.CURRENT.maxClusterVersion();
        var lines = new ArrayList<>(List.of(VERSION_PREFIX + clusterVersion));
        lines.addAll(ReleasedFormats.describeFormats(clusterVersion).listLines());
        Files.write(FILE, lines);

        assertReleasedFormats();
    }

    @Test
    void keepsFormatsOfPreviousRelease() throws Exception {
        assumeTrue(Files.exists(FILE), "no release has been frozen");
        assertReleasedFormats();
    }

    private static void assertReleasedFormats() throws Exception {
        List<String> lines = Files.readAllLines(FILE);
        int clusterVersion = Integer.parseInt(lines.getFirst().replace(VERSION_PREFIX, ""));

        assertThat(Release.CURRENT.supportsVersion(clusterVersion)).isTrue();
        assertThat(FormatDescription.listDifferences(
                        lines.subList(1, lines.size()),
                        ReleasedFormats.describeFormats(clusterVersion).listLines()))
                .as("a released format changes only by additions with @Since; see docs/upgrades.md")
                .isEmpty();
    }

    @Test
    void describesEveryKindOfFormatReproducibly() throws Exception {
        List<String> lines =
                ReleasedFormats.describeFormats(VersionGate.BASE_VERSION).listLines();

        assertThat(ReleasedFormats.describeFormats(VersionGate.BASE_VERSION).listLines())
                .isEqualTo(lines);
        assertThat(List.of(
                        "protocol raft request",
                        "protocol decisions request",
                        "protocol edit response",
                        "codec ResourceDelta.CODEC",
                        "codec PartitionHeader.CODEC",
                        "record ClusterVersion.Announcement(",
                        "variant Mutation 1 Mutation.SetBlock",
                        "enum Table [",
                        "constant Handshake.TRANSPORT_VERSION",
                        "value chunk-version-9-read-hash"))
                .allSatisfy(prefix -> assertThat(lines).anyMatch(line -> line.startsWith(prefix)));
    }

    /** A codec or a protocol that is created elsewhere would be missing from the description. */
    @Test
    void createsCodecsOnlyForStaticFields() {
        assertThat(ReleasedFormats.CLASSES.stream()
                        .filter(owner -> !owner.isEquivalentTo(Protocol.class))
                        .flatMap(owner -> owner.getCodeUnits().stream())
                        .filter(unit -> !(unit instanceof JavaStaticInitializer) && createsCodec(unit))
                        .filter(unit ->
                                !(unit instanceof JavaMethod method && FormatRoots.isProtocolFactory(method.reflect())))
                        .map(unit -> TypeDescriber.formatName(unit.getOwner().reflect()) + "." + unit.getName()))
                .as("only the initializers of static fields may call these methods")
                .isSubsetOf("DeltaCodec.Variant.of", "MutationCodec.addCodecs", "LeaderMessage.createProtocol");
    }

    private static boolean createsCodec(JavaCodeUnit unit) {
        return unit.getCallsFromSelf().stream()
                .anyMatch(call -> call.getTargetOwner().isEquivalentTo(Codecs.class)
                        || (call.getTargetOwner().isEquivalentTo(Protocol.class)
                                && List.of("of", "<init>").contains(call.getName())));
    }
}
