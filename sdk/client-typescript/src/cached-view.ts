import { create } from "@bufbuild/protobuf";
import {
  CachedChunksSchema,
  Feature,
  type CachedChunks,
  type ChunkSnapshot,
  type ServerFrame,
  type ViewArea,
} from "./generated/wildhearth/player_pb.js";
import { ChunkCache, type ChunkCoordinates, type ChunkStorage } from "./chunk-cache.js";
import { computeBlockChecksum, computeChunkChecksum } from "./chunk-checksum.js";
import { toChunkKey } from "./world-view.js";

const VIEW_MARGIN_CHUNKS = 3;
/** The gateway waits for the offer, so a storage that takes longer counts as empty. */
const LOAD_TIMEOUT_MILLIS = 2000;

interface HeldChunk {
  snapshot: ChunkSnapshot;
  version: bigint;
  /** The last change of each block by block index, including those of the snapshot. Absent until the first delta. */
  changes?: Map<number, number>;
}

/**
 * Offers cached chunks to the gateway, and turns each confirmation of one into a snapshot. An offered chunk stays in
 * memory until the gateway has confirmed, replaced or unloaded it.
 */
export class CachedView {
  private readonly heldChunks = new Map<string, HeldChunk>();
  private readonly offeredChunks = new Map<string, ChunkSnapshot>();
  private cache?: ChunkCache;
  private worldSideChunks = 0;
  private area?: ViewArea;

  constructor(
    private readonly storage: ChunkStorage,
    private readonly sendOffer: (offer: CachedChunks) => void,
  ) {}

  /** Changes `frame` to what a gateway would have sent to a client without a cache. */
  applyFrame(frame: ServerFrame): void {
    if (frame.welcome) {
      const { features, worldId, worldSideChunks } = frame.welcome;
      this.cache = features.includes(Feature.CHUNK_CACHE) ? new ChunkCache(this.storage, worldId) : undefined;
      this.worldSideChunks = worldSideChunks;
    }
    frame.unloadedChunks = frame.unloadedChunks.filter((chunk) => !this.offeredChunks.delete(toChunkKey(chunk)));
    for (const chunk of frame.unloadedChunks) this.releaseChunk(toChunkKey(chunk));
    for (const snapshot of frame.chunkSnapshots) this.cache?.storeChunk(snapshot);
    frame.confirmedChunks = frame.confirmedChunks.filter((chunk) => {
      const snapshot = this.offeredChunks.get(toChunkKey(chunk));
      if (snapshot) frame.chunkSnapshots.push(snapshot);
      return !snapshot;
    });
    for (const snapshot of frame.chunkSnapshots) {
      this.offeredChunks.delete(toChunkKey(snapshot));
      this.heldChunks.set(toChunkKey(snapshot), { snapshot, version: snapshot.version });
    }
    for (const delta of frame.chunkDeltas) {
      const chunk = this.heldChunks.get(toChunkKey(delta));
      if (!chunk) continue;
      chunk.version = delta.version;
      chunk.changes ??= new Map(chunk.snapshot.blockChanges.map((change) => [change & 0xffff, change]));
      for (const change of delta.blockChanges) chunk.changes.set(change & 0xffff, change);
    }
    if (frame.viewArea && this.cache) void this.offerChunks(this.cache, frame.viewArea);
  }

  /** The next gateway knows none of the offers. */
  endConnection(): void {
    this.offeredChunks.clear();
    this.area = undefined;
  }

  /** Stores the chunks that have changed since their snapshots. */
  close(): void {
    this.endConnection();
    for (const key of this.heldChunks.keys()) this.releaseChunk(key);
  }

  private releaseChunk(key: string): void {
    const chunk = this.heldChunks.get(key);
    this.heldChunks.delete(key);
    if (chunk?.changes) {
      this.cache?.storeChunk({ ...chunk.snapshot, version: chunk.version, blockChanges: [...chunk.changes.values()] });
    }
  }

  private async offerChunks(cache: ChunkCache, area: ViewArea): Promise<void> {
    const enteringChunks = this.listEnteringChunks(area);
    this.area = area;
    let timer: ReturnType<typeof setTimeout> | undefined;
    const chunks = await Promise.race([
      cache.loadChunks(enteringChunks).catch(() => []),
      new Promise<ChunkSnapshot[]>((resolve) => (timer = setTimeout(() => resolve([]), LOAD_TIMEOUT_MILLIS))),
    ]);
    clearTimeout(timer);
    if (this.area !== area) return;
    for (const chunk of chunks) this.offeredChunks.set(toChunkKey(chunk), chunk);
    this.sendOffer(
      create(CachedChunksSchema, {
        chunkXs: chunks.map((chunk) => chunk.chunkX),
        chunkZs: chunks.map((chunk) => chunk.chunkZ),
        versions: chunks.map((chunk) => chunk.version),
        checksums: chunks.map(computeChunkChecksum),
        blockChecksums: chunks.map(computeBlockChecksum),
      }),
    );
  }

  /** Returns the chunks that are retained in `area` but were not before, and that the client does not hold. */
  private listEnteringChunks(area: ViewArea): ChunkCoordinates[] {
    const radius = area.radiusChunks + VIEW_MARGIN_CHUNKS;
    const listAxis = (center: number) =>
      Array.from({ length: 2 * radius + 1 }, (_, index) => center - radius + index).filter(
        (coordinate) => coordinate >= 0 && coordinate < this.worldSideChunks,
      );
    return listAxis(area.centerZ)
      .flatMap((chunkZ) => listAxis(area.centerX).map((chunkX) => ({ chunkX, chunkZ })))
      .filter((chunk) => !(this.area && isRetained(chunk, this.area)) && !this.heldChunks.has(toChunkKey(chunk)));
  }
}

function isRetained({ chunkX, chunkZ }: ChunkCoordinates, area: ViewArea): boolean {
  const distance = Math.max(Math.abs(chunkX - area.centerX), Math.abs(chunkZ - area.centerZ));
  return distance <= area.radiusChunks + VIEW_MARGIN_CHUNKS;
}
