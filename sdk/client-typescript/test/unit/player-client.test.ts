import assert from "node:assert/strict";
import { test } from "node:test";
import { Disconnect_Code, Outcome, QueryReply_Status } from "../../src/generated/wildhearth/player_pb";
import { FakeGateway } from "./fake-gateway";

test("resends unanswered edits unchanged, even if the server has applied them", async (context) => {
  const gateway = new FakeGateway(context);
  const statuses = gateway.submitEdits(3);
  await gateway.acceptLogin(10n);
  const unansweredEdits = gateway.listEdits().slice(1);
  gateway.sendReply(11n);

  gateway.handler?.onClose();
  await gateway.acceptLogin(12n);

  assert.deepEqual(gateway.listEdits(), unansweredEdits);
  gateway.sendReply(12n);
  gateway.sendReply(12n);
  gateway.sendReply(13n, Outcome.REJECTED);
  assert.deepEqual(await statuses, ["saved", "saved", "rejected"]);
  void gateway.submitEdits(1);
  assert.deepEqual(gateway.listSequenceNumbers(), [12n, 13n, 14n]);
});

test("resumes on another gateway after silence, with its cursor, chunks and containers", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n);
  const firstHello = gateway.frames[0]?.hello;
  gateway.client.openContainer({ x: 4, y: 5, z: 6 });
  gateway.sendFrame({ cursor: Uint8Array.of(9), chunkSnapshots: [{ version: 3n, terrain: new Uint8Array(16) }] });
  gateway.sendFrame({ chunkDeltas: [{ version: 5n, blockChanges: [0xffff_0102] }] });

  await gateway.advanceSeconds(6);
  await gateway.acceptLogin(0n);

  const hello = gateway.frames[0]?.hello;
  assert.ok(firstHello && hello);
  assert.equal(new Set(gateway.attemptIndexes).size, 2);
  assert.deepEqual([firstHello.resume, hello.resume], [false, true]);
  assert.equal(hello.clientId, firstHello.clientId);
  assert.deepEqual(hello.cursor, Uint8Array.of(9));
  assert.equal(hello.knownChunks[0]?.version, 5n);
  assert.equal(gateway.frames[1]?.openContainers[0]?.z, 6);
  assert.equal(gateway.client.view.findChunk(0, 0)?.blocks[0x0102], 0xffff);
});

test("logs in where the oldest unanswered edit was made, and replays moves within the speed limit", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n);
  gateway.handler?.onClose();
  for (const x of [15, 41]) {
    void gateway.submitEdits(1);
    gateway.client.moveTo({ x, y: 2, z: 3 });
  }
  const listRequests = () => gateway.frames.flatMap((frame) => frame.move?.x ?? frame.edits[0]?.sequenceNumber ?? []);

  await gateway.advanceSeconds(1);
  gateway.handler?.onOpen();
  const position = gateway.frames[0]?.hello?.position;
  gateway.sendFrame({ welcome: { position, maxOutstandingEdits: 128, speedLimit: { perSecond: 20, burst: 60 } } });

  assert.equal(position?.x, 1);
  assert.deepEqual(listRequests(), [1n]);
  await gateway.advanceSeconds(3);
  assert.deepEqual(listRequests(), [1n, 15, 2n, 16, 36, 41]);
});

test("advances the window only when the oldest edit is answered", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n, 2);
  void gateway.submitEdits(5);
  gateway.sendReply(2n);
  assert.deepEqual(gateway.listSequenceNumbers(), [1n, 2n]);
  gateway.sendReply(1n);
  assert.deepEqual(gateway.listSequenceNumbers(), [1n, 2n, 3n, 4n]);
});

test("waits after RETRY, then resends in order", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n);
  void gateway.submitEdits(2);
  gateway.sendReply(1n, Outcome.RETRY);
  void gateway.submitEdits(1);
  assert.deepEqual(gateway.listSequenceNumbers(), [1n, 2n]);
  await gateway.advanceSeconds(1);
  assert.deepEqual(gateway.listSequenceNumbers(), [1n, 2n, 1n, 2n, 3n]);
});

test("stops after a final disconnect, and reports sent edits as unknown", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n, 1);
  const statuses = gateway.submitEdits(2);
  gateway.sendFrame({ disconnect: { code: Disconnect_Code.SUPERSEDED } });
  await gateway.advanceSeconds(10);
  assert.deepEqual(await statuses, ["unknown", "notSent"]);
  assert.equal(gateway.attemptIndexes.length, 1);
});

test("uses a new client id for each Hello before the first Welcome", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.advanceSeconds(1);
  gateway.handler?.onOpen();
  const firstClientId = gateway.frames[0]?.hello?.clientId;
  gateway.handler?.onClose();
  await gateway.acceptLogin(0n);
  assert.ok(firstClientId);
  assert.equal(gateway.frames[0]?.hello?.clientId, firstClientId + 1n);
});

test("resumes with its pending edit after its token has expired", async (context) => {
  const gateway = new FakeGateway(context);
  const statuses = gateway.submitEdits(1);
  await gateway.acceptLogin(0n);

  gateway.sendFrame({ disconnect: { code: Disconnect_Code.UNAUTHENTICATED, isTokenExpired: true } });
  await gateway.acceptLogin(0n);
  gateway.sendReply(1n);

  assert.deepEqual(await statuses, ["saved"]);
});

test("abandons a login that gets frames but no welcome", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.advanceSeconds(1);
  gateway.handler?.onOpen();

  for (let index = 0; index < 8; index++) {
    if (gateway.handler) gateway.sendFrame({ stampUnixMillis: 1n });
    await gateway.advanceSeconds(1);
  }

  assert.equal(gateway.attemptIndexes.length, 2);
});

test("limits outstanding queries, and resends them after a reconnection although a callback throws", async (context) => {
  context.mock.method(console, "error", () => undefined);
  const gateway = new FakeGateway(context, { onChange: () => assert.fail("callback failure") });
  await gateway.acceptLogin(0n);
  const [result] = Array.from({ length: 6 }, () => gateway.client.sendQuery(1000, new Uint8Array()));
  gateway.handler?.onClose();
  await gateway.acceptLogin(0n);

  gateway.sendFrame({
    queryReplies: [{ requestId: 1n, status: QueryReply_Status.ANSWERED, payload: Uint8Array.of(9) }],
  });

  assert.equal(gateway.frames.flatMap((frame) => frame.queries).length, 5);
  assert.deepEqual(await result, { status: "answered", reason: "", payload: Uint8Array.of(9) });
});

test("sends a query after a paced move", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.advanceSeconds(1);
  gateway.handler?.onOpen();
  gateway.sendFrame({ welcome: { position: { x: 1, y: 2, z: 3 }, speedLimit: { perSecond: 20, burst: 60 } } });

  gateway.client.moveTo({ x: 21, y: 2, z: 3 });
  void gateway.client.sendQuery(1000, new Uint8Array());
  await gateway.advanceSeconds(3);

  const frames = gateway.frames.filter((frame) => frame.move?.x === 21 || frame.queries.length > 0);
  assert.deepEqual(
    frames.map((frame) => frame.queries.length),
    [0, 1],
  );
});

test("sends a query while the gateway trails a moving player", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.advanceSeconds(1);
  gateway.handler?.onOpen();
  gateway.sendFrame({ welcome: { position: { x: 1, y: 2, z: 3 }, speedLimit: { perSecond: 20, burst: 60 } } });

  gateway.client.moveTo({ x: 30, y: 2, z: 3 });
  void gateway.client.sendQuery(1000, new Uint8Array());
  for (let step = 1; step <= 4; step++) {
    await gateway.advanceSeconds(1);
    gateway.client.moveTo({ x: 30 + 20 * step, y: 2, z: 3 });
  }

  const frames = gateway.frames.filter((frame) => (frame.move?.x ?? 0) >= 30 || frame.queries.length > 0);
  assert.deepEqual(
    frames.slice(0, 2).map((frame) => frame.queries.length),
    [0, 1],
  );
});

test("sends a query after a move of a player who has turned back", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.advanceSeconds(1);
  gateway.handler?.onOpen();
  gateway.sendFrame({ welcome: { position: { x: 1, y: 2, z: 3 }, speedLimit: { perSecond: 20, burst: 60 } } });

  gateway.client.moveTo({ x: 41, y: 2, z: 3 });
  void gateway.client.sendQuery(1000, new Uint8Array());
  gateway.client.moveTo({ x: 16, y: 2, z: 3 });
  await gateway.advanceSeconds(3);

  const frames = gateway.frames.filter((frame) => frame.move !== undefined || frame.queries.length > 0);
  assert.ok(frames.findIndex((frame) => frame.queries.length > 0) > 0);
});
