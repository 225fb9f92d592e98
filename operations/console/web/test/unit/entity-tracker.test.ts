import assert from "node:assert/strict";
import { test } from "node:test";
import type { Entity } from "../../src/api";
import { EntityTracker } from "../../src/map/entity-tracker";

/** Moves from `startX` by 8 blocks in x, in the two seconds from the world time of 10 s. */
function createEntity(startX: number): Entity {
  const motion = { startX: 256 * startX, startY: 0, startZ: 0, startTick: 200, segments: [8 * 256, 0, 0, 40] };
  return { id: "1", type: 2, ownerId: "0", hasContainer: false, motion };
}

function createTracker(): EntityTracker {
  const tracker = new EntityTracker();
  tracker.applyResponse({ worldMillis: 10_000, entities: [createEntity(0)], departedIds: [] }, 0);
  return tracker;
}

const listX = (tracker: EntityTracker, nowMillis: number) => tracker.locateEntities(nowMillis).map(({ x }) => x);

test("interpolates between ticks until the motion ends", () => {
  const tracker = createTracker();
  assert.deepEqual(
    [125, 1000, 5000].flatMap((nowMillis) => listX(tracker, nowMillis)),
    [0.5, 4, 8],
  );
  assert.deepEqual(
    [1999, 2000].map((nowMillis) => tracker.hasMovement(nowMillis)),
    [true, false],
  );
});

test("catches up with a late motion without a jump", () => {
  const tracker = createTracker();
  tracker.applyResponse({ worldMillis: 15_000, entities: [createEntity(4)], departedIds: [] }, 5000);
  assert.deepEqual(
    [5000, 5200, 5400].flatMap((nowMillis) => listX(tracker, nowMillis)),
    [8, 10, 12],
  );
});

test("keeps an entity only while a response lists it as departed", () => {
  const tracker = createTracker();
  tracker.applyResponse({ worldMillis: 11_000, entities: [], departedIds: ["1"] }, 1000);
  assert.deepEqual(listX(tracker, 1500), [6]);
  tracker.applyResponse({ worldMillis: 12_000, entities: [], departedIds: [] }, 2000);
  assert.deepEqual(listX(tracker, 2000), []);
});
