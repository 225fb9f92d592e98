import assert from "node:assert/strict";
import { test } from "node:test";
import { FakeGateway } from "./fake-gateway";

function listMoves(gateway: FakeGateway): number[][] {
  return gateway.frames.flatMap(({ move }) => (move ? [[move.x, move.z]] : []));
}

test("acknowledges a teleport, and sends earlier edits without moving back", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n, 1);
  void gateway.submitEdits(2);

  gateway.sendFrame({ correctedPosition: { x: 900 }, isTeleport: true, correctionNumber: 1n, teleportNumber: 8n });
  void gateway.submitEdits(1);
  gateway.sendReply(1n);
  gateway.sendReply(2n);

  assert.deepEqual(listMoves(gateway), []);
  assert.equal(gateway.frames.filter((frame) => frame.correctionNumber === 1n).length, 1);
  assert.deepEqual(
    gateway.listEdits().map((edit) => `${edit.origin?.x} ${edit.teleportNumber}`),
    ["1 0", "1 0", "900 8"],
  );
  gateway.handler?.onClose();
  await gateway.acceptLogin(2n);
  assert.equal(gateway.frames[0]?.hello?.teleportNumber, 8n);
});

test("replays an offline detour if the game has the movement check", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n);
  gateway.sendFrame({ content: { hasMovementCheck: true } });
  gateway.handler?.onClose();
  const detour = [
    [1, 9],
    [3, 9],
    [3, 3],
  ] as const;

  for (const [x, z] of detour) gateway.client.moveTo({ x, y: 2, z });
  await gateway.acceptLogin(0n);

  assert.deepEqual(listMoves(gateway), detour);
});

test("states where to resume if only the replies were lost", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(4n);
  void gateway.submitEdits(2);
  gateway.client.moveTo({ x: 30, y: 2, z: 3 });

  gateway.handler?.onClose();
  await gateway.acceptLogin(6n);

  const hello = gateway.frames[0]?.hello;
  assert.deepEqual(
    [hello?.position?.x, hello?.positionSequenceNumber, hello?.sentSequenceNumber, hello?.nextPosition?.x],
    [1, 5n, 6n, 30],
  );
});

test("does not resume at an origin from before a teleport", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n, 1);
  void gateway.submitEdits(2);
  gateway.sendFrame({ correctedPosition: { x: 900 }, isTeleport: true, correctionNumber: 1n, teleportNumber: 8n });

  gateway.handler?.onClose();
  await gateway.acceptLogin(0n);

  const hello = gateway.frames[0]?.hello;
  assert.deepEqual([hello?.position?.x, hello?.nextPosition?.x], [900, 900]);
});

test("does not replay a loop of moves after the edit that followed it", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n);
  gateway.sendFrame({ content: { hasMovementCheck: true } });
  gateway.handler?.onClose();
  void gateway.submitEdits(1);
  gateway.client.moveTo({ x: 3, y: 2, z: 3 });
  gateway.client.moveTo({ x: 1, y: 2, z: 3 });
  void gateway.submitEdits(1);
  await gateway.acceptLogin(0n);

  gateway.client.moveTo({ x: 0, y: 2, z: 3 });

  assert.deepEqual(listMoves(gateway), [[0, 3]]);
});

test("replays the moves before a correction if the saved position precedes them", async (context) => {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n);
  gateway.sendFrame({ content: { hasMovementCheck: true } });
  gateway.client.moveTo({ x: 1, y: 2, z: 9 });
  gateway.client.moveTo({ x: 5, y: 2, z: 9 });
  gateway.client.moveTo({ x: 6, y: 2, z: 9 });
  gateway.sendFrame({ correctedPosition: { x: 5, y: 2, z: 9 }, correctionNumber: 1n });

  gateway.handler?.onClose();
  await gateway.acceptLogin(0n);

  assert.deepEqual(listMoves(gateway).join(" "), "1,9 5,9");
});
