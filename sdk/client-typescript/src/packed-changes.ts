import { create } from "@bufbuild/protobuf";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { ChunkDeltaSchema, type ChunkDelta } from "./generated/wildhearth/player_pb.js";

const TRAILER_TAG = 0;
const BOX_TAG = 1;
const FIRST_BLOCK_TAG = 2;

/** Decodes an element of `ServerFrame.packed_chunk_deltas`; see docs/protocol.md. */
export function decodePackedDelta(encoding: Uint8Array): ChunkDelta {
  const reader = new BinaryReader(encoding);
  const readByte = () => {
    const byte = encoding[reader.pos++];
    if (byte === undefined) throw new RangeError(`packed delta is incomplete: sizeBytes=${encoding.length}`);
    return byte;
  };
  const blockChanges: number[] = [];
  for (let tag = reader.uint32(); tag !== TRAILER_TAG; tag = reader.uint32()) {
    const blockIndex = readByte() | (readByte() << 8);
    if (tag === BOX_TAG) {
      const extent = readByte() | (readByte() << 8);
      const palette = Array.from({ length: reader.uint32() }, () => reader.uint32());
      decodeBox(blockIndex, extent, palette, createBitReader(readByte), blockChanges);
    } else {
      blockChanges.push(packChange(tag - FIRST_BLOCK_TAG, blockIndex));
    }
  }
  const [chunkX, chunkZ, version] = [reader.uint32(), reader.uint32(), BigInt(reader.uint64())];
  return create(ChunkDeltaSchema, { chunkX, chunkZ, version, blockChanges });
}

function decodeBox(
  corner: number,
  extent: number,
  palette: number[],
  readBits: (count: number) => number,
  blockChanges: number[],
): void {
  const indexBits = 32 - Math.clz32(palette.length - 1);
  for (let y = 0; y <= extent >> 8; y++) {
    for (let z = 0; z <= ((extent >> 4) & 15); z++) {
      for (let x = 0; x <= (extent & 15); x++) {
        if (readBits(1) === 0) continue;
        const blockType = palette[readBits(indexBits)];
        if (blockType === undefined) throw new RangeError(`invalid palette index: paletteSize=${palette.length}`);
        blockChanges.push(packChange(blockType, corner + ((y << 8) | (z << 4) | x)));
      }
    }
  }
}

function createBitReader(readByte: () => number): (count: number) => number {
  let bits = 0;
  let bitCount = 0;
  return (count) => {
    if (bitCount < count) {
      bits |= readByte() << bitCount;
      bitCount += 8;
    }
    const value = bits & ((1 << count) - 1);
    bits >>= count;
    bitCount -= count;
    return value;
  };
}

function packChange(blockType: number, blockIndex: number): number {
  return ((blockType << 16) | blockIndex) >>> 0;
}
