package dev.wildhearth.chunkstore.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.store.DeltaValidator;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeltaValidatorTest {
    private static final ResourceId PLAYER_ID = ResourceId.ofPlayer(1);

    @Test
    void predictsWhetherRandomDeltasApply() {
        var random = new SplittableRandom(1);
        Resource player = Resource.createInitial(PLAYER_ID);
        int appliedCount = 0;
        for (int attempt = 0; attempt < 20_000; attempt++) {
            long lastSequenceNumber = ((PlayerRecord) player).getLastSequenceNumber();
            var delta = new ResourceDelta(
                    PLAYER_ID,
                    player.getVersion() + (random.nextInt(8) == 0 ? random.nextInt(3) : 1),
                    new FencingToken(1),
                    new ResourceDelta.Cause(1, 0, 0, 1),
                    Stream.generate(() -> createMutation(random, lastSequenceNumber))
                            .limit(random.nextInt(5))
                            .toList());
            Resource copy = ResourceImage.of(player).toResource();

            boolean isApplied = tryApply(copy, delta);

            assertThat(DeltaValidator.canApply(player, delta))
                    .as("delta=%s", delta)
                    .isEqualTo(isApplied);
            if (isApplied) {
                player = copy;
                appliedCount++;
            }
        }
        assertThat(appliedCount).isBetween(5000, 15_000);
    }

    @Test
    void readsEachMutationOnce() {
        var mutations = new ArrayList<Mutation>();
        for (int key = 0; key < 200; key++) {
            mutations.add(new Mutation.SetContainer(key, Optional.of(new ContainerSpec(1, 64, 0))));
        }
        for (int key = 0; key < 200; key++) {
            mutations.add(new Mutation.SetSlot(key, 0, ItemStack.of(1, 1)));
        }
        var readCount = new AtomicInteger();
        var countingList = new AbstractList<Mutation>() {
            @Override
            public Mutation get(int index) {
                readCount.incrementAndGet();
                return mutations.get(index);
            }

            @Override
            public int size() {
                return mutations.size();
            }
        };
        ResourceId chunkId = ResourceId.ofChunk(0, 0);
        var delta =
                new ResourceDelta(chunkId, 1, new FencingToken(1), new ResourceDelta.Cause(1, 0, 0, 1), countingList);

        assertThat(DeltaValidator.canApply(Resource.createInitial(chunkId), delta))
                .isTrue();
        assertThat(readCount).hasValue(mutations.size());
    }

    private static Mutation createMutation(RandomGenerator random, long lastSequenceNumber) {
        int containerKey = 1 + random.nextInt(2);
        return switch (random.nextInt(3)) {
            case 0 ->
                new Mutation.SetContainer(
                        containerKey,
                        Optional.of(new ContainerSpec(1 + random.nextInt(3), 64, 0))
                                .filter(_ -> random.nextInt(4) > 0));
            case 1 -> new Mutation.SetSlot(containerKey, random.nextInt(3), ItemStack.of(1, 1));
            default -> new Mutation.RecordOutcome(lastSequenceNumber + 1 + random.nextInt(2), Outcome.SAVED);
        };
    }

    private static boolean tryApply(Resource resource, ResourceDelta delta) {
        try {
            resource.apply(delta);
            return true;
        } catch (RuntimeException _) {
            return false;
        }
    }
}
