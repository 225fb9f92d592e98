// Runs the SDK in lockstep with the Java simulator, which supplies its clock, timers, random seed and connections.
// Each input line is a time and a command. The reply is one line per event, and then "done". Tabs separate fields.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { createInterface } from "node:readline";
import { setImmediate } from "node:timers/promises";
import { toBinary } from "@bufbuild/protobuf";
import {
  getBlockIndex,
  PlayerClient,
  protocol,
  type Connection,
  type ConnectionHandler,
  type Position,
  type Slots,
} from "../src/index.js";

const timers = new Map<number, () => void>();
const handlers: (ConnectionHandler | undefined)[] = [];
const clients: PlayerClient[] = [];
const events: string[] = [];
let lastTimerId = 0;
let nowMillis = 0;
let drawCount = 0;

function addEvent(...fields: (string | number | Uint8Array)[]): void {
  events.push(
    fields.map((field) => (field instanceof Uint8Array ? Buffer.from(field).toString("base64") : field)).join("\t"),
  );
}

function scheduleTimer(callback: () => void, delayMillis: number, isRepeating: boolean, id = ++lastTimerId): number {
  timers.set(id, () => {
    if (isRepeating) scheduleTimer(callback, delayMillis, true, id);
    else timers.delete(id);
    callback();
  });
  addEvent("schedule", id, Math.ceil(delayMillis));
  return id;
}

function openConnection(clientIndex: number, attemptIndex: number, handler: ConnectionHandler): Connection {
  const index = handlers.push(handler) - 1;
  addEvent("connect", clientIndex, attemptIndex);
  return {
    send: (frame) => addEvent("send", index, frame),
    close() {
      handlers[index] = undefined;
      addEvent("close", index);
    },
  };
}

function startClient(token: string): void {
  const index = clients.length;
  const client = new PlayerClient({
    connect: (attemptIndex, handler) => openConnection(index, attemptIndex, handler),
    fetchToken: () => Promise.resolve(token),
    viewRadiusChunks: 0,
    onFrame: (frame) => addEvent("frame", index, toBinary(protocol.ServerFrameSchema, frame)),
  });
  clients.push(client);
}

function countItems(slots: Slots = []): number {
  return slots.reduce((total, items) => total + (items?.count ?? 0), 0);
}

function runViewCommand(command: string | undefined, client: PlayerClient, position: Position): void {
  const { view } = client;
  const { x, y, z } = position;
  switch (command) {
    case "set-radius":
      client.setViewRadius(x);
      return;
    case "open-container":
      client.openContainer(position);
      return;
    case "close-container":
      client.closeContainer(position);
      return;
    case "read-block": {
      const blockType = view.findChunk(x >> 4, z >> 4)?.blocks[getBlockIndex(x, y, z)];
      addEvent("part", view.getChunkStatus(x >> 4, z >> 4), blockType ?? 0);
      return;
    }
    case "read-container":
      addEvent("part", view.getContainerStatus(position), countItems(view.findContainer(position)?.slots));
      return;
    case "read-inventory":
      addEvent("part", view.getInventoryStatus(), countItems(view.inventory));
      return;
    case "read-view":
      addEvent("part", view.hasStaleParts() ? "stale" : "current", 0);
      return;
    default:
      throw new Error(`unknown command: command=${command}`);
  }
}

function runCommand([command, first = "", second = "", third = "", fourth = ""]: string[]): void {
  switch (command) {
    case "start":
      startClient(first);
      return;
    case "timer":
      return timers.get(Number(first))?.();
    case "open":
      return handlers[Number(first)]?.onOpen();
    case "receive":
      return handlers[Number(first)]?.onFrame(new Uint8Array(Buffer.from(second, "base64")));
    case "close":
      return handlers[Number(first)]?.onClose();
    case "move":
      return clients[Number(first)]?.moveTo({ x: Number(second), y: Number(third), z: Number(fourth) });
    case "edit":
      void clients[Number(first)]
        ?.submitEdit({ actionId: Number(third), payload: Buffer.from(fourth, "base64") })
        .then(({ status, reason }) => addEvent("result", second, status, reason));
      return;
    default: {
      const client = clients[Number(first)];
      assert.ok(client, `unknown client: command=${command} clientIndex=${first}`);
      runViewCommand(command, client, { x: Number(second), y: Number(third), z: Number(fourth) });
    }
  }
}

Math.random = () => createHash("sha256").update(`${process.argv[2]} ${drawCount++}`).digest().readUInt32BE() / 2 ** 32;
Date.now = () => nowMillis;
Object.assign(crypto, { getRandomValues: (values: BigUint64Array) => values.fill(1n << 62n) });
Object.assign(globalThis, {
  setTimeout: (callback: () => void, delayMillis: number) => scheduleTimer(callback, delayMillis, false),
  setInterval: (callback: () => void, delayMillis: number) => scheduleTimer(callback, delayMillis, true),
  clearTimeout: (id: number) => timers.delete(id),
  clearInterval: (id: number) => timers.delete(id),
});
for await (const line of createInterface({ input: process.stdin })) {
  const [timeMillis, ...fields] = line.split("\t");
  nowMillis = Number(timeMillis);
  runCommand(fields);
  await setImmediate();
  for (const client of clients) assert.notEqual(client.state, "closed", client.closeReason);
  process.stdout.write([...events.splice(0), "done\n"].join("\n"));
}
