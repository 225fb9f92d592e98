import { computeCrc32 } from "./chunk-checksum.js";
import { AIR } from "./content.js";
import type { VisibleWorld } from "./prediction.js";
import { toPositionKey, type Position } from "./world-view.js";

interface Blast {
  /** Each reached block once, in the order of the trace. */
  blocks: { position: Position; blockType: number }[];
  explosives: Position[];
  checksum: number;
  hasUnloadedBlocks: boolean;
}

const EXPLOSIVE = 10_004;
const RADIUS = 3;
const MAX_CHAIN_LENGTH = 256;
const AXIS = Array.from({ length: 2 * RADIUS + 1 }, (_, index) => index - RADIUS);
/** By ascending length, and then by y, z and x. */
const OFFSETS = AXIS.flatMap((y) => AXIS.flatMap((z) => AXIS.map((x) => ({ x, y, z }))))
  .filter((offset) => computeSquaredLength(offset) <= RADIUS * RADIUS)
  .sort((first, second) => computeSquaredLength(first) - computeSquaredLength(second));

/** Returns the blast, if `view` has an explosive at `origin`. An unloaded block counts as air. */
export function traceBlast(view: VisibleWorld, origin: Position): Blast | undefined {
  if (view.getBlock(origin) !== EXPLOSIVE) return undefined;
  const blocks = [{ position: origin, blockType: EXPLOSIVE }];
  const visitedKeys = new Set([toPositionKey(origin)]);
  const explosives = [origin];
  let hasUnloadedBlocks = false;
  for (const center of explosives) {
    for (const { x, y, z } of OFFSETS) {
      const position = { x: center.x + x, y: center.y + y, z: center.z + z };
      if (!view.isInsideWorld(position) || visitedKeys.has(toPositionKey(position))) continue;
      const loadedType = view.getBlock(position);
      const blockType = loadedType ?? AIR;
      hasUnloadedBlocks ||= loadedType === undefined;
      visitedKeys.add(toPositionKey(position));
      blocks.push({ position, blockType });
      if (blockType === EXPLOSIVE && explosives.length < MAX_CHAIN_LENGTH) explosives.push(position);
    }
  }
  const encoding = Uint8Array.from(blocks.flatMap(({ blockType }) => [blockType >> 8, blockType & 0xff]));
  return { blocks, explosives, checksum: computeCrc32(encoding), hasUnloadedBlocks };
}

function computeSquaredLength({ x, y, z }: Position): number {
  return x * x + y * y + z * z;
}
