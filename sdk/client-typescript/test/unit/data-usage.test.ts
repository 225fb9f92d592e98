import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Feature } from "../../src/generated/wildhearth/player_pb";
import type { ChunkStorage } from "../../src/chunk-cache";
import { computeBlockChecksum, computeChunkChecksum } from "../../src/chunk-checksum";
import { decodePackedDelta } from "../../src/packed-changes";
import { FakeGateway } from "./fake-gateway";

/** The example of docs/protocol.md. */
const PACKED_DELTA = Uint8Array.from(Buffer.from("07214001324112000200105d060003c80109", "hex"));
const CHUNK = { chunkX: 3, chunkZ: 200 };
const SNAPSHOT = { ...CHUNK, version: 4n, terrain: new Uint8Array(16), blockChanges: [0x8_0001] };
const AREA = { centerX: 3, centerZ: 200, radiusChunks: 2 };

class MemoryStorage implements ChunkStorage {
  readonly values = new Map<string, Uint8Array>();

  readValues(keys: string[]): Promise<unknown[]> {
    return Promise.resolve(keys.map((key) => this.values.get(key)));
  }

  writeValue(key: string, value: Uint8Array): Promise<void> {
    this.values.set(key, value);
    return Promise.resolve();
  }
}

async function logIn(context: TestContext, chunkStorage: ChunkStorage, worldId = 1): Promise<FakeGateway> {
  context.mock.timers.reset();
  const gateway = new FakeGateway(context, { chunkStorage });
  await gateway.advanceSeconds(1);
  gateway.handler?.onOpen();
  const features = [Feature.PACKED_DELTAS, Feature.CHUNK_CACHE, Feature.VIEW_RADIUS];
  const position = { x: 48, y: 2, z: 3200 };
  gateway.sendFrame({
    welcome: { playerId: 7n, features, position, worldSideChunks: 256, worldId: Uint8Array.of(worldId) },
    viewArea: AREA,
  });
  await setImmediate();
  return gateway;
}

async function fillStorage(context: TestContext): Promise<MemoryStorage> {
  const storage = new MemoryStorage();
  const gateway = await logIn(context, storage);
  gateway.sendFrame({ chunkSnapshots: [SNAPSHOT] });
  gateway.sendFrame({ packedChunkDeltas: [PACKED_DELTA] });
  gateway.client.close();
  return storage;
}

function listOffers(gateway: FakeGateway): bigint[][] {
  return gateway.frames.flatMap((frame) => (frame.cachedChunks ? [frame.cachedChunks.versions] : []));
}

test("decodes a packed delta, and refuses each prefix of it", () => {
  const { chunkX, chunkZ, version, blockChanges } = decodePackedDelta(PACKED_DELTA);

  assert.deepEqual({ chunkX, chunkZ, version }, { ...CHUNK, version: 9n });
  assert.deepEqual(blockChanges, [0x5_4021, 0x4132, 0x10_4133, 0x4134, 0x4142, 0x10_4144]);
  for (let length = 0; length < PACKED_DELTA.length; length++) {
    assert.throws(() => decodePackedDelta(PACKED_DELTA.subarray(0, length)));
  }
});

test("shows a cached chunk with its changes once it is confirmed, even if the storage has lost it", async (context) => {
  const storage = await fillStorage(context);
  const gateway = await logIn(context, storage);
  assert.deepEqual(listOffers(gateway), [[9n]]);
  assert.equal(gateway.client.view.listChunks().length, 0);
  storage.values.clear();

  gateway.sendFrame({ confirmedChunks: [{ ...CHUNK, version: 9n }] });

  const blocks = gateway.client.view.findChunk(3, 200)?.blocks;
  assert.deepEqual([blocks?.[1], blocks?.[0x4021], blocks?.[0x4144]], [8, 5, 16]);
});

test("offers the documented checksum of a chunk and its deltas", async (context) => {
  const example = { terrain: Buffer.from("123456789"), blockChanges: [0x5_0021, 0xffff_ffff, 0x8000_1234] };
  assert.equal(computeChunkChecksum(example), 911_789_048);

  const gateway = await logIn(context, await fillStorage(context));

  const blockChanges = [...SNAPSHOT.blockChanges, ...decodePackedDelta(PACKED_DELTA).blockChanges];
  assert.deepEqual(gateway.frames.find((frame) => frame.cachedChunks)?.cachedChunks?.checksums, [
    computeChunkChecksum({ ...SNAPSHOT, blockChanges }),
  ]);
  assert.equal(computeBlockChecksum(SNAPSHOT), 0xa1c0ae07);
  assert.deepEqual(gateway.frames.find((frame) => frame.cachedChunks)?.cachedChunks?.blockChecksums, [
    computeBlockChecksum({ ...SNAPSHOT, blockChanges }),
  ]);
});

test("offers a chunk again only after it has left the retained area", async (context) => {
  const gateway = await logIn(context, await fillStorage(context));
  for (const frame of [
    { viewArea: { ...AREA, centerX: 8 } },
    { viewArea: { ...AREA, centerX: 9 }, unloadedChunks: [CHUNK] },
    { viewArea: { ...AREA, centerX: 8 } },
  ]) {
    gateway.sendFrame(frame);
    await setImmediate();
  }

  assert.deepEqual(listOffers(gateway), [[9n], [], [], [9n]]);
});

test("offers nothing from another world, a damaged value or a storage that fails or hangs", async (context) => {
  const storage = await fillStorage(context);
  assert.deepEqual(listOffers(await logIn(context, storage, 2)), [[]]);

  for (const value of storage.values.values()) value[value.length - 1] = 77;
  assert.deepEqual(listOffers(await logIn(context, storage)), [[]]);

  storage.readValues = () => Promise.reject(new Error("storage is disabled"));
  assert.deepEqual(listOffers(await logIn(context, storage)), [[]]);

  storage.readValues = () => new Promise(() => undefined);
  const gateway = await logIn(context, storage);
  await gateway.advanceSeconds(2);
  assert.deepEqual(listOffers(gateway), [[]]);
});

test("changes the view radius on the connection, or by reconnecting to an older gateway", async (context) => {
  const gateway = await logIn(context, new MemoryStorage());
  gateway.client.setViewRadius(0);
  assert.equal(gateway.frames.at(-1)?.viewRadiusChunks, 0);
  gateway.handler?.onClose();
  await gateway.acceptLogin(0n);
  assert.equal(gateway.frames[0]?.hello?.viewRadiusChunks, 0);

  gateway.client.setViewRadius(5);
  await gateway.acceptLogin(0n);

  assert.equal(gateway.frames.at(0)?.hello?.viewRadiusChunks, 5);
  assert.equal(gateway.attemptIndexes.length, 3);
});
