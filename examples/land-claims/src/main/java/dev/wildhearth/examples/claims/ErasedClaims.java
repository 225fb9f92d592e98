package dev.wildhearth.examples.claims;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.MachineTransaction;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.Machine;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Releases the claims of an erased player. An administrator can have more than one edit can change, so the erasure moves the
 * rest of the index to a named record, and starts a machine that releases one batch in each tick.
 */
final class ErasedClaims implements Rule<Long, MachineTransaction> {
    /** With block rules, a claim's removal also leases two adjacent chunks, and an edit has 256 resources. */
    private static final int BATCH_CLAIM_COUNT = 64;

    private static final String RECORD_PREFIX = "claims/erased/";

    /** The erasure itself clears the player's index and count. */
    static void releaseClaims(ActionTransaction transaction) {
        long playerId = transaction.getActor().playerId();
        CustomData index = transaction.getPlayerData(playerId);
        if (releaseBatch(playerId, index, transaction)) {
            return;
        }
        List<String> keys = Claim.listIndexKeys(index);
        CustomData remainder =
                transaction.getOrCreateRecord(RECORD_PREFIX + playerId).getData();
        keys.forEach(key -> remainder.setValue(key, new byte[1]));
        BlockPosition position = keys.stream()
                .map(key -> Claim.parseIndexKey(key).getChunkId())
                .flatMap(chunkId -> IntStream.range(0, BlockPosition.CHUNK_SIDE * BlockPosition.CHUNK_SIDE)
                        .mapToObj(blockIndex -> BlockPosition.ofBlockIndex(chunkId, blockIndex)))
                .filter(candidate -> transaction.findMachine(candidate).isEmpty())
                .findFirst()
                .orElseThrow();
        transaction.setMachine(
                position,
                new Machine(
                        ClaimsPlugin.RELEASE_MACHINE_RULE_ID,
                        "claims",
                        new Machine.Schedule(1, 0),
                        ByteBuffer.allocate(Long.BYTES).putLong(playerId).array()));
    }

    @Override
    public Long decodePayload(byte[] payload) {
        return ByteBuffer.wrap(payload).getLong();
    }

    /** A ban of the erased player must not suspend this machine. */
    @Override
    public OptionalLong findOwner(Long playerId) {
        return OptionalLong.of(ContainerSpec.NO_OWNER);
    }

    @Override
    public void apply(Long playerId, MachineTransaction transaction) {
        String name = RECORD_PREFIX + playerId;
        if (releaseBatch(playerId, transaction.getOrCreateRecord(name).getData(), transaction)) {
            transaction.removeRecord(name).forEach(transaction::declareDestroyed);
            transaction.removeMachine(transaction.getMachinePosition());
        }
    }

    /** Returns whether {@code index} is now empty. */
    private static boolean releaseBatch(long playerId, CustomData index, Transaction transaction) {
        List<String> keys = Claim.listIndexKeys(index);
        for (String key : keys.subList(0, Math.min(keys.size(), BATCH_CLAIM_COUNT))) {
            BlockPosition position = Claim.parseIndexKey(key);
            if (Claim.isOwnedBy(playerId, position, transaction)) {
                Claim.removeClaim(position, transaction);
            }
            index.removeValue(key);
        }
        return keys.size() <= BATCH_CLAIM_COUNT;
    }
}
