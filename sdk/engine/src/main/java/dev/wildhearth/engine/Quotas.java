package dev.wildhearth.engine;

/**
 * Limits on the machines and containers that players without the {@code admin} permission install, with any rule.
 *
 * @param playerMachineStepsPerMinute the total of one player's machines
 * @param areaMachineStepsPerMinute the total of all players' machines in one area
 * @param playerContainers the containers that one player owns
 * @param chunkContainersPerOwner the containers in one chunk that have the same owner, or none
 * @param playerEntities the entities that one player owns
 * @param chunkEntities the entities in a chunk, whoever owns them, at which it refuses spawns
 */
public record Quotas(
        int playerMachineStepsPerMinute,
        int areaMachineStepsPerMinute,
        int playerContainers,
        int chunkContainersPerOwner,
        int playerEntities,
        int chunkEntities) {
    /** A running conveyor makes 150 steps per minute, so these allow 64 for a player and 512 in an area. */
    public static final Quotas DEFAULTS = new Quotas(9600, 76_800, 4096, 512);

    public Quotas {
        requireNonNegative("player_machine_steps_per_minute", playerMachineStepsPerMinute);
        requireNonNegative("area_machine_steps_per_minute", areaMachineStepsPerMinute);
        requireNonNegative("player_containers", playerContainers);
        requireNonNegative("chunk_containers_per_owner", chunkContainersPerOwner);
        requireNonNegative("player_entities", playerEntities);
        requireNonNegative("chunk_entities", chunkEntities);
    }

    /** Creates quotas with the defaults for entities. */
    public Quotas(
            int playerMachineStepsPerMinute,
            int areaMachineStepsPerMinute,
            int playerContainers,
            int chunkContainersPerOwner) {
        this(
                playerMachineStepsPerMinute,
                areaMachineStepsPerMinute,
                playerContainers,
                chunkContainersPerOwner,
                1024,
                256);
    }

    public Quotas withEntities(int newPlayerEntities, int newChunkEntities) {
        return new Quotas(
                playerMachineStepsPerMinute,
                areaMachineStepsPerMinute,
                playerContainers,
                chunkContainersPerOwner,
                newPlayerEntities,
                newChunkEntities);
    }

    private static void requireNonNegative(String field, int value) {
        if (value < 0) {
            throw new IllegalArgumentException("%s must be at least 0: %s=%d".formatted(field, field, value));
        }
    }
}
