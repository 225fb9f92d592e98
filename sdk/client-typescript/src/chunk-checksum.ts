import type { ChunkSnapshot } from "./generated/wildhearth/player_pb.js";
import { applyBlockChanges, decodeTerrain } from "./terrain.js";

const CRC_TABLE = Int32Array.from({ length: 256 }, (_, byte) => {
  let remainder = byte;
  for (let bit = 0; bit < 8; bit++) remainder = (remainder >>> 1) ^ (remainder & 1 ? 0xedb88320 : 0);
  return remainder;
});

/** Returns the element of `CachedChunks.checksums` for a chunk that changes no block twice. */
export function computeChunkChecksum(chunk: Pick<ChunkSnapshot, "terrain" | "blockChanges">): number {
  const terrainCrc = computeCrc32(chunk.terrain);
  return chunk.blockChanges.reduce((sum, change) => (sum + mixBits(mixBits(change + 1))) | 0, terrainCrc) >>> 0;
}

/** Returns the element of `CachedChunks.block_checksums`, which is 0 for an unedited or malformed chunk. */
export function computeBlockChecksum(chunk: Pick<ChunkSnapshot, "version" | "terrain" | "blockChanges">): number {
  if (chunk.version === 0n) return 0;
  let blocks;
  try {
    blocks = decodeTerrain(chunk.terrain);
  } catch {
    return 0;
  }
  applyBlockChanges(blocks, chunk.blockChanges);
  const bytes = new DataView(blocks.buffer);
  blocks.forEach((blockType, index) => bytes.setUint16(2 * index, blockType));
  return computeCrc32(new Uint8Array(blocks.buffer));
}

export function computeCrc32(bytes: Uint8Array): number {
  return ~bytes.reduce((crc, byte) => (crc >>> 8) ^ (CRC_TABLE[(crc ^ byte) & 0xff] ?? 0), -1) >>> 0;
}

function mixBits(value: number): number {
  const product = Math.imul(value, 0x9e3779b1);
  return product ^ (product >>> 15);
}
