import assert from "node:assert/strict";
import { test } from "node:test";
import { Camera } from "../../src/map/camera";

const VIEWPORT = { clientWidth: 1200, clientHeight: 800 };

test("keeps the anchor at its pixel while zooming", () => {
  const camera = new Camera(101_200, VIEWPORT);
  const anchor = camera.toWorld(300, 100);
  camera.zoomBy(2, anchor);
  assert.deepEqual(camera.toScreen(anchor), [300, 100]);
});

test("limits the visible range to the world", () => {
  const camera = new Camera(101_200, VIEWPORT);
  camera.fitWorld();
  assert.deepEqual(camera.getVisibleRange(16), { x: 0, z: 0, width: 6325, depth: 6325 });
  camera.zoomBy(Infinity);
  camera.moveTo({ x: -5000, z: 1e9 });
  assert.deepEqual(camera.getVisibleRange(16), { x: 0, z: 6324, width: 1, depth: 1 });
});

test("shows a whole area from any earlier scale", () => {
  const camera = new Camera(101_200, VIEWPORT);
  camera.zoomBy(Infinity);
  camera.fitSquare({ x: 1280, z: 2560 }, 128);
  assert.deepEqual(camera.getVisibleRange(16), { x: 77, z: 159, width: 14, depth: 10 });
});
