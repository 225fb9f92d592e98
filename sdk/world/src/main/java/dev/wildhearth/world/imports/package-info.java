/** What {@code world import} sends to workers, and what it records in each chunk. */
package dev.wildhearth.world.imports;
