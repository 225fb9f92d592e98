package dev.wildhearth.world;

/** A {@link TerrainPlugin} has failed for one chunk or column. It says nothing about stored data or other chunks. */
public final class TerrainException extends RuntimeException {
    private static final long serialVersionUID = 1;

    TerrainException(String location, Throwable cause) {
        super("the terrain generator failed: %s cause=%s".formatted(location, cause), cause);
    }
}
