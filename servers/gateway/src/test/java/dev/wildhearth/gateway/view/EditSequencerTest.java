package dev.wildhearth.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.store.CommittedDelta;
import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceDelta.Cause;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EditSequencerTest {
    private static final WorldSettings WORLD = new WorldSettings(1, 1, 64, 256, 0, 1);
    private static final long LOCAL_PLAYER_ID = 1;
    private static final ResourceId PLAYER = ResourceId.ofPlayer(LOCAL_PLAYER_ID);
    private static final ResourceId WEST = ResourceId.ofChunk(7, 0);
    private static final ResourceId EAST = ResourceId.ofChunk(8, 0);
    private static final Map<ResourceId, String> NAMES = Map.of(PLAYER, "player", WEST, "west", EAST, "east");

    private final Simulation simulation = new Simulation(1);
    private final List<String> events = new ArrayList<>();
    private final Map<ResourceId, Long> watermarks = new HashMap<>(Map.of(PLAYER, 0L, WEST, 0L, EAST, 0L));
    private final EditSequencer sequencer = new EditSequencer(
            simulation.addNode(new NodeId(Role.GATEWAY, 0)).start(),
            WORLD,
            _ -> new ScriptedSource(),
            new EventRecorder(),
            playerId -> playerId == LOCAL_PLAYER_ID);
    private long invalidVersion;

    @Test
    void publishesEditOfRemotePlayerWithItsLastChunkDelta() {
        var cause = new Cause(2, 1, 1, 3);
        deliverDelta(WEST, 1, cause, 10);
        deliverDelta(WEST, 2, new Cause(2, 2, 1, 2), 11);
        assertThat(events).isEmpty();

        deliverDelta(EAST, 1, cause, 10);

        assertThat(events).containsExactly("west 1", "east 1", "west 2");
    }

    @Test
    void publishesEditOfLocalPlayerWithItsReply() {
        var cause = new Cause(LOCAL_PLAYER_ID, 1, 1, 3);
        deliverDelta(WEST, 1, cause, 10);
        assertThat(events).isEmpty();

        sequencer.offerEdit(List.of(createOffer(WEST, 1, cause), createOffer(PLAYER, 1, cause)), 12);

        assertThat(events).containsExactly("west 1", "player 1");
    }

    @Test
    void waitsForAllWatermarksIfDeltaIsMissing() {
        deliverDelta(WEST, 1, createStep(2), 10);
        advanceWatermarks(10, WEST, PLAYER);
        assertThat(events).isEmpty();
        assertThat(sequencer.getWatermark(WEST)).isLessThan(10);

        advanceWatermarks(10, EAST);

        assertThat(events).containsExactly("west 1");
        assertThat(sequencer.getWatermark(WEST)).isEqualTo(10);
    }

    @Test
    void keepsLaggingPartitionStaleUntilItHasEveryPublishedEdit() {
        ViewFrontier frontier = sequencer.getFrontier();
        deliverDelta(WEST, 1, createStep(2), 10);
        advanceWatermarks(10, WEST, PLAYER);
        simulation.runFor(Duration.ofMillis(130));
        assertThat(events).containsExactly("west 1");
        assertThat(NAMES.keySet()).filteredOn(frontier::isStale).containsExactly(EAST);

        deliverDelta(WEST, 2, createStep(2), 20);
        advanceWatermarks(20, WEST, PLAYER);
        assertThat(events).containsExactly("west 1", "west 2");
        advanceWatermarks(15, EAST);
        simulation.runFor(Duration.ofMillis(40));
        assertThat(frontier.isStale(EAST)).isTrue();

        advanceWatermarks(20, EAST);
        assertThat(frontier.hasStalePartitions()).isFalse();
    }

    @Test
    void settlesSnapshotOnceOtherResourcesHaveItsEdits() {
        sequencer.onSnapshot(createImage(WEST), 10);
        advanceWatermarks(10, WEST, PLAYER);
        assertThat(sequencer.isSettled(WEST, 10)).isFalse();

        advanceWatermarks(10, EAST);

        assertThat(sequencer.isSettled(WEST, 10)).isTrue();
    }

    @Test
    void refusesReplyWhoseDeltaMayBeInQueuedSnapshot() {
        deliverDelta(WEST, 1, createStep(2), 10);
        sequencer.onSnapshot(createImage(WEST), 12);
        var cause = new Cause(LOCAL_PLAYER_ID, 1, 1, 2);

        sequencer.offerEdit(List.of(createOffer(WEST, 2, cause), createOffer(PLAYER, 1, cause)), 12);
        assertThat(events).isEmpty();

        advanceWatermarks(12, WEST, EAST, PLAYER);
        assertThat(events).containsExactly("west 1", "west snapshot");
    }

    @Test
    void dropsDeltasFromQueuedMismatchUntilSnapshot() {
        invalidVersion = 2;
        deliverDelta(WEST, 1, createStep(2), 10);
        deliverDelta(WEST, 2, createStep(1), 11);
        advanceWatermarks(11, WEST, EAST, PLAYER);
        deliverDelta(WEST, 3, createStep(1), 12);
        assertThat(sequencer.getWatermark(WEST)).isLessThan(11);

        sequencer.onSnapshot(createImage(WEST), 12);
        deliverDelta(WEST, 4, createStep(1), 13);

        assertThat(events).containsExactly("west 1", "west replacement", "west snapshot", "west 4");
    }

    @Test
    void publishesEditThatUnsubscribedResourceHasBlocked() {
        var cause = new Cause(2, 1, 1, 3);
        deliverDelta(WEST, 1, createStep(2), 10);
        deliverDelta(WEST, 2, cause, 11);
        deliverDelta(EAST, 1, cause, 11);

        sequencer.unsubscribe(WEST);
        assertThat(events).isEmpty();

        sequencer.onWatermarkAdvanced();
        assertThat(events).containsExactly("east 1");
    }

    private static Cause createStep(int deltaCount) {
        return new Cause(0, 1, 1, deltaCount);
    }

    private static ResourceImage createImage(ResourceId resourceId) {
        return ResourceImage.of(Resource.createInitial(resourceId));
    }

    private static CommittedDelta createOffer(ResourceId resourceId, long version, Cause cause) {
        return new CommittedDelta(new ResourceDelta(resourceId, version, new FencingToken(1), cause, List.of()), 0);
    }

    private void deliverDelta(ResourceId resourceId, long version, Cause cause, long position) {
        ResourceDelta delta = createOffer(resourceId, version, cause).delta();
        assertThat(sequencer.canApplyDelta(delta)).isTrue();
        sequencer.onDelta(delta, position);
    }

    private void advanceWatermarks(long position, ResourceId... resourceIds) {
        List.of(resourceIds).forEach(resourceId -> watermarks.put(resourceId, position));
        sequencer.onWatermarkAdvanced();
    }

    /** Has already delivered the chunk deltas of every offer. */
    private final class ScriptedSource implements ViewSource {
        @Override
        public void subscribe(ResourceId resourceId, long minPosition) {}

        @Override
        public boolean offerEdit(List<CommittedDelta> deltas, long position) {
            deltas.stream()
                    .map(CommittedDelta::delta)
                    .filter(delta -> delta.resourceId().isPlayer())
                    .forEach(delta -> sequencer.onDelta(delta, position));
            return true;
        }

        @Override
        public void replaceContents(ResourceId resourceId) {
            events.add(NAMES.get(resourceId) + " replacement");
        }

        @Override
        public void unsubscribe(ResourceId resourceId) {
            watermarks.remove(resourceId);
        }

        @Override
        public long getWatermark(ResourceId resourceId) {
            return watermarks.get(resourceId);
        }

        @Override
        public long getPartitionWatermark(int partition) {
            return watermarks.keySet().stream()
                    .filter(resourceId -> WORLD.getPartition(resourceId) == partition)
                    .mapToLong(watermarks::get)
                    .min()
                    .orElse(Long.MAX_VALUE);
        }
    }

    private final class EventRecorder implements ViewSource.Listener {
        @Override
        public void onSnapshot(ResourceImage image, long position) {
            events.add(NAMES.get(image.resourceId()) + " snapshot");
        }

        @Override
        public boolean canApplyDelta(ResourceDelta delta) {
            return delta.version() != invalidVersion;
        }

        @Override
        public void onDelta(ResourceDelta delta, long position) {
            events.add(NAMES.get(delta.resourceId()) + " " + delta.version());
        }

        @Override
        public void onWatermarkAdvanced() {}
    }
}
