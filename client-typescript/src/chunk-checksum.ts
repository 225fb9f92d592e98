import type { ChunkSnapshot } from "./generated/wildhearth/player_pb.js";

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

export function computeCrc32(bytes: Uint8Array): number {
  return ~bytes.reduce((crc, byte) => (crc >>> 8) ^ (CRC_TABLE[(crc ^ byte) & 0xff] ?? 0), -1) >>> 0;
}

function mixBits(value: number): number {
  const product = Math.imul(value, 0x9e3779b1);
  return product ^ (product >>> 15);
}
