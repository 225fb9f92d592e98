import type { ChunkStorage } from "./chunk-cache.js";

const VALUES = "values";
/** By key: `Usage`. It is apart from the values, so that a read rewrites none and an eviction reads none. */
const USAGE = "usage";
/** Each eviction frees this part of the limit. */
const EVICTED_SHARE = 1 / 8;

interface Usage {
  key: string;
  sizeBytes: number;
  lastUseMillis: number;
}

/** A browser's storage for chunks, which evicts the least recently used. Several tabs may share it. */
export class IndexedDbStorage implements ChunkStorage {
  private readonly database: Promise<IDBDatabase>;
  /** What may be written before the next eviction. */
  private writableBytes = 0;

  constructor(
    name: string,
    private readonly maxSizeBytes: number,
  ) {
    this.database = openDatabase(name);
    // Each use reports the failure.
    this.database.catch(() => undefined);
  }

  async readValues(keys: string[]): Promise<unknown[]> {
    const transaction = await this.startTransaction();
    return Promise.all(
      keys.map(async (key) => {
        const value: unknown = await waitForRequest(transaction.objectStore(VALUES).get(key));
        if (value instanceof Uint8Array) markUsed(transaction, key, value);
        return value;
      }),
    );
  }

  async writeValue(key: string, value: Uint8Array): Promise<void> {
    const transaction = await this.startTransaction();
    const shareBytes = EVICTED_SHARE * this.maxSizeBytes;
    if (value.length > shareBytes) return;
    const needsEviction = value.length > this.writableBytes;
    this.writableBytes = (needsEviction ? shareBytes : this.writableBytes) - value.length;
    if (needsEviction) await evictValues(transaction, this.maxSizeBytes - shareBytes);
    markUsed(transaction, key, value);
    await waitForRequest(transaction.objectStore(VALUES).put(value, key));
  }

  private async startTransaction(): Promise<IDBTransaction> {
    return (await this.database).transaction([VALUES, USAGE], "readwrite", { durability: "relaxed" });
  }
}

async function openDatabase(name: string): Promise<IDBDatabase> {
  const request = indexedDB.open(name, 1);
  request.onupgradeneeded = () => {
    request.result.createObjectStore(VALUES);
    request.result.createObjectStore(USAGE, { keyPath: "key" });
  };
  return waitForRequest(request);
}

async function evictValues(transaction: IDBTransaction, keptBytes: number): Promise<void> {
  const usages = (await waitForRequest(transaction.objectStore(USAGE).getAll())) as Usage[];
  let totalBytes = 0;
  for (const { key, sizeBytes } of usages.sort((first, second) => second.lastUseMillis - first.lastUseMillis)) {
    totalBytes += sizeBytes;
    if (totalBytes > keptBytes) [VALUES, USAGE].forEach((store) => transaction.objectStore(store).delete(key));
  }
}

function markUsed(transaction: IDBTransaction, key: string, value: Uint8Array): void {
  transaction.objectStore(USAGE).put({ key, sizeBytes: value.length, lastUseMillis: Date.now() } satisfies Usage);
}

function waitForRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("the IndexedDB request failed"));
  });
}
