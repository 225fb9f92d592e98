import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { ChunkSnapshotSchema, type ChunkSnapshot } from "./generated/wildhearth/player_pb.js";
import { toChunkKey } from "./world-view.js";

export interface ChunkCoordinates {
  chunkX: number;
  chunkZ: number;
}

/** Persistent storage, which may forget or damage any value. */
export interface ChunkStorage {
  readValues(keys: string[]): Promise<unknown[]>;
  writeValue(key: string, value: Uint8Array): Promise<void>;
}

const FORMAT_VERSION = 1;
const CHECKSUM_BYTES = 4;

/** One world's chunks in a storage. A value is a checksum, which also covers its key, and a `ChunkSnapshot`. */
export class ChunkCache {
  private readonly keyPrefix: string;

  constructor(
    private readonly storage: ChunkStorage,
    worldId: Uint8Array,
  ) {
    this.keyPrefix = `${FORMAT_VERSION}/${worldId.join(".")}/`;
  }

  /** Returns those of `chunks` that are stored and intact. */
  async loadChunks(chunks: ChunkCoordinates[]): Promise<ChunkSnapshot[]> {
    const keys = chunks.map((chunk) => this.keyPrefix + toChunkKey(chunk));
    const values = await this.storage.readValues(keys).catch(() => []);
    return keys.flatMap((key, index) => {
      const value = values[index];
      if (!(value instanceof Uint8Array) || value.length < CHECKSUM_BYTES) return [];
      const encoding = value.subarray(CHECKSUM_BYTES);
      const checksum = new DataView(value.buffer, value.byteOffset).getUint32(0);
      return checksum === computeChecksum(key, encoding) ? [fromBinary(ChunkSnapshotSchema, encoding)] : [];
    });
  }

  storeChunk(chunk: ChunkSnapshot): void {
    const key = this.keyPrefix + toChunkKey(chunk);
    const encoding = toBinary(ChunkSnapshotSchema, chunk);
    const value = new Uint8Array(CHECKSUM_BYTES + encoding.length);
    new DataView(value.buffer).setUint32(0, computeChecksum(key, encoding));
    value.set(encoding, CHECKSUM_BYTES);
    // A chunk that cannot be stored is downloaded again. The promise also catches a synchronous exception.
    new Promise((resolve) => resolve(this.storage.writeValue(key, value))).catch(() => undefined);
  }
}

/** 32-bit FNV-1a. */
function computeChecksum(key: string, encoding: Uint8Array): number {
  const addByte = (hash: number, byte: number) => Math.imul(hash ^ byte, 0x01000193);
  return encoding.reduce(addByte, new TextEncoder().encode(key).reduce(addByte, 0x811c9dc5)) >>> 0;
}
