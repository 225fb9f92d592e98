import assert from "node:assert/strict";
import { test } from "node:test";
import { getBlockIndex, type Items, type PlayerClient, type Position } from "@wildhearth/client";
import { parseLocation } from "../../src/map/location";
import { WATER } from "../../src/materials";
import { isWithinReach, moveToSurface } from "../../src/play/avatar";
import { describeFailure } from "../../src/play/results";
import { arrangeStacks, mergeStacks } from "../../src/play/slot-grid";

test("parses block and chunk coordinates inside the world", () => {
  for (const text of ["24,40", "24 40", "x=24, z=40", "(24, 70, 40)", "chunk(1,2)"])
    assert.deepEqual(parseLocation(text, 100), { x: 24, z: 40 });
  for (const text of ["", "5", "-1, 2", "100, 2", "chunk 7 1"]) assert.equal(parseLocation(text, 100), undefined);
});

test("parses thousands separators, and refuses groups that could be coordinates", () => {
  for (const text of ["1,000, 500", "1,000 500", "x=1,000, y=64, z=500", "1000,500", "1,000.5; 500"])
    assert.deepEqual(parseLocation(text, 8192), { x: 1000, z: 500 }, text);
  assert.deepEqual(parseLocation("500, 1,200", 8192), { x: 500, z: 1200 });
  assert.deepEqual(parseLocation("100,200", 8192), { x: 100, z: 200 });
  for (const text of ["1,000", "1,000,500", "1 000, 500", "1,500,500"])
    assert.equal(parseLocation(text, 8192), undefined, text);
});

test("describes failures without parameters", () => {
  assert.equal(
    describeFailure({ status: "rejected", reason: "out of reach: position=(1,2,3)" }),
    "refused (out of reach)",
  );
  assert.match(describeFailure({ status: "unknown", reason: "" }), /may or may not be saved/);
});

test("shows the stacks of one item as their total", () => {
  const stacks = [{ type: 1, count: 64 }, undefined, { type: 1, count: 3 }] as Items[];
  assert.deepEqual(mergeStacks(stacks), [{ type: 1, count: 67 }, undefined]);
});

test("keeps each item at its index when another leaves or arrives", () => {
  const itemKeys: string[] = [];
  const listTypes = (...types: number[]) =>
    arrangeStacks(
      types.map((type) => (type ? ({ type, count: 1 } as Items) : undefined)),
      itemKeys,
    ).map((items) => items?.type ?? 0);
  assert.deepEqual(listTypes(1, 2, 0), [1, 2, 0]);
  assert.deepEqual(listTypes(0, 2, 0), [0, 2, 0]);
  assert.deepEqual(listTypes(3, 2, 0), [0, 2, 3]);
  assert.deepEqual(listTypes(3, 2, 4), [4, 2, 3]);
  assert.deepEqual(listTypes(3), [3]);
});

test("stands in the top layer of water at any height", () => {
  const blocks = new Uint16Array(65_536);
  blocks[getBlockIndex(1, 60, 0)] = 1;
  blocks[getBlockIndex(1, 61, 0)] = blocks[getBlockIndex(1, 62, 0)] = WATER;
  const moves: Position[] = [];
  const client = {
    position: { x: 0, y: 100, z: 0 },
    predictedView: { findChunk: () => ({ blocks }) },
    moveTo: (position: Position) => moves.push(position),
  } as unknown as PlayerClient;

  moveToSurface(client, { x: 1, z: 0 });

  assert.deepEqual(moves, [{ x: 1, y: 62, z: 0 }]);
});

test("includes height in the reach", () => {
  const blocks = new Uint16Array(65_536);
  blocks[getBlockIndex(1, 99, 0)] = blocks[getBlockIndex(2, 120, 0)] = 1;
  const client = {
    position: { x: 0, y: 100, z: 0 },
    predictedView: { findChunk: () => ({ blocks }) },
  } as unknown as PlayerClient;
  assert.deepEqual(
    [1, 2].map((x) => isWithinReach(client, { x, z: 0 })),
    [true, false],
  );
});
