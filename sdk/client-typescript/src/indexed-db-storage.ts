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
    const values = await this.runTransaction("readonly", (transaction) =>
      keys.map((key) => transaction.objectStore(VALUES).get(key)),
    );
    // A failure affects only the order of eviction.
    this.runTransaction("readwrite", (transaction) =>
      keys.flatMap((key, index) => {
        const value = values[index];
        return value instanceof Uint8Array ? [markUsed(transaction, key, value)] : [];
      }),
    ).catch(() => undefined);
    return values;
  }

  async writeValue(key: string, value: Uint8Array): Promise<void> {
    const shareBytes = EVICTED_SHARE * this.maxSizeBytes;
    if (value.length > shareBytes) return;
    const needsEviction = value.length > this.writableBytes;
    this.writableBytes = (needsEviction ? shareBytes : this.writableBytes) - value.length;
    await Promise.all([
      needsEviction ? this.evictValues(this.maxSizeBytes - shareBytes) : Promise.resolve(),
      this.runTransaction("readwrite", (transaction) => [
        markUsed(transaction, key, value),
        transaction.objectStore(VALUES).put(value, key),
      ]),
    ]);
  }

  private async evictValues(keptBytes: number): Promise<void> {
    const [usages] = await this.runTransaction("readonly", (transaction) => [transaction.objectStore(USAGE).getAll()]);
    let totalBytes = 0;
    const evicted = (usages as Usage[])
      .sort((first, second) => second.lastUseMillis - first.lastUseMillis)
      .filter(({ sizeBytes }) => (totalBytes += sizeBytes) > keptBytes);
    await this.runTransaction("readwrite", (transaction) =>
      evicted.flatMap(({ key }) => [VALUES, USAGE].map((store) => transaction.objectStore(store).delete(key))),
    );
  }

  /** Commits at once: an open transaction waits for this tab's event loop, and other tabs wait for the transaction. */
  private async runTransaction(
    mode: IDBTransactionMode,
    createRequests: (transaction: IDBTransaction) => IDBRequest[],
  ): Promise<unknown[]> {
    const transaction = (await this.database).transaction([VALUES, USAGE], mode, { durability: "relaxed" });
    const requests = createRequests(transaction);
    transaction.commit();
    return Promise.all(requests.map(waitForRequest<unknown>));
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

function markUsed(transaction: IDBTransaction, key: string, value: Uint8Array): IDBRequest {
  return transaction
    .objectStore(USAGE)
    .put({ key, sizeBytes: value.length, lastUseMillis: Date.now() } satisfies Usage);
}

function waitForRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("the IndexedDB request failed"));
  });
}
