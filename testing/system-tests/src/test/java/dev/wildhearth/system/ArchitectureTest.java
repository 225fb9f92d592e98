package dev.wildhearth.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    /** Top-level packages by layer, lowest first. A package may use only those of earlier layers. */
    private static final List<List<String>> LAYERS = List.of(
            List.of("codec", "protocol"),
            List.of("world", "runtime", "checker"),
            List.of("api", "cluster", "consensus", "simulation", "client"),
            List.of("engine", "game", "launcher"),
            List.of("lock", "commitlog", "chunkstore", "worker", "gateway"),
            List.of("assembly"),
            List.of("evidence", "node"),
            List.of("backup", "undo", "schematic"),
            List.of("bench", "simulator"),
            List.of("compare", "console"),
            List.of("cli"),
            List.of("harness"));

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.wildhearth");

    @Test
    void dependsOnlyOnLowerLayers() {
        var lowerPackages = new ArrayList<String>();
        for (List<String> layer : LAYERS) {
            layer.forEach(name -> assertThat(findDependencies(name)).as(name).isSubsetOf(lowerPackages));
            lowerPackages.addAll(layer);
        }
    }

    @Test
    void hasNoCycleBetweenSubpackages() {
        slices().matching("dev.wildhearth.(*).(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void usesNoRealClockThreadOrSocketInProtocolLogic() {
        noClasses()
                .that()
                .resideInAnyPackage(toPatterns(
                        "world",
                        "api",
                        "engine",
                        "game",
                        "consensus",
                        "cluster",
                        "lock",
                        "commitlog",
                        "chunkstore",
                        "worker",
                        "gateway",
                        "client",
                        "simulation"))
                .and()
                .resideOutsideOfPackages(toPatterns("gateway.websocket", "client.netty", "client.disk"))
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(Math.class, "random")
                .orShould()
                .callConstructor(Random.class)
                .orShould()
                .callConstructor(SplittableRandom.class)
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching(
                        "java\\..*\\.(Thread|.*ExecutorService|ThreadLocalRandom|SecureRandom|Socket)|io\\.netty\\..*")
                .because("the simulator must control time, scheduling and randomness")
                .check(CLASSES);
    }

    private static Set<String> findDependencies(String name) {
        return CLASSES.getPackage("dev.wildhearth." + name).getClassDependenciesFromThisPackageTree().stream()
                .map(dependency -> dependency.getTargetClass().getPackageName())
                .filter(packageName -> packageName.startsWith("dev.wildhearth."))
                .map(packageName -> packageName.replaceFirst("dev\\.wildhearth\\.(\\w+).*", "$1"))
                .filter(dependency -> !dependency.equals(name))
                .collect(Collectors.toSet());
    }

    private static String[] toPatterns(String... names) {
        return Arrays.stream(names).map(name -> "dev.wildhearth." + name + "..").toArray(String[]::new);
    }
}
