package dev.wildhearth.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.DecodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares the readers and writers that have direct calls with the derived codecs, which define the stored format. */
class DirectEncodingTest {
    private static final Codec<List<Mutation>> MUTATIONS_CODEC = Codecs.createListCodec(Codecs.derive(Mutation.class));

    private record ReleasedState(long version, List<ReleasedContainer> containers, ResourceImage.Details details) {}

    private record ReleasedContainer(int key, ContainerSpec spec, List<ItemStack> slots) {}

    @Property(tries = 500, seed = "1", shrinking = ShrinkingMode.OFF)
    void outlineDescribesDelta(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        List<ResourceDelta> deltas = List.of(createDelta(random), createDelta(random));
        var writer = new ByteWriter();
        deltas.forEach(delta -> ResourceDelta.CODEC.write(writer, delta));

        List<DeltaOutline> outlines = DeltaOutline.readAll(writer.toByteArray());

        assertThat(outlines).hasSameSizeAs(deltas);
        for (int index = 0; index < deltas.size(); index++) {
            assertDescribes(outlines.get(index), deltas.get(index));
        }
    }

    @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
    void encodingForMachineChainHasTheSameDelta(@ForAll long seed) {
        ResourceDelta delta = createDelta(new SplittableRandom(seed));
        var writer = new ByteWriter();
        delta.writeForMachineChain(writer);

        assertThat(DeltaOutline.readAll(writer.toByteArray())).singleElement().satisfies(outline -> {
            assertThat(outline.isInMachineChain()).isTrue();
            assertThat(ResourceDelta.CODEC.encode(outline.decodeDelta())).isEqualTo(ResourceDelta.CODEC.encode(delta));
        });
    }

    @Property(tries = 3000, seed = "1", shrinking = ShrinkingMode.OFF)
    void outlineAcceptsSameMutationsAsDerivedCodec(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        ResourceDelta delta = createDelta(random);
        byte[] bytes = ResourceDelta.CODEC.encode(delta);
        int mutationOffset = bytes.length - MUTATIONS_CODEC.encode(delta.mutations()).length;
        bytes[random.nextInt(mutationOffset, bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 30 : 256);

        List<Mutation> expectedMutations;
        try {
            expectedMutations = MUTATIONS_CODEC.decode(Arrays.copyOfRange(bytes, mutationOffset, bytes.length));
        } catch (DecodingException _) {
            // A shorter list leaves bytes that may happen to be another delta.
            assertThat(countOutlines(bytes)).isNotEqualTo(1);
            return;
        }
        assertDescribes(
                DeltaOutline.readAll(bytes).getFirst(),
                new ResourceDelta(
                        delta.resourceId(),
                        delta.version(),
                        delta.token(),
                        delta.cause(),
                        expectedMutations,
                        delta.oldValues()));
    }

    @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
    void stateHasReleasedEncoding(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var containers = new ArrayList<ReleasedContainer>();
        for (int key = random.nextInt(400); key < 1000; key += 1 + random.nextInt(400)) {
            var spec = new ContainerSpec(1 + random.nextInt(600), 64, random.nextInt(1000));
            List<ItemStack> slots = Stream.concat(
                            Stream.generate(() -> createStack(random)).limit(random.nextInt(spec.slotCount())),
                            Stream.of(ItemStack.of(1, 1)))
                    .toList();
            containers.add(new ReleasedContainer(key, spec, random.nextInt(5) == 0 ? List.of() : slots));
        }
        // Releases up to 0.3.0 wrote block changes in the order of a hash table.
        long[] changes = random.ints(0, 1 << 16)
                .distinct()
                .limit(random.nextInt(2000))
                .mapToLong(blockIndex -> ((long) random.nextInt(1 << 16) << 16) | blockIndex)
                .toArray();
        long[] sortedChanges = LongStream.of(changes)
                .boxed()
                .sorted(Comparator.comparingLong(change -> change & 0xFFFF))
                .mapToLong(Long::longValue)
                .toArray();
        Function<long[], byte[]> encodeReleasedState = blockChanges -> Codecs.derive(ReleasedState.class)
                .encode(new ReleasedState(
                        300, containers, new ResourceImage.ChunkDetails(200, blockChanges, List.of())));

        Resource chunk = new ResourceImage(
                        ResourceId.ofChunk(1, 2), encodeReleasedState.apply(changes), new byte[0], new byte[0])
                .toResource();

        assertThat(ResourceImage.encodeState(chunk)).isEqualTo(encodeReleasedState.apply(sortedChanges));
        containers.forEach(container ->
                assertThat(chunk.getContainer(container.key()).getSlots()).isEqualTo(container.slots()));
    }

    private static int countOutlines(byte[] bytes) {
        try {
            return DeltaOutline.readAll(bytes).size();
        } catch (DecodingException _) {
            return 0;
        }
    }

    private static void assertDescribes(DeltaOutline outline, ResourceDelta delta) {
        assertThat(ResourceDelta.CODEC.encode(outline.decodeDelta())).isEqualTo(ResourceDelta.CODEC.encode(delta));
        byte[] mutations = Arrays.copyOfRange(outline.getBytes(), outline.getMutationOffset(), outline.getEndOffset());
        assertThat(MUTATIONS_CODEC.encode(MUTATIONS_CODEC.decode(mutations)))
                .isEqualTo(MUTATIONS_CODEC.encode(delta.mutations()));
        assertThat(outline.getResourceId()).isEqualTo(delta.resourceId());
        assertThat(outline.getVersion()).isEqualTo(delta.version());
        assertThat(outline.isInMachineChain())
                .isEqualTo(delta.cause().isMachineStep() && delta.resourceId().isChunk());
        assertThat(outline.getBlockCount())
                .isEqualTo(listMutations(delta, Mutation.SetBlock.class).size());
        assertThat(outline.setsCustomData())
                .isEqualTo(!listMutations(delta, Mutation.SetCustomData.class).isEmpty());
        if (outline.isSimple()) {
            assertThat(outline.getSequenceNumber())
                    .isEqualTo(listMutations(delta, Mutation.RecordOutcome.class).stream()
                            .mapToLong(Mutation.RecordOutcome::sequenceNumber)
                            .sum());
            IntUnaryOperator slotCounts = containerKey -> 3 * containerKey;
            assertThat(outline.fitsSlots(slotCounts))
                    .isEqualTo(listMutations(delta, Mutation.SetSlot.class).stream()
                            .allMatch(slot -> slot.slotIndex() < slotCounts.applyAsInt(slot.containerKey())));
            assertThat(listMutations(delta, Mutation.SetContainer.class)).isEmpty();
        }
    }

    private static <T> List<T> listMutations(ResourceDelta delta, Class<T> type) {
        return delta.mutations().stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    private static ResourceDelta createDelta(SplittableRandom random) {
        var cause = new ResourceDelta.Cause(
                random.nextInt(2),
                random.nextLong(),
                ResourceDelta.Cause.UNDO_RULE_ID + random.nextInt(2),
                1 + random.nextInt(200),
                random.nextInt(2));
        return new ResourceDelta(
                random.nextBoolean()
                        ? ResourceId.ofPlayer(1 + random.nextInt(1000))
                        : ResourceId.ofChunk(random.nextInt(1000), 5),
                random.nextLong(1L << 40),
                new FencingToken(random.nextLong()),
                cause,
                Stream.generate(() -> createMutation(random))
                        .limit(random.nextInt(5))
                        .toList(),
                new byte[random.nextInt(3)]);
    }

    private static Mutation createMutation(SplittableRandom random) {
        return switch (random.nextInt(10)) {
            case 0 -> new Mutation.SetBlock(random.nextInt(1 << 16), random.nextInt(1 << 16));
            case 1 -> new Mutation.RecordOutcome(random.nextInt(300), Outcome.SAVED);
            case 2 ->
                new Mutation.RecordOutcome(
                        random.nextInt(300),
                        new Outcome(List.of(Outcome.Status.values()).get(random.nextInt(3)), "reason"));
            case 3 -> new Mutation.RecordMachineStep(random.nextInt(1 << 16), random.nextLong());
            case 4 -> new Mutation.SetCustomData("key", new byte[random.nextInt(3)]);
            case 5 -> new Mutation.SetContainer(random.nextInt(4), Optional.of(new ContainerSpec(9, 64, 0)));
            default -> new Mutation.SetSlot(random.nextInt(4), random.nextInt(7), createStack(random));
        };
    }

    private static ItemStack createStack(SplittableRandom random) {
        return switch (random.nextInt(3)) {
            case 0 -> ItemStack.EMPTY;
            case 1 -> new ItemStack(1 + random.nextInt(1000), 1, 1 + random.nextLong(Long.MAX_VALUE));
            default -> ItemStack.of(1 + random.nextInt(Integer.MAX_VALUE), 1 + random.nextInt(Integer.MAX_VALUE));
        };
    }
}
