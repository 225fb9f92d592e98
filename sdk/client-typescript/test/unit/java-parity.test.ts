// Results that must equal those of the Java SDK.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { create, toBinary } from "@bufbuild/protobuf";
import { TradeOfferSchema } from "../../src/generated/wildhearth/game_pb";
import { acceptTrade, breakBlock, offerTrade, placeBlock } from "../../src/actions";
import { PlayerClient } from "../../src/player-client";
import { FakeGateway } from "./fake-gateway";

const BLOCK = { x: 2, y: 3, z: 4 };
const INVENTORY = { isSnapshot: true, slotCount: 2, slots: [{ items: { type: 1, count: 10 } }] };

test("reports the sequence number, which is an offer's id", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(40n, 1);
  const results = Array.from({ length: 3 }, () => gateway.client.submitEdit(offerTrade({ recipientId: 3n })));

  gateway.sendReply(41n);
  gateway.client.close();

  assert.deepEqual(
    (await Promise.all(results)).map(({ status, sequenceNumber }) => [status, sequenceNumber]),
    [
      ["saved", 41n],
      ["unknown", 42n],
      ["notSent", undefined],
    ],
  );
});

test("paces the reopening and closing of many containers", async (context) => {
  const gateway = new FakeGateway(context);
  const positions = Array.from({ length: 1100 }, (_, index) => ({ x: index, y: 1, z: 1 }));
  for (const position of positions) gateway.client.openContainer(position);
  await gateway.advanceSeconds(1);
  gateway.handler?.onOpen();

  const requestLimit = { perSecond: 600, burst: 2400, available: 1200 };
  gateway.sendFrame({ welcome: { playerId: 7n, position: BLOCK, requestLimit } });
  const listOpens = () => gateway.frames.flatMap((frame) => frame.openContainers);
  assert.ok(listOpens().length <= requestLimit.available / 2, `unconfirmed opens: count=${listOpens().length}`);
  for (const position of positions) gateway.client.closeContainer(position);
  gateway.client.openContainer({ x: 1099, y: 1, z: 1 });
  for (let index = 0; index < 5; index++) {
    gateway.sendFrame({ pong: true });
    await gateway.advanceSeconds(1);
  }

  const frames = gateway.frames.filter((frame) => frame.openContainers.length + frame.closeContainers.length > 0);
  assert.ok(frames.every((frame) => frame.openContainers.length + frame.closeContainers.length <= 32));
  assert.equal(frames.flatMap((frame) => frame.closeContainers).length, positions.length);
  assert.equal(frames.at(-1)?.openContainers[0]?.x, 1099);
});

test("predicts an offer once although it is accepted twice", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n);
  const offer = { senderId: 3n, offerId: 40n, offered: [{ type: 2, count: 5 }], requested: [{ type: 1, count: 4 }] };
  const value = toBinary(TradeOfferSchema, create(TradeOfferSchema, offer));
  gateway.sendFrame({ playerUpdates: [{ ...INVENTORY, data: [{ key: "client/trade/3", value }] }] });

  for (const offerId of [39n, 40n, 40n]) void gateway.client.submitEdit(acceptTrade({ senderId: 3n, offerId }));

  assert.deepEqual(
    gateway.client.predictedView.inventory.map((items) => items?.count),
    [6, 5],
  );
});

test("expects nothing from the prediction of an edit that it has refused", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n);
  gateway.sendFrame({ chunkSnapshots: [{ terrain: new Uint8Array(16) }], playerUpdates: [INVENTORY] });

  void gateway.client.submitEdit({ ...placeBlock({ position: BLOCK, blockType: 1 }), anchor: { x: -1, y: 0, z: 0 } });
  void gateway.client.submitEdit(breakBlock({ position: BLOCK }));

  assert.equal(gateway.listEdits()[0]?.expectedBlocks[0]?.blockType, 0);
});

test("keeps the first close reason, and reports the closing once", async (context) => {
  let closedChangeCount = 0;
  const gateway: FakeGateway = new FakeGateway(context, {
    onChange: () => {
      if (gateway.client.state === "closed" && ++closedChangeCount < 10) gateway.client.close("second");
    },
  });
  await gateway.acceptLogin(0n);

  gateway.client.close("first");

  assert.deepEqual([gateway.client.closeReason, closedChangeCount], ["first", 1]);
});

test("shows no nearby player while it is disconnected", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n);
  gateway.sendFrame({ nearbyPlayers: { movedPlayers: [{ playerId: 3n, position: BLOCK }] } });

  gateway.handler?.onClose();

  assert.equal(gateway.client.nearbyPlayers.size, 0);
});

test("reports a query beyond its queue as unavailable", async (context) => {
  const gateway = new FakeGateway(context);

  const results = Array.from({ length: 1025 }, () => gateway.client.sendQuery(1000, new Uint8Array()));

  assert.equal((await Promise.race([...results, setImmediate()]))?.status, "unavailable");
});

test("refuses invalid options before it connects", (context) => {
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const options = {
    connect: () => assert.fail("connected"),
    fetchToken: () => Promise.resolve("token"),
    viewRadiusChunks: 2,
  };

  for (const invalid of [{ viewRadiusChunks: 1.5 }, { maxEditAgeMillis: Infinity }, { maxEditAgeMillis: -1 }])
    assert.throws(() => new PlayerClient({ ...options, ...invalid }), RangeError);
});
