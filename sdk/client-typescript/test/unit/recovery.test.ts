// Failures of the token service, the network and the storage.
import assert from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { Feature, ServerFrameSchema } from "../../src/generated/wildhearth/player_pb";
import { GatewayList } from "../../src/redirects";
import { connectWebSocket } from "../../src/transport";
import { FakeGateway } from "./fake-gateway";

const ignoreEvent = () => undefined;
const HANDLER = { onOpen: ignoreEvent, onFrame: ignoreEvent, onClose: ignoreEvent };
const CONNECTION = { send: ignoreEvent, close: ignoreEvent };

function throwError(): never {
  throw new Error("injected failure");
}

for (const [name, fetchFirstToken] of Object.entries({
  throws: throwError,
  "never settles": () => new Promise<string>(ignoreEvent),
})) {
  test(`logs in after a token request that ${name}`, async (context) => {
    let requestCount = 0;
    const gateway = new FakeGateway(context, {
      fetchToken: () => (requestCount++ === 0 ? fetchFirstToken() : Promise.resolve("token")),
    });

    await gateway.advanceSeconds(12);

    assert.notEqual(gateway.attemptIndexes.length, 0);
  });
}

test("logs in once if every token request outlasts the retry interval", async (context) => {
  const resolvers: ((token: string) => void)[] = [];
  const gateway = new FakeGateway(context, { fetchToken: () => new Promise((resolve) => resolvers.push(resolve)) });
  await gateway.advanceSeconds(25);

  for (const resolve of resolvers) {
    resolve("token");
    await gateway.advanceSeconds(1);
    assert.equal(gateway.attemptIndexes.length, 1);
  }
});

test("logs in over a link with a round trip of more than 2 s", async (context) => {
  const gateway = new FakeGateway(context);

  await gateway.advanceSeconds(8);
  gateway.handler?.onOpen();
  await gateway.advanceSeconds(4);

  assert.deepEqual([gateway.attemptIndexes.length, gateway.handler !== undefined], [1, true]);
});

test("follows no redirect after a callback has closed it", async (context) => {
  const connectTo = context.mock.fn(() => CONNECTION);
  const gateway: FakeGateway = new FakeGateway(context, {
    connectTo,
    onFrame: (frame) => {
      if (frame.redirectAddress) gateway.client.close();
    },
  });
  await gateway.acceptLogin(0n);

  gateway.sendFrame({ redirectAddress: "b:2" });
  await gateway.advanceSeconds(1);

  assert.equal(connectTo.mock.callCount(), 0);
});

test("tries the last gateway again after all others", () => {
  const addresses: string[] = [];
  const connectTo = (address: string) => {
    addresses.push(address);
    return CONNECTION;
  };
  const gateways = new GatewayList(() => connectTo("a:1"), connectTo);
  gateways.updateAddresses(["b:2", "c:3"], "b:2");

  for (let attempt = 0; attempt < 4; attempt++) gateways.connectToNext(HANDLER);

  assert.deepEqual(addresses, ["c:3", "a:1", "b:2", "c:3"]);
});

test("handles the error that the ws package emits for an aborted handshake", (context) => {
  const { WebSocket } = globalThis;
  context.after(() => Object.assign(globalThis, { WebSocket }));
  class ConnectingSocket {
    onerror?: () => void;
    close() {
      (this.onerror ?? throwError)();
    }
  }
  Object.assign(globalThis, { WebSocket: ConnectingSocket });

  assert.doesNotThrow(() => connectWebSocket("", HANDLER).close());
});

test("shows a chunk although the storage throws", async (context) => {
  const gateway = new FakeGateway(context, { chunkStorage: { readValues: throwError, writeValue: throwError } });
  await gateway.advanceSeconds(1);
  gateway.handler?.onOpen();

  gateway.sendFrame({
    welcome: { features: [Feature.CHUNK_CACHE] },
    chunkSnapshots: [{ terrain: new Uint8Array(16) }],
  });

  assert.deepEqual([gateway.client.state, gateway.client.view.listChunks().length], ["connected", 1]);
});

test("loads a chunk in fragments after a connection was silent", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n);
  await gateway.advanceSeconds(6);
  await gateway.acceptLogin(0n);
  assert.equal(gateway.frames[0]?.hello?.maxFrameBytes, 8192);
  const frame = create(ServerFrameSchema, { chunkSnapshots: [{ terrain: new Uint8Array(16) }] });
  const encoding = toBinary(ServerFrameSchema, frame);

  for (const [index, byte] of encoding.entries()) {
    await gateway.advanceSeconds(1);
    gateway.sendFrame({ fragment: { data: Uint8Array.of(byte), isLast: index === encoding.length - 1 } });
  }

  assert.deepEqual([gateway.attemptIndexes.length, gateway.client.view.listChunks().length], [2, 1]);
});

test("connects once after a failed token request", async (context) => {
  let requestCount = 0;
  const gateway = new FakeGateway(context, {
    fetchToken: () => (requestCount++ === 0 ? throwError() : Promise.resolve("token")),
  });
  await gateway.advanceSeconds(1);
  await gateway.acceptLogin(0n);

  for (let index = 0; index < 12; index++) {
    gateway.sendFrame({ pong: true });
    await gateway.advanceSeconds(1);
  }

  assert.equal(gateway.attemptIndexes.length, 1, `connectionCount=${gateway.attemptIndexes.length}`);
});
