/**
 * The parts of the comparison of copies that need no access to a running store: hashing, assessments, the stored status of
 * a copy and the protocol. {@code CopyComparer} in the parent package drives them.
 */
package dev.wildhearth.chunkstore.comparison;
