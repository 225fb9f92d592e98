import { BinaryReader } from "@bufbuild/protobuf/wire";
import { decompress } from "fzstd";

export const CHUNK_SIDE = 16;
export const WORLD_HEIGHT = 256;
const SECTION_COUNT = 16;
const SECTION_BLOCK_COUNT = 4096;

export function getBlockIndex(x: number, y: number, z: number): number {
  return (y << 8) | ((z & 15) << 4) | (x & 15);
}

/** Returns a chunk's block types by block index. */
export function decodeTerrain(encoding: Uint8Array): Uint16Array {
  const blocks = new Uint16Array(SECTION_COUNT * SECTION_BLOCK_COUNT);
  const reader = new BinaryReader(encoding);
  for (let sectionIndex = 0; sectionIndex < SECTION_COUNT; sectionIndex++) {
    const section = reader.bytes();
    if (section.length > 0) blocks.set(decodeSection(decompress(section)), sectionIndex * SECTION_BLOCK_COUNT);
  }
  return blocks;
}

export function applyBlockChanges(blocks: Uint16Array, changes: number[]): void {
  for (const change of changes) blocks[change & 0xffff] = change >>> 16;
}

function decodeSection(section: Uint8Array): Uint16Array {
  const reader = new BinaryReader(section);
  const palette = Array.from({ length: reader.uint32() }, () => reader.uint32());
  const data = new DataView(section.buffer, section.byteOffset + reader.pos, section.length - reader.pos);
  return new Uint16Array(SECTION_BLOCK_COUNT).map((_, index) => {
    const blockType = palette.length === 0 ? data.getUint16(2 * index, true) : palette[data.getUint8(index)];
    if (blockType === undefined) throw new RangeError(`palette index is out of range: blockIndex=${index}`);
    return blockType;
  });
}
