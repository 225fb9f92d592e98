import assert from "node:assert/strict";
import { test } from "node:test";
import { CHUNK_SIDE, getBlockIndex, WORLD_HEIGHT, type PlayerClient } from "@wildhearth/client";
import { WATER } from "../../src/materials";
import { canReach, isWithinReach } from "../../src/play/avatar";

test("reaches the surface of deep water, but not its ground", () => {
  const blocks = new Uint16Array(CHUNK_SIDE * CHUNK_SIDE * WORLD_HEIGHT);
  for (let y = 1; y <= 20; y++) blocks[getBlockIndex(3, y, 0)] = WATER;
  const position = { x: 0, y: 20, z: 0 };
  const client = { position, predictedView: { findChunk: () => ({ blocks }) } } as unknown as PlayerClient;

  assert.equal(isWithinReach(client, { x: 3, z: 0 }), true);
  assert.equal(canReach(position, { x: 3, y: 0, z: 0 }), false);
});
