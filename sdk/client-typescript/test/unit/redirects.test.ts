import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { create, fromBinary, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import {
  ClientFrameSchema,
  Disconnect_Code,
  Outcome,
  ServerFrameSchema,
  type ClientFrame,
} from "../../src/generated/wildhearth/player_pb";
import { placeBlock } from "../../src/actions";
import { PlayerClient } from "../../src/player-client";
import type { Connection, ConnectionHandler } from "../../src/transport";

const WELCOME = {
  playerId: 7n,
  maxOutstandingEdits: 128,
  position: { x: 1, y: 2, z: 3 },
  gatewayAddresses: ["a:1", "b:2", "c:3"],
};

class FakeConnection implements Connection {
  readonly frames: ClientFrame[] = [];
  isClosed = false;

  constructor(
    readonly address: string,
    readonly handler: ConnectionHandler,
  ) {}

  send(bytes: Uint8Array): void {
    this.frames.push(fromBinary(ClientFrameSchema, bytes));
  }

  close(): void {
    this.isClosed = true;
  }

  receive(frame: MessageInitShape<typeof ServerFrameSchema>): void {
    this.handler.onFrame(toBinary(ServerFrameSchema, create(ServerFrameSchema, frame)));
  }
}

/** A client that was given only the gateway a:1. */
function startClient(context: TestContext) {
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  const connections: FakeConnection[] = [];
  const connectTo = (address: string, handler: ConnectionHandler) => {
    const connection = new FakeConnection(address, handler);
    connections.push(connection);
    return connection;
  };
  const client = new PlayerClient({
    connect: (_, handler) => connectTo("a:1", handler),
    connectTo,
    fetchToken: () => Promise.resolve("token"),
    viewRadiusChunks: 2,
    onChange: () => undefined,
  });
  const acceptConnection = async () => {
    await setImmediate();
    const connection = connections.shift();
    assert.ok(connection);
    connection.handler.onOpen();
    return connection;
  };
  return { client, acceptConnection };
}

void test("follows one redirect of the login at once", async (context) => {
  const { acceptConnection } = startClient(context);
  const first = await acceptConnection();
  assert.equal(first.frames[0]?.hello?.acceptsLoginRedirect, true);

  first.receive({ disconnect: { code: Disconnect_Code.UNAVAILABLE, redirectAddress: "b:2" } });

  const hello = (await acceptConnection()).frames[0]?.hello;
  assert.deepEqual([hello?.gatewayAddress, hello?.acceptsLoginRedirect], ["b:2", false]);
});

void test("moves once the target is ready, with the latest cursor, and resends", async (context) => {
  const { client, acceptConnection } = startClient(context);
  const source = await acceptConnection();
  source.receive({ welcome: WELCOME, cursor: Uint8Array.of(1), redirectAddress: "b:2" });
  const target = await acceptConnection();
  void client.submitEdit(placeBlock({ blockType: 1 }));
  source.receive({ cursor: Uint8Array.of(2) });
  assert.equal(source.frames.flatMap((frame) => frame.edits).length, 1);

  target.receive({ isReady: true });
  target.receive({ welcome: WELCOME });
  context.mock.timers.tick(5000);

  assert.deepEqual([source.isClosed, target.isClosed], [true, false]);
  const [standby, login] = target.frames.map((frame) => frame.hello);
  assert.deepEqual([standby?.isStandby, login?.isStandby, login?.resume, login?.cursor[0]], [true, false, true, 2]);
  assert.deepEqual(
    target.frames.flatMap((frame) => frame.edits).map((edit) => edit.sequenceNumber),
    [1n],
  );
});

void test("keeps its connection if the target refuses", async (context) => {
  const { client, acceptConnection } = startClient(context);
  const source = await acceptConnection();
  source.receive({ welcome: WELCOME, redirectAddress: "b:2" });
  const target = await acceptConnection();

  target.receive({ disconnect: { code: Disconnect_Code.UNAVAILABLE } });

  assert.deepEqual([source.isClosed, target.isClosed, client.state], [false, true, "connected"]);
});

void test("tries the learned gateways and then its own after a failure", async (context) => {
  const { acceptConnection } = startClient(context);
  let connection = await acceptConnection();
  connection.receive({ welcome: WELCOME });
  const addresses: string[] = [];

  for (let attempt = 0; attempt < 3; attempt++) {
    connection.handler.onClose();
    context.mock.timers.tick(1000);
    connection = await acceptConnection();
    addresses.push(connection.address);
  }

  assert.deepEqual([addresses.slice(0, 2).sort(), addresses[2]], [["b:2", "c:3"], "a:1"]);
});

void test("continues at a gateway that was added after its login", async (context) => {
  const { acceptConnection } = startClient(context);
  const first = await acceptConnection();
  first.receive({ welcome: { ...WELCOME, gatewayAddresses: ["a:1", "b:2"] } });

  first.receive({ gatewayAddresses: { addresses: ["d:4"] }, disconnect: { code: Disconnect_Code.UNAVAILABLE } });
  context.mock.timers.tick(1000);

  assert.equal((await acceptConnection()).address, "d:4");
});

void test("keeps the learned gateways if a welcome lists none", async (context) => {
  const { acceptConnection } = startClient(context);
  let connection = await acceptConnection();
  const addresses: string[] = [];

  for (const gatewayAddresses of [["b:2", "c:3"], []]) {
    connection.receive({ welcome: { ...WELCOME, gatewayAddresses } });
    connection.handler.onClose();
    context.mock.timers.tick(1000);
    connection = await acceptConnection();
    addresses.push(connection.address);
  }

  assert.deepEqual(addresses.sort(), ["b:2", "c:3"]);
});

void test("reports its queue position, outwaits the login timeout, and repeats its hello", async (context) => {
  const { client, acceptConnection } = startClient(context);
  const connection = await acceptConnection();
  for (const queuePosition of [30, 20, 10]) {
    connection.receive({ queuePosition });
    for (let second = 0; second < 10; second++) context.mock.timers.tick(1000);
    assert.deepEqual([client.queuePosition, connection.isClosed], [queuePosition, false]);
  }

  connection.receive({ isReady: true });
  await setImmediate();
  connection.receive({ welcome: WELCOME });

  assert.equal(connection.frames.filter((frame) => frame.hello).length, 2);
  assert.deepEqual([client.queuePosition, client.state], [undefined, "connected"]);
});

void test("repeats its hello after an admission in the frame of its first queue position", async (context) => {
  const { acceptConnection } = startClient(context);
  const connection = await acceptConnection();

  connection.receive({ queuePosition: 1, isReady: true });
  await setImmediate();

  assert.equal(connection.frames.filter((frame) => frame.hello).length, 2);
});

void test("waits twice as long for the welcome after a login has timed out", async (context) => {
  const { acceptConnection } = startClient(context);
  const first = await acceptConnection();
  for (let second = 0; second < 8; second++) context.mock.timers.tick(1000);
  const next = await acceptConnection();

  for (let second = 0; second < 9; second++) context.mock.timers.tick(1000);

  assert.deepEqual([first.isClosed, next.isClosed], [true, false]);
});

void test("returns to the gateway of its queue after a lost connection", async (context) => {
  const { client, acceptConnection } = startClient(context);
  const connection = await acceptConnection();
  connection.receive({ queuePosition: 100, gatewayAddresses: { addresses: WELCOME.gatewayAddresses } });

  connection.handler.onClose();
  context.mock.timers.tick(1000);

  assert.deepEqual([(await acceptConnection()).address, client.queuePosition], ["a:1", undefined]);
});

for (const { ownPosition, staysAtOwnGateway } of [
  { ownPosition: 30, staysAtOwnGateway: true },
  { ownPosition: 500, staysAtOwnGateway: false },
  { ownPosition: undefined, staysAtOwnGateway: false },
])
  void test(`takes its best queue position after an outage: ownPosition=${String(ownPosition)}`, async (context) => {
    const { client, acceptConnection } = startClient(context);
    let connection = await acceptConnection();
    const waitForAttempt = () => {
      context.mock.timers.tick(5000);
      return acceptConnection();
    };
    connection.receive({ queuePosition: 30, gatewayAddresses: { addresses: WELCOME.gatewayAddresses } });
    for (let failureCount = 0; failureCount < 2; failureCount++) {
      connection.handler.onClose();
      connection = await waitForAttempt();
    }
    const otherAddress = connection.address;

    for (let attemptCount = 0; attemptCount < 3; attemptCount++) {
      const queuePosition = connection.address === "a:1" ? ownPosition : 200;
      if (queuePosition) connection.receive({ queuePosition });
      else connection.handler.onClose();
      if (!connection.isClosed) break;
      connection = await waitForAttempt();
    }

    assert.deepEqual([connection.address, client.queuePosition], staysAtOwnGateway ? ["a:1", 30] : [otherAddress, 200]);
  });

void test("leaves a silent gateway early while an edit waits, once another gateway is reachable", async (context) => {
  const { client, acceptConnection } = startClient(context);
  const source = await acceptConnection();
  source.receive({ welcome: WELCOME });
  void client.submitEdit(placeBlock({ blockType: 1 }));
  source.receive({ editReplies: [{ sequenceNumber: 1n, outcome: Outcome.SAVED }] });
  void client.submitEdit(placeBlock({ blockType: 2 }));
  context.mock.timers.tick(3000);
  assert.equal(source.isClosed, false);

  const probe = await acceptConnection();
  context.mock.timers.tick(100);
  const target = await acceptConnection();

  assert.notEqual(probe.address, source.address);
  assert.deepEqual([source.isClosed, probe.isClosed], [true, true]);
  assert.deepEqual([target.address, target.frames[0]?.hello?.resume], [probe.address, true]);
});

void test("tries no other gateway early after a slow reply", async (context) => {
  const { client, acceptConnection } = startClient(context);
  const source = await acceptConnection();
  source.receive({ welcome: WELCOME });
  void client.submitEdit(placeBlock({ blockType: 1 }));
  context.mock.timers.tick(1000);
  source.receive({ editReplies: [{ sequenceNumber: 1n, outcome: Outcome.SAVED }] });
  void client.submitEdit(placeBlock({ blockType: 2 }));

  context.mock.timers.tick(4000);

  await assert.rejects(acceptConnection());
});
