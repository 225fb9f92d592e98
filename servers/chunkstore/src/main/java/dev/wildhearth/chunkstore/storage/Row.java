package dev.wildhearth.chunkstore.storage;

/** A row of one table and partition. {@code key} is not negative and {@code value} is not empty. */
public record Row(long key, byte[] value) {}
