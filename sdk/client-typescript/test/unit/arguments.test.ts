// Arguments that are invalid, or that the caller changes after the call.
import assert from "node:assert/strict";
import { test } from "node:test";
import { FakeGateway } from "./fake-gateway";

test("sends the arguments as they were at the call", async (context) => {
  const gateway = new FakeGateway(context);
  const payload = Buffer.of(1);
  const position = { x: 1, y: 2, z: 3 };
  void gateway.client.submitEdit({ actionId: 1000, payload, anchor: position, expectedBlocks: [{ position }] });
  void gateway.client.sendQuery(1000, payload);
  gateway.client.setPose(0, 0, payload);
  payload[0] = position.x = 9;

  await gateway.acceptLogin(0n);

  const [edit] = gateway.listEdits();
  assert.deepEqual([edit?.payload[0], edit?.anchor?.x, edit?.expectedBlocks[0]?.position?.x], [1, 1, 1]);
  assert.equal(gateway.frames.flatMap((frame) => frame.queries)[0]?.payload[0], 1);
  assert.equal(gateway.frames.find((frame) => frame.pose)?.pose?.state[0], 1);
});

test("reopens a container whose position object has changed", async (context) => {
  const gateway = new FakeGateway(context);
  const position = { x: 1, y: 2, z: 3 };
  gateway.client.openContainer(position);
  position.x = 9;

  await gateway.acceptLogin(0n);

  assert.equal(gateway.frames.flatMap((frame) => frame.openContainers)[0]?.x, 1);
});

test("shares no position object with the application", async (context) => {
  const gateway = new FakeGateway(context, {
    onFrame: ({ welcome, correctedPosition }) => {
      for (const position of [welcome?.position, correctedPosition]) if (position) position.y = 99;
    },
  });
  const { client } = gateway;
  const stepAndEdit = () => {
    assert.ok(client.position);
    client.position.x++;
    client.moveTo(client.position);
    void gateway.submitEdits(1);
  };
  await gateway.acceptLogin(0n);

  stepAndEdit();
  stepAndEdit();
  gateway.sendFrame({ correctedPosition: { x: 7, y: 2, z: 3 } });
  stepAndEdit();

  assert.deepEqual(
    gateway.frames.flatMap(({ move }) => (move ? `${move.x},${move.y}` : [])),
    ["2,2", "3,2", "8,2"],
  );
  gateway.handler?.onClose();
  await gateway.acceptLogin(3n);
  assert.deepEqual(
    gateway.listEdits().map(({ origin }) => origin?.x),
    [2, 3, 8],
  );
});

test("refuses an edit that cannot be encoded, and sends the next", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n);

  const result = gateway.client.submitEdit({ actionId: 1, payload: new Uint8Array(), anchor: { x: -1, y: 0, z: 0 } });
  void gateway.submitEdits(1);

  assert.equal((await result).status, "notSent");
  assert.deepEqual(gateway.listSequenceNumbers(), [1n]);
});

test("closes a container whose position cannot be encoded", async (context) => {
  const gateway = new FakeGateway(context);
  const position = { x: -1, y: 2, z: 3 };
  gateway.client.openContainer(position);
  await gateway.acceptLogin(0n);
  assert.match(gateway.client.view.findContainer(position)?.closeReason ?? "", /outside the world/);

  gateway.client.closeContainer(position);

  assert.equal(gateway.client.state, "connected");
});

test("sends an edit that was made outside the world before the first login", async (context) => {
  const gateway = new FakeGateway(context);
  gateway.client.moveTo({ x: 500, y: 2, z: 3 });
  void gateway.submitEdits(1);
  await gateway.advanceSeconds(1);
  gateway.handler?.onOpen();

  gateway.sendFrame({ welcome: { worldSideChunks: 4, maxOutstandingEdits: 8, position: { x: 1, y: 2, z: 3 } } });

  assert.deepEqual(
    gateway.frames.flatMap((frame) => frame.move?.x ?? []),
    [63],
  );
  assert.deepEqual(gateway.listSequenceNumbers(), [1n]);
});
