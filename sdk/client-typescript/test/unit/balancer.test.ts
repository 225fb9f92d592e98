import assert from "node:assert/strict";
import { mock } from "node:test";
import { setImmediate } from "node:timers/promises";
import { create, fromBinary, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import { ClientFrameSchema, Disconnect_Code, ServerFrameSchema } from "../../src/generated/wildhearth/player_pb";
import { PlayerClient } from "../../src/player-client";
import type { Connection, ConnectionHandler } from "../../src/transport";
import { testKnownBug } from "../known-bug";

const BALANCER_ADDRESS = "balancer:1";
const REDIRECT = {
  gatewayAddresses: { addresses: [BALANCER_ADDRESS, "balancer:2", "balancer:3"] },
  disconnect: { code: Disconnect_Code.UNAVAILABLE, redirectAddress: "balancer:2" },
};

/** The balancer's port equals that of the gateway behind it, which redirects a first login. Its other ports are silent. */
function connectTo(address: string, handler: ConnectionHandler): Connection {
  const sendFrame = (frame: MessageInitShape<typeof ServerFrameSchema>) =>
    queueMicrotask(() => handler.onFrame(toBinary(ServerFrameSchema, create(ServerFrameSchema, frame))));
  if (address === BALANCER_ADDRESS) queueMicrotask(() => handler.onOpen());
  return {
    address,
    send: (bytes) => {
      const { hello } = fromBinary(ClientFrameSchema, bytes);
      if (hello) sendFrame(hello.acceptsLoginRedirect ? REDIRECT : { welcome: { playerId: 7n } });
    },
    close: () => undefined,
  };
}

testKnownBug("client-69", "logs in promptly if only the balancer's port answers", /login is delayed/, async () => {
  mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  const client = new PlayerClient({
    connect: (_, handler) => connectTo(BALANCER_ADDRESS, handler),
    connectTo,
    fetchToken: () => Promise.resolve("token"),
    viewRadiusChunks: 2,
  });
  let elapsedSeconds = 0;
  for (; client.state !== "connected" && elapsedSeconds < 60; elapsedSeconds++) {
    mock.timers.tick(1000);
    await setImmediate();
  }
  const { state } = client;
  client.close();
  mock.timers.reset();

  assert.equal(state, "connected");
  assert.ok(elapsedSeconds <= 5, `the login is delayed: elapsedSeconds=${elapsedSeconds}`);
});
