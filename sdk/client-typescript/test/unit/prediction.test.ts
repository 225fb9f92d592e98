import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import {
  AcceptTradeSchema,
  CancelTradeSchema,
  IgniteExplosiveSchema,
  TradeOfferSchema,
} from "../../src/generated/wildhearth/game_pb";
import { Feature, Outcome } from "../../src/generated/wildhearth/player_pb";
import { acceptTrade, breakBlock, cancelTrade, exchangeItems, igniteExplosive, placeBlock } from "../../src/actions";
import { getBlockIndex } from "../../src/terrain";
import { FakeGateway } from "./fake-gateway";

const STONE = 1;
const BLOCK = { x: 2, y: 3, z: 4 };
const CHEST = { x: 5, y: 6, z: 7 };
const PLACEMENT = (STONE << 16) | getBlockIndex(BLOCK.x, BLOCK.y, BLOCK.z);
const CHEST_EFFECT = { version: 6n, containerIndexes: [getBlockIndex(CHEST.x, CHEST.y, CHEST.z)] };

function createSlots(count: number, isSnapshot = false) {
  return { isSnapshot, slotCount: 2, slots: [{ index: 0, items: { type: STONE, count } }] };
}

/** The view has an empty chunk at version 5, and 10 stone in both the inventory and an open chest. */
async function logIn(context: TestContext): Promise<FakeGateway> {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n);
  gateway.client.openContainer(CHEST);
  gateway.sendFrame({
    chunkSnapshots: [{ version: 5n, terrain: new Uint8Array(16) }],
    playerUpdates: [createSlots(10, true)],
    containerUpdates: [{ position: CHEST, version: 5n, ...createSlots(10, true) }],
  });
  return gateway;
}

/** Returns the block's type, and the counts in the inventory and in the chest. */
function readView({ client: { predictedView } }: FakeGateway) {
  return [
    predictedView.getBlock(BLOCK),
    predictedView.inventory[0]?.count,
    predictedView.getContainer(CHEST)?.[0]?.count,
  ];
}

test("shows a placement until each part includes it, although the reply comes first", async (context) => {
  const gateway = await logIn(context);
  void gateway.client.submitEdit(placeBlock({ position: BLOCK, blockType: STONE }));
  const changedChunks = [{ version: 7n, changesBlocks: true }];

  for (const frame of [
    {},
    { editReplies: [{ sequenceNumber: 1n, outcome: Outcome.SAVED, changedChunks, changesInventory: true }] },
    { chunkDeltas: [{ version: 6n }] },
    { playerUpdates: [{ lastSequenceNumber: 1n, ...createSlots(9) }] },
    { chunkDeltas: [{ version: 7n, blockChanges: [PLACEMENT] }] },
  ]) {
    assert.equal(gateway.client.predictedView.editCount, 1);
    gateway.sendFrame(frame);
    assert.deepEqual(readView(gateway), [STONE, 9, 10]);
  }
  assert.equal(gateway.client.predictedView.editCount, 0);
});

test("counts a deposit once when its effect precedes its reply", async (context) => {
  const gateway = await logIn(context);
  void gateway.client.submitEdit(exchangeItems({ container: CHEST, deposit: { type: STONE, count: 3 } }));

  gateway.sendFrame({
    earlyEffects: [{ sequenceNumber: 1n, chunk: CHEST_EFFECT }],
    containerUpdates: [{ position: CHEST, version: 6n, ...createSlots(13) }],
  });

  assert.deepEqual(readView(gateway), [0, 7, 13]);
});

test("counts a deposit once when it was saved during a reconnect", async (context) => {
  const gateway = await logIn(context);
  void gateway.client.submitEdit(exchangeItems({ container: CHEST, deposit: { type: STONE, count: 3 } }));
  gateway.handler?.onClose();
  await gateway.acceptLogin(1n);

  for (const frame of [
    { editReplies: [{ sequenceNumber: 1n, outcome: Outcome.SAVED }] },
    { containerUpdates: [{ position: CHEST, version: 9n, ...createSlots(13, true) }] },
    { playerUpdates: [{ lastSequenceNumber: 1n, ...createSlots(7, true) }] },
  ]) {
    gateway.sendFrame(frame);
    assert.deepEqual(readView(gateway), [0, 7, 13]);
  }
  assert.equal(gateway.client.predictedView.editCount, 0);
});

test("ends predictions without snapshots after replies that list no effects", async (context) => {
  const gateway = await logIn(context);
  void gateway.client.submitEdit(exchangeItems({ container: CHEST, deposit: { type: STONE, count: 3 } }));
  void gateway.client.submitEdit(placeBlock({ position: BLOCK, blockType: STONE }));

  for (const frame of [
    { editReplies: [1n, 2n].map((sequenceNumber) => ({ sequenceNumber, outcome: Outcome.SAVED, reloadsView: true })) },
    {
      earlyEffects: [{ sequenceNumber: 1n, chunk: CHEST_EFFECT }],
      containerUpdates: [{ position: CHEST, version: 6n, ...createSlots(13) }],
    },
    { playerUpdates: [{ lastSequenceNumber: 2n, ...createSlots(6) }] },
  ]) {
    gateway.sendFrame(frame);
    assert.deepEqual(readView(gateway), [STONE, 6, 13]);
  }
  // The placement has not changed the chunk, contrary to its prediction.
  gateway.sendFrame({ earlyEffects: [{ sequenceNumber: 2n, chunk: { changesBlocks: true } }] });

  assert.deepEqual(readView(gateway), [0, 6, 13]);
  assert.equal(gateway.client.predictedView.editCount, 0);
});

test("counts a rejected deposit once when the inventory precedes its reply", async (context) => {
  const gateway = await logIn(context);
  void gateway.client.submitEdit(exchangeItems({ container: CHEST, deposit: { type: STONE, count: 3 } }));
  gateway.handler?.onClose();
  await gateway.acceptLogin(1n);

  gateway.sendFrame({
    playerUpdates: [{ lastSequenceNumber: 1n, unsavedSequenceNumbers: [1n], ...createSlots(10, true) }],
  });

  assert.deepEqual(readView(gateway), [0, 10, 10]);
});

test("expects the predicted block, and rolls back a rejected edit", async (context) => {
  const gateway = await logIn(context);
  void gateway.client.submitEdit(placeBlock({ position: BLOCK, blockType: STONE }));
  void gateway.client.submitEdit(breakBlock({ position: BLOCK }));
  assert.deepEqual(
    gateway.listEdits().map((edit) => edit.expectedBlocks[0]?.blockType),
    [0, STONE],
  );
  assert.deepEqual(readView(gateway), [0, 10, 10]);

  gateway.sendReply(2n, Outcome.REJECTED);

  assert.deepEqual(readView(gateway), [STONE, 9, 10]);
});

test("counts an edit's age from the stamp before its submission, also in a resend", async (context) => {
  const gateway = new FakeGateway(context, { maxEditAgeMillis: 2000 });
  await gateway.acceptLogin(0n);
  assert.ok(gateway.frames[0]?.hello?.features.includes(Feature.VIEW_STAMPS));
  gateway.sendFrame({ stampUnixMillis: 50_000n });
  void gateway.submitEdits(1);

  gateway.sendFrame({ stampUnixMillis: 60_000n });
  gateway.handler?.onClose();
  await gateway.acceptLogin(0n);

  assert.equal(gateway.listEdits()[0]?.deadlineUnixMillis, 52_000n);
});

test("counts the wait for the first login toward an edit's age", async (context) => {
  const gateway = new FakeGateway(context, { maxEditAgeMillis: 2000 });
  void gateway.submitEdits(1);
  await gateway.advanceSeconds(3);
  gateway.handler?.onOpen();

  gateway.sendFrame({ welcome: { position: BLOCK, maxOutstandingEdits: 128 }, stampUnixMillis: 50_000n });

  assert.equal(gateway.listEdits()[0]?.deadlineUnixMillis, 49_000n);
});

test("numbers each move once for each connection", async (context) => {
  const gateway = await logIn(context);
  const listNumbers = () => gateway.frames.map((frame) => frame.moveNumber).filter((number) => number > 0n);
  gateway.client.moveTo(BLOCK);
  gateway.client.moveTo(BLOCK);
  assert.deepEqual(listNumbers(), [1n, 2n]);

  gateway.handler?.onClose();
  await gateway.acceptLogin(0n);

  assert.deepEqual(listNumbers(), [2n]);
});

test("shows a reopened container only from its snapshot on", async (context) => {
  const gateway = await logIn(context);
  gateway.client.closeContainer(CHEST);
  gateway.client.openContainer(CHEST);

  gateway.sendFrame({ containerUpdates: [{ position: CHEST, version: 6n, ...createSlots(3) }] });

  assert.equal(gateway.client.predictedView.getContainer(CHEST), undefined);
});

test("does not reopen a container that the gateway has closed", async (context) => {
  const gateway = await logIn(context);
  gateway.sendFrame({ containerUpdates: [{ position: CHEST, closeReason: "out of reach" }] });

  gateway.handler?.onClose();
  await gateway.acceptLogin(0n);

  assert.deepEqual(
    gateway.frames.flatMap((frame) => frame.openContainers),
    [],
  );
});

test("moves only those items of a saved withdrawal that its source shows", async (context) => {
  const gateway = await logIn(context);
  void gateway.client.submitEdit(exchangeItems({ container: CHEST, withdrawal: { type: STONE, count: 10 } }));
  gateway.sendFrame({ containerUpdates: [{ position: CHEST, version: 6n, ...createSlots(4) }] });
  const changedChunks = [{ ...CHEST_EFFECT, version: 8n }];

  gateway.sendFrame({
    editReplies: [{ sequenceNumber: 1n, outcome: Outcome.SAVED, changedChunks, changesInventory: true }],
  });

  assert.deepEqual(readView(gateway), [0, 14, undefined]);
});

test("predicts a plug-in's block, its drops and their stack limit", async (context) => {
  const [ore, gem] = [12_000, 31_000];
  const gateway = await logIn(context);
  const { client } = gateway;
  const block = { isBuildable: true, drops: [{ type: gem, count: 3 }] };
  gateway.sendFrame({
    content: {
      itemTypes: [
        { type: ore, block },
        { type: gem, stackLimit: 2 },
      ],
    },
    playerUpdates: [{ slots: [{ items: { type: ore, count: 1 } }] }],
  });

  void client.submitEdit(placeBlock({ position: BLOCK, blockType: ore }));
  assert.equal(client.predictedView.getBlock(BLOCK), ore);
  void client.submitEdit(breakBlock({ position: BLOCK }));

  assert.deepEqual(
    client.predictedView.inventory.flatMap((items) => [items?.type, items?.count]),
    [gem, 2, gem, 1],
  );
});

test("accepts only the offer in view, even if its id recurs", async (context) => {
  const gateway = await logIn(context);
  const value = toBinary(
    TradeOfferSchema,
    create(TradeOfferSchema, { senderId: 3n, offerId: 40n, expirationTick: 9n }),
  );
  gateway.sendFrame({ playerUpdates: [{ data: [{ key: "client/trade/3", value }] }] });

  void gateway.client.submitEdit(acceptTrade({ senderId: 3n, offerId: 40n }));

  assert.deepEqual(
    gateway.listEdits().map((edit) => fromBinary(AcceptTradeSchema, edit.payload).expirationTick),
    [9n],
  );
});

test("declines only the offer in view", async (context) => {
  const gateway = await logIn(context);
  const value = toBinary(TradeOfferSchema, create(TradeOfferSchema, { senderId: 3n, offerId: 40n }));
  gateway.sendFrame({ playerUpdates: [{ data: [{ key: "client/trade/3", value }] }] });

  void gateway.client.submitEdit(cancelTrade({ senderId: 3n, recipientId: 7n }));

  assert.deepEqual(
    gateway.listEdits().map((edit) => fromBinary(CancelTradeSchema, edit.payload).offerId),
    [40n],
  );
});

test("declines no offer if none is in view, but withdraws its own", async (context) => {
  const gateway = await logIn(context);

  void gateway.client.submitEdit(cancelTrade({ senderId: 3n, recipientId: 7n }));
  void gateway.client.submitEdit(cancelTrade({ senderId: 7n, recipientId: 3n }));

  assert.deepEqual(
    gateway.listEdits().map((edit) => fromBinary(CancelTradeSchema, edit.payload).offerId),
    [2n ** 64n - 1n, 0n],
  );
});

test("expects air where a blast leaves the loaded chunks", async (context) => {
  const gateway = await logIn(context);
  const position = { x: 15, y: 9, z: 4 };
  gateway.sendFrame({ chunkDeltas: [{ version: 6n, blockChanges: [(10_004 << 16) | getBlockIndex(15, 9, 4)] }] });

  void gateway.client.submitEdit(igniteExplosive({ position }));
  gateway.sendFrame({ chunkSnapshots: [{ chunkX: 1, terrain: new Uint8Array(16) }] });
  void gateway.client.submitEdit(igniteExplosive({ position }));

  const [partlyLoaded, loaded] = gateway.listEdits().map((edit) => fromBinary(IgniteExplosiveSchema, edit.payload));
  assert.notEqual(partlyLoaded?.blastChecksum, undefined);
  assert.equal(partlyLoaded?.blastChecksum, loaded?.blastChecksum);
});

test("sends the checksum of a chain reaction at the world's edge", async (context) => {
  const gateway = await logIn(context);
  const explosives = [1, 4].map((x) => (10_004 << 16) | getBlockIndex(x, 2, 4));
  gateway.sendFrame({ chunkDeltas: [{ version: 6n, blockChanges: [PLACEMENT, ...explosives] }] });

  void gateway.client.submitEdit(igniteExplosive({ position: { x: 1, y: 2, z: 4 } }));

  // The expected value is that of the server's Blast.computeChecksum.
  assert.deepEqual(
    gateway.listEdits().map((edit) => fromBinary(IgniteExplosiveSchema, edit.payload).blastChecksum),
    [232679021],
  );
});

test("states the versions in which it saw a block and its open container", async (context) => {
  const gateway = await logIn(context);
  gateway.sendFrame({ containerUpdates: [{ position: CHEST, version: 8n, ...createSlots(13) }] });

  void gateway.client.submitEdit(exchangeItems({ container: CHEST, deposit: { type: STONE, count: 3 } }));
  gateway.client.closeContainer(CHEST);
  void gateway.client.submitEdit(breakBlock({ position: CHEST }));

  const blocks = gateway.frames.flatMap((frame) => frame.edits).flatMap((edit) => edit.expectedBlocks);
  assert.deepEqual(
    blocks.map((block) => [block.chunkVersion, block.containerVersion]),
    [
      [5n, 8n],
      [5n, undefined],
    ],
  );
});
