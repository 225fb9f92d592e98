import { CHUNK_SIDE, WORLD_HEIGHT } from "@wildhearth/client";
import type { Point } from "../api";

const GROUPED_NUMBER = /^-?[1-9]\d{0,2}(,\d{3})+(\.\d+)?$/;

/** A comma groups thousands only if something else separates the coordinates, so `100,200` has two of them. */
function splitNumbers(text: string): string[] {
  const tokens = text.match(/-?\d+([,.]\d+)*/g) ?? [];
  return tokens.flatMap((token) =>
    tokens.length > 1 && GROUPED_NUMBER.test(token) ? token.replaceAll(",", "") : token.split(","),
  );
}

/** Parses `x z` or `x y z` with any separators and labels, or `chunk x z`. The result is inside the world. */
export function parseLocation(text: string, worldSideBlocks: number): Point | undefined {
  const texts = splitNumbers(text);
  const numbers = texts.map((number) => Math.floor(Number(number)));
  const y = numbers[1] ?? 0;
  const isChunk = /^\s*c/i.test(text);
  const coordinates = numbers.map((number) => (isChunk ? (number + 0.5) * CHUNK_SIDE : number));
  const [x = -1, z = -1] = [coordinates[0], coordinates.at(-1)];
  const isValid =
    (numbers.length === 2 || (numbers.length === 3 && !isChunk && y < WORLD_HEIGHT)) &&
    // Leading zeros belong to a group of thousands that was taken for a coordinate.
    !texts.some((number) => /^0\d/.test(number)) &&
    Math.min(x, z) >= 0 &&
    Math.max(x, z) < worldSideBlocks;
  return isValid ? { x, z } : undefined;
}
