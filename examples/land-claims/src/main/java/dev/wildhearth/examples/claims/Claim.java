package dev.wildhearth.examples.claims;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.api.WorldChange;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The claim of one chunk. It is public data of the chunk's first block, so it is loaded with the chunk, clients
 * can show it, and exports and imports leave it alone. The value is the owner's id as a big-endian 64-bit integer, and then the permission in UTF-8.
 *
 * @param memberPermission admits the players whose tokens have it, such as {@code guild:red}; empty to admit nobody
 */
record Claim(long ownerId, String memberPermission) {
    static final String DATA_KEY = "client/claim";
    private static final String MEMBER_KEY_PREFIX = "claims/member/";
    private static final String COUNT_KEY = "claims/count";

    /** The owner's data has an entry for each claim, followed by the chunk's {@code X,Z}. */
    private static final String INDEX_KEY_PREFIX = "claims/chunk/";

    static Optional<Claim> findClaim(BlockPosition position, Transaction transaction) {
        ByteBuffer value = ByteBuffer.wrap(getClaimData(position, transaction).getValue(DATA_KEY));
        return value.hasRemaining() ? Optional.of(new Claim(value.getLong(), readText(value))) : Optional.empty();
    }

    static void removeClaim(BlockPosition position, Transaction transaction) {
        getClaimData(position, transaction).removeValue(DATA_KEY);
    }

    /** Stores the claim again if {@code change} has removed it, as any new type of its block does. */
    static void restoreClaim(WorldChange change, Transaction transaction) {
        if (change instanceof WorldChange.BlockDataChange data
                && data.position().getBlockIndex() == 0
                && data.key().equals(DATA_KEY)
                && data.value().length == 0) {
            getClaimData(data.position(), transaction).setValue(DATA_KEY, data.previousValue());
        }
    }

    /** Changes the number of a player's claims by {@code difference}, and returns the new number. */
    static int addToClaimCount(long playerId, int difference, Transaction transaction) {
        CustomData data = transaction.getPlayerData(playerId);
        ByteBuffer value = ByteBuffer.wrap(data.getValue(COUNT_KEY));
        int claimCount = (value.hasRemaining() ? value.getInt() : 0) + difference;
        data.setValue(
                COUNT_KEY, ByteBuffer.allocate(Integer.BYTES).putInt(claimCount).array());
        return claimCount;
    }

    static void setIndexEntry(long ownerId, BlockPosition position, boolean isClaimed, Transaction transaction) {
        transaction.getPlayerData(ownerId).setValue(formatIndexKey(position), new byte[isClaimed ? 1 : 0]);
    }

    /** An indexed chunk is counted already, even if its claim was lost. */
    static boolean hasIndexEntry(long ownerId, BlockPosition position, Transaction transaction) {
        return transaction.getPlayerData(ownerId).getValue(formatIndexKey(position)).length > 0;
    }

    private static String formatIndexKey(BlockPosition position) {
        return INDEX_KEY_PREFIX + position.getChunkId().getChunkX() + ","
                + position.getChunkId().getChunkZ();
    }

    static List<String> listIndexKeys(CustomData index) {
        return index.listKeys(INDEX_KEY_PREFIX);
    }

    /** Returns the first block of the chunk that {@code key} names. */
    static BlockPosition parseIndexKey(String key) {
        int separatorIndex = key.indexOf(',');
        return new BlockPosition(
                Integer.parseInt(key.substring(INDEX_KEY_PREFIX.length(), separatorIndex)) * BlockPosition.CHUNK_SIDE,
                0,
                Integer.parseInt(key.substring(separatorIndex + 1)) * BlockPosition.CHUNK_SIDE);
    }

    static boolean isOwnedBy(long playerId, BlockPosition position, Transaction transaction) {
        return findClaim(position, transaction)
                .filter(claim -> claim.ownerId == playerId)
                .isPresent();
    }

    /**
     * Stops counting the indexed chunks that the player no longer owns, as after an import of release 0.5.0, which removed
     * claims. Returns the new number of claims.
     */
    static int removeLostClaims(long playerId, Transaction transaction) {
        List<BlockPosition> lostPositions = listIndexKeys(transaction.getPlayerData(playerId)).stream()
                .limit(ClaimChunk.MAX_CLAIM_COUNT)
                .map(Claim::parseIndexKey)
                .filter(position -> !isOwnedBy(playerId, position, transaction))
                .toList();
        lostPositions.forEach(position -> setIndexEntry(playerId, position, false, transaction));
        return addToClaimCount(playerId, -lostPositions.size(), transaction);
    }

    /** Reads the rest of {@code buffer}. */
    static String readText(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        return new String(bytes, StandardCharsets.UTF_8);
    }

    void saveClaim(BlockPosition position, Transaction transaction) {
        getClaimData(position, transaction).setValue(DATA_KEY, toBytes());
    }

    /** Records that this claim has admitted a player's machine, because a step has no token to show that. */
    void recordMember(long playerId, BlockPosition position, Transaction transaction) {
        if (playerId != ownerId && !hasMember(playerId, position, transaction)) {
            transaction.getBlockData(position).setValue(MEMBER_KEY_PREFIX + playerId, toBytes());
        }
    }

    /** Returns whether a claim with this owner and permission has admitted the player's machine at {@code position}. */
    boolean hasMember(long playerId, BlockPosition position, Transaction transaction) {
        return Arrays.equals(transaction.getBlockData(position).getValue(MEMBER_KEY_PREFIX + playerId), toBytes());
    }

    boolean isManagedBy(Actor actor) {
        return actor.playerId() == ownerId || actor.hasPermission(Actor.ADMIN_PERMISSION);
    }

    boolean admitsActor(Actor actor) {
        return isManagedBy(actor) || (!memberPermission.isEmpty() && actor.hasPermission(memberPermission));
    }

    RejectionException createRejection(BlockPosition position) {
        return new RejectionException("land is claimed: position=" + position + " ownerId=" + ownerId);
    }

    private byte[] toBytes() {
        byte[] permission = memberPermission.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(Long.BYTES + permission.length)
                .putLong(ownerId)
                .put(permission)
                .array();
    }

    static BlockPosition getFirstBlock(BlockPosition position) {
        return BlockPosition.ofBlockIndex(position.getChunkId(), 0);
    }

    private static CustomData getClaimData(BlockPosition position, Transaction transaction) {
        return transaction.getBlockData(getFirstBlock(position));
    }
}
