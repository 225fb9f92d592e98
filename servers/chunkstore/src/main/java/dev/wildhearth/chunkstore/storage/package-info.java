/**
 * A chunk store's database. {@link dev.wildhearth.chunkstore.storage.RowStore} promises that a partition's rows result
 * from an unbroken prefix of its writes, or that a {@link dev.wildhearth.chunkstore.storage.Damage} row says otherwise.
 *
 * <p>{@code DatabaseOpener} keeps that promise on RocksDB. {@code LogRepair} checks the manifest and the write-ahead logs
 * before RocksDB reads them, and {@code ContinuityChain} reveals what is missing afterwards. {@code TableSalvage} and
 * {@code AuditSalvage} remove unreadable rows, and {@code Quarantine} keeps every file that a repair displaces.
 */
package dev.wildhearth.chunkstore.storage;
