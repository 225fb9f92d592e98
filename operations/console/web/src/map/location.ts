import { CHUNK_SIDE } from "@wildhearth/client";
import type { Point } from "../api";

/** Parses `x z` or `x y z` with any separators and labels, or `chunk x z`. The result is inside the world. */
export function parseLocation(text: string, worldSideBlocks: number): Point | undefined {
  const numbers = (text.match(/-?\d+(\.\d+)?/g) ?? []).map((number) => Math.floor(Number(number)));
  const isChunk = /^\s*c/i.test(text);
  const coordinates = numbers.map((number) => (isChunk ? (number + 0.5) * CHUNK_SIDE : number));
  const [x = -1, z = -1] = [coordinates[0], coordinates.at(-1)];
  const isValid =
    (numbers.length === 2 || (numbers.length === 3 && !isChunk)) &&
    Math.min(x, z) >= 0 &&
    Math.max(x, z) < worldSideBlocks;
  return isValid ? { x, z } : undefined;
}
