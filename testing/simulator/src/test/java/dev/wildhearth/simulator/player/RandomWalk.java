package dev.wildhearth.simulator.player;

import static dev.wildhearth.client.Actions.createPosition;
import static dev.wildhearth.simulator.TestCluster.toBlockPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.SdkDriver;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Teleport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A player who walks around and digs through a wall, and who checks every position and result that the SDK reports. */
final class RandomWalk {
    static final int ACTION_ID = 1000;

    // The wall is too high for the movement check to find a detour above or below it.
    private static final int MIN_WALL_Y = 205;
    private static final int MAX_WALL_Y = 245;
    private static final int MIN_WALL_Z = 28;
    private static final int MAX_WALL_Z = 52;

    private record Submission(Position origin, boolean isOriginLegal, int teleportCount, Consumer<Transaction> body) {}

    final WalkTrace trace;

    private final int playerIndex;
    private final int wallX;
    private final RandomGenerator random;
    private final boolean hasMovementCheck;
    private final double detourProbability;
    private final ArrayDeque<Runnable> plannedSteps = new ArrayDeque<>();
    private final List<Submission> submissions = new ArrayList<>();
    private final List<EditResult> results = new ArrayList<>();
    private final Set<Integer> executedIndexes = new HashSet<>();
    private final Set<Integer> misplacedIndexes = new HashSet<>();
    private SdkDriver sdk;
    private Position position;

    /** The expected correction while the player is inside the wall, and otherwise null. */
    private Position lastLegalPosition;

    private long teleportNumber;
    private int teleportCount;
    private int requestedTeleportCount;
    private int lastDestinationY;

    RandomWalk(int playerIndex, RandomGenerator random, WalkTrace trace, boolean hasMovementCheck) {
        this.playerIndex = playerIndex;
        wallX = 15 + 32 * playerIndex;
        this.random = random;
        this.trace = trace;
        this.hasMovementCheck = hasMovementCheck;
        detourProbability = random.nextDouble(0.6);
    }

    void buildWall(Transaction transaction) {
        for (int y = MIN_WALL_Y; y <= MAX_WALL_Y; y++) {
            for (int z = MIN_WALL_Z; z <= MAX_WALL_Z; z++) {
                transaction.setBlock(new BlockPosition(wallX, y, z), NaturalBlocks.STONE);
            }
        }
    }

    /** Only teleports change the player's y, so it identifies the last one. */
    Consumer<Transaction> createTeleport() {
        int offsetX = random.nextInt(1, 12) * (random.nextBoolean() ? 1 : -1);
        var destination = new BlockPosition(wallX + offsetX, 215 + requestedTeleportCount++ % 20, drawWallZ());
        lastDestinationY = destination.y();
        return transaction -> transaction.teleportPlayer(getPlayerId(), destination);
    }

    void attachSdk(SdkDriver driver) {
        sdk = driver;
    }

    long getPlayerId() {
        return PlayerTransport.FIRST_ORDINARY_PLAYER_ID + playerIndex;
    }

    boolean isSettled() {
        return position != null
                && position.getY() == lastDestinationY
                && lastLegalPosition == null
                && !results.contains(null);
    }

    boolean isAtWall() {
        return Math.abs(position.getX() - wallX) <= 1;
    }

    boolean hasResult(int editIndex) {
        return results.get(editIndex) != null;
    }

    void takeStep() {
        if (lastLegalPosition == null) {
            if (plannedSteps.isEmpty()) {
                planSteps();
            }
            plannedSteps.remove().run();
        }
    }

    /** Returns the edit's index. */
    int submitEdit(Consumer<Transaction> body) {
        int index = submissions.size();
        trace.addEvent("submitted", index + 1);
        submissions.add(new Submission(position, lastLegalPosition == null, teleportCount, body));
        results.add(null);
        sdk.submitEdit(
                PluginAssembly.createAction(ACTION_ID, index),
                result -> assertThat(results.set(index, result))
                        .as("earlier result: editIndex=%d", index)
                        .isNull());
        return index;
    }

    void checkFrame(ServerFrame frame) {
        trace.addEvent(
                "received",
                frame.toBuilder()
                        .clearChunkSnapshots()
                        .clearChunkDeltas()
                        .clearContent()
                        .clearCursor());
        if (frame.hasCorrectedPosition()) {
            trace.addEvent("corrected", frame.getCorrectedPosition());
            if (frame.getTeleportNumber() > teleportNumber) {
                teleportNumber = frame.getTeleportNumber();
                teleportCount++;
            } else {
                assertThat(lastLegalPosition)
                        .withFailMessage(
                                "a legal walk was corrected: playerIndex=%d position=%s correctedPosition=%s",
                                playerIndex, toBlockPosition(position), toBlockPosition(frame.getCorrectedPosition()))
                        .isNotNull();
                assertThat(toBlockPosition(frame.getCorrectedPosition()))
                        .as("correction at the wall: playerIndex=%d", playerIndex)
                        .isEqualTo(toBlockPosition(lastLegalPosition));
            }
            position = frame.getCorrectedPosition();
            lastLegalPosition = null;
            plannedSteps.clear();
        } else if (frame.hasWelcome()) {
            assertThat(frame.getWelcome().getPosition().getY())
                    .as("y of the last teleport: playerIndex=%d", playerIndex)
                    .isEqualTo(position.getY());
        }
    }

    /** Requires {@link #isSettled}. */
    void checkResults() {
        for (int index = 0; index < submissions.size(); index++) {
            Submission submission = submissions.get(index);
            EditResult result = results.get(index);
            String description = "playerIndex=%d editIndex=%d result=%s".formatted(playerIndex, index, result);
            if (result.isSaved()) {
                assertThat(submission.isOriginLegal() && executedIndexes.contains(index))
                        .as(description)
                        .isTrue();
            } else {
                assertThat(result.status()).as(description).isEqualTo(EditResult.Status.REJECTED);
                boolean precedesTeleport = submission.teleportCount() < teleportCount
                        && result.reason().equals(Teleport.STALE_POSITION.reason());
                assertThat(precedesTeleport || !submission.isOriginLegal())
                        .as(description)
                        .isTrue();
            }
        }
        assertThat(misplacedIndexes)
                .as("edits that ran elsewhere than at their origin: playerIndex=%d", playerIndex)
                .isEmpty();
    }

    void executeEdit(int index, ActionTransaction transaction) {
        Submission submission = submissions.get(index);
        executedIndexes.add(index);
        if (!transaction.getActor().position().equals(toBlockPosition(submission.origin()))) {
            misplacedIndexes.add(index);
        }
        submission.body().accept(transaction);
    }

    /** Each plan starts and ends beside the wall. */
    private void planSteps() {
        int side = Integer.signum(position.getX() - wallX);
        int nearbyZ = Math.clamp(position.getZ() + random.nextLong(-3, 4), MIN_WALL_Z + 4, MAX_WALL_Z - 4);
        // Doors are at even z, so that the wall is certain to be solid at odd z.
        int doorZ = nearbyZ & ~1;
        switch (random.nextDouble() < detourProbability ? 0 : random.nextInt(1, hasMovementCheck ? 4 : 3)) {
            case 0 -> {
                int endZ = random.nextBoolean() ? MIN_WALL_Z - 1 : MAX_WALL_Z + 1;
                Position corner = planWalk(position, position.getX(), endZ);
                Position end = planWalk(corner, wallX - side * random.nextInt(1, 8), drawWallZ());
                if (hasMovementCheck && random.nextBoolean()) {
                    planCollision(end, -side, doorZ + 1);
                }
            }
            case 1, 2 -> {
                Position entrance = planWalk(position, wallX + side, doorZ);
                plannedSteps.add(() -> setDoor(doorZ, NaturalBlocks.AIR));
                Position exit = planWalk(entrance, wallX - side, doorZ);
                if (random.nextBoolean()) {
                    planWalk(exit, entrance.getX(), doorZ);
                }
                plannedSteps.add(() -> setDoor(doorZ, NaturalBlocks.STONE));
            }
            default -> planCollision(position, side, doorZ + 1);
        }
    }

    private void planCollision(Position start, int side, int z) {
        planWalk(start, wallX + side, z);
        plannedSteps.add(() -> {
            lastLegalPosition = position;
            moveTo(position.toBuilder().setX(wallX).build());
        });
    }

    /** Plans steps of one block, first along x and then along z, and returns their end. */
    private Position planWalk(Position start, int endX, int endZ) {
        Position current = start;
        while (current.getX() != endX || current.getZ() != endZ) {
            int stepX = Integer.signum(endX - current.getX());
            int stepZ = stepX == 0 ? Integer.signum(endZ - current.getZ()) : 0;
            Position next = createPosition(current.getX() + stepX, current.getY(), current.getZ() + stepZ);
            plannedSteps.add(() -> moveTo(next));
            current = next;
        }
        return current;
    }

    private int drawWallZ() {
        return random.nextInt(MIN_WALL_Z, MAX_WALL_Z + 1);
    }

    private void moveTo(Position target) {
        trace.addEvent("moved", target);
        position = target;
        sdk.moveTo(target);
    }

    private void setDoor(int z, int blockType) {
        int y = position.getY();
        trace.addEvent("door", blockType);
        submitEdit(transaction -> {
            transaction.setBlock(new BlockPosition(wallX, y, z), blockType);
            transaction.setBlock(new BlockPosition(wallX, y + 1, z), blockType);
        });
    }
}
