package dev.wildhearth.bench.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.wildhearth.bench.Scenarios;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.bench.scenario.Size;
import dev.wildhearth.bench.scenario.Skew;
import dev.wildhearth.world.BlockPosition;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorldLayoutTest {
    private static final Scenario STANDARD = Scenarios.readScenario("standard", Size.ONE_MACHINE);
    private static final WorldLayout LAYOUT = WorldLayout.computeComplete(STANDARD);

    @Test
    void placesUniformInstancesInsideTheWorldWithoutOverlap() {
        Set<ChunkPoint> chunks = LAYOUT.getInstances("homes").stream()
                .flatMap(home -> IntStream.range(0, 16).mapToObj(home.bounds()::getChunk))
                .collect(Collectors.toSet());

        assertThat(chunks)
                .hasSize(2500 * 16)
                .allMatch(chunk -> new Rectangle(0, 0, 512, 512).contains(chunk.x(), chunk.z()));
    }

    @Test
    void givesEveryContainerAndMachineItsOwnBlock() {
        List<BlockPosition> positions = Stream.concat(
                        Stream.of(LAYOUT.listRegionContainers(), LAYOUT.getMachineContainers())
                                .flatMap(List::stream)
                                .map(ContainerSite::position),
                        LAYOUT.getMachines().stream().map(MachineSite::position))
                .toList();

        assertThat(LAYOUT.listRegionContainers()).hasSize(240 + 2500 * 12);
        assertThat(LAYOUT.getMachines()).hasSize(202_600);
        assertThat(new HashSet<>(positions).size()).isEqualTo(positions.size());
        assertThat(LAYOUT.getMachines().stream()
                        .filter(machine -> machine.containers().isEmpty())
                        .map(machine -> machine.position().getChunkId())
                        .distinct()
                        .count())
                .isEqualTo(200_000);
    }

    @Test
    void givesBotsTheSameContainersAsSetUp() {
        WorldLayout botLayout = WorldLayout.computeForBots(STANDARD);

        assertThat(botLayout.getMachineContainers()).isEqualTo(LAYOUT.getMachineContainers());
        assertThat(botLayout.listRegionContainers()).isEqualTo(LAYOUT.listRegionContainers());
    }

    @Test
    void endsChainsOfDistinctChunksInSharedOutputs() {
        List<MachineSite> machines =
                layOutMachines("count: 12, topology: shared_output, chains_per_output: 4, chunk_count: 40");

        assertThat(machines.stream()
                        .map(machine -> machine.containers().getLast())
                        .distinct())
                .hasSize(3);
        assertThat(machines)
                .hasSize(12)
                .allMatch(machine -> machine.containers().stream()
                                .map(ContainerSite::getChunk)
                                .distinct()
                                .count()
                        == 40);
    }

    @Test
    void pairsTheStatedFractionOfChainsInOppositeDirections() {
        Set<List<ContainerSite>> chains =
                layOutMachines("count: 4000, topology: line, reversed_pair_fraction: 0.5, chunk_count: 3").stream()
                        .map(MachineSite::containers)
                        .collect(Collectors.toSet());

        assertThat(chains.stream()
                        .filter(chain -> chains.contains(chain.reversed()))
                        .count())
                .isBetween(1850L, 2150L);
    }

    @Test
    void drawsZipfFrequenciesAndMovesTheHotIndexAfterThePeriod() {
        var sampler = new SkewSampler(new Seeds(1));
        var random = new SplittableRandom(1);
        IntFunction<Map.Entry<Integer, Long>> findHottest = second -> Collections.max(
                Stream.generate(() -> sampler.drawIndex("chunks", new Skew(1, 10), 1_000_000, second, random))
                        .limit(100_000)
                        .collect(Collectors.groupingBy(index -> index, Collectors.counting()))
                        .entrySet(),
                Map.Entry.comparingByValue());

        double harmonicNumber = Math.log(1_000_000) + 0.5772;
        assertThat(findHottest.apply(0).getValue() / 100_000.0).isCloseTo(1 / harmonicNumber, within(0.004));
        assertThat(findHottest.apply(0).getKey())
                .isEqualTo(findHottest.apply(9).getKey())
                .isNotEqualTo(findHottest.apply(10).getKey());
    }

    private static List<MachineSite> layOutMachines(String fields) {
        return WorldLayout.computeComplete(
                        Scenarios.createScenario("machines: {chains: {region: town, period_ticks: 8, " + fields + "}}"))
                .getMachines();
    }
}
