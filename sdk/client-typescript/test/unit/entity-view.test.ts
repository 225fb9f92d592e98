import { create, type MessageInitShape } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { test } from "node:test";
import { computeMotionPosition, EntityView } from "../../src/entity-view.js";
import { EntityMotionSchema, ServerFrameSchema } from "../../src/generated/wildhearth/player_pb.js";

const WALK = { startX: 3968, startY: 2560, startZ: 128, startTick: 100n, segments: [2560, 0, 0, 20] };

function applyFrame(view: EntityView, fields: MessageInitShape<typeof ServerFrameSchema>): void {
  view.applyFrame(create(ServerFrameSchema, fields));
}

function createUpdate(entityId: bigint) {
  return { entityId, motion: WALK, description: { type: 2 } };
}

// MotionTest has the same motion and checksum.
test("positions equal those of the servers at the limits of coordinates, segments and ticks", () => {
  const startTick = 36_000_000_000;
  const motion = create(EntityMotionSchema, {
    startX: 4_294_967_295,
    startY: 65_535,
    startZ: 0,
    startTick: BigInt(startTick),
    segments: [-65_536, -65_535, 65_535, 11_999, 0, 0, 0, 7, 1, 333, -65_533, 12_000, -10, 7, 3, 3],
  });
  let checksum = 0;
  for (let tick = startTick - 5; tick < startTick + 24_020; tick++) {
    const { x, y, z } = computeMotionPosition(motion, tick);
    for (const value of [x, y, z]) checksum = (checksum * 31 + value) % 1_000_000_007;
  }
  assert.equal(checksum, 9_771_767);
});

test("an entity is drawn past the border, while its hint stays in the chunk that stores it", () => {
  let nowMillis = 0;
  const view = new EntityView(() => nowMillis);
  applyFrame(view, { entityUpdates: { worldTimeMillis: 5000n, updates: [createUpdate(7n)] } });
  nowMillis = 225;
  const entity = view.entities.get(7n);
  assert.ok(entity);
  assert.deepEqual(view.interpolatePosition(entity), { x: 17.75, y: 10, z: 0.5 });
  assert.deepEqual(view.computeHint(entity), { x: 15, y: 10, z: 0 });

  applyFrame(view, { entityUpdates: { worldTimeMillis: 5100n, updates: [{ entityId: 7n, chunkX: 1 }] } });
  const crossed = view.entities.get(7n);
  assert.ok(crossed);
  assert.equal(crossed.type, 2);
  assert.deepEqual(view.computeHint(crossed), { x: 17, y: 10, z: 0 });
  assert.equal(view.estimateTick(), 104.5, "a delayed frame does not set the clock back");
});

test("a reconnection keeps the entities until the new view is complete", () => {
  const view = new EntityView();
  applyFrame(view, { entityUpdates: { updates: [1n, 2n, 3n].map(createUpdate), isComplete: true } });
  applyFrame(view, { welcome: {}, entityUpdates: { updates: [createUpdate(1n)] } });
  assert.equal(view.entities.size, 3);
  applyFrame(view, { entityUpdates: { updates: [createUpdate(2n)], removedEntityIds: [1n], isComplete: true } });
  assert.deepEqual([...view.entities.keys()], [2n]);
});

test("a container follows its entity, and a reconnection makes every chunk stale", () => {
  const view = new EntityView();
  const gold = { type: 5, count: 2 };
  const snapshot = { entityId: 7n, isSnapshot: true, slotCount: 3, stackLimit: 64, slots: [{ index: 0, items: gold }] };
  applyFrame(view, {
    entityUpdates: { updates: [createUpdate(7n)], containers: [snapshot], currentChunks: [0, 0, 1, 0] },
  });
  const move = { entityId: 7n, slots: [{ index: 0 }, { index: 2, items: gold }] };
  applyFrame(view, {
    entityUpdates: { updates: [{ entityId: 7n, chunkX: 1 }], containers: [move], staleChunks: [0, 0] },
  });
  const container = view.containers.get(7n);
  assert.deepEqual(
    container?.slots.map((items) => items?.count),
    [undefined, undefined, 2],
  );
  assert.equal(container.stackLimit, 64);
  assert.deepEqual([view.isCurrent(0, 0), view.isCurrent(1, 0)], [false, true]);

  applyFrame(view, { entityUpdates: { containers: [{ entityId: 7n, closeReason: "out of reach" }] } });
  assert.deepEqual(view.containers.get(7n), { slots: [], stackLimit: 0, closeReason: "out of reach", isStale: false });
  applyFrame(view, { welcome: {} });
  view.retainContainers(new Set([7n]));
  assert.deepEqual([view.containers.get(7n)?.isStale, view.isCurrent(1, 0)], [true, false]);
  view.retainContainers(new Set());
  assert.equal(view.containers.size, 0);
});
