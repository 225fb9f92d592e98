import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Outcome } from "../../src/generated/wildhearth/player_pb";
import { FakeGateway } from "./fake-gateway";

function saveEdit(gateway: FakeGateway, sequenceNumber: bigint, maxSequenceNumber: bigint, maxWaitMillis: number) {
  gateway.sendFrame({
    editReplies: [{ sequenceNumber, outcome: Outcome.SAVED }],
    editCredit: { maxSequenceNumber, maxWaitMillis },
  });
}

/** Leaves edit 2 in flight, no credit, and two edits that have waited for a second. */
async function useUpCredit(context: TestContext) {
  const gateway = new FakeGateway(context);
  await gateway.acceptLogin(0n);
  void gateway.submitEdits(1);
  saveEdit(gateway, 1n, 2n, 300);
  const statuses = gateway.submitEdits(3);
  await gateway.advanceSeconds(1);
  assert.deepEqual(gateway.listSequenceNumbers(), [1n, 2n]);
  return { gateway, statuses };
}

test("refuses only the edits that waited too long for a credit, and leaves no gap in the numbers", async (context) => {
  const { gateway, statuses } = await useUpCredit(context);
  const laterStatuses = gateway.submitEdits(2);

  saveEdit(gateway, 2n, 3n, 300);

  assert.deepEqual(await statuses, ["saved", "expired", "expired"]);
  assert.deepEqual(gateway.listSequenceNumbers(), [1n, 2n, 3n]);
  saveEdit(gateway, 3n, 4n, 300);
  saveEdit(gateway, 4n, 5n, 300);
  assert.deepEqual(await laterStatuses, ["saved", "saved"]);
});

test("keeps the newest old edit that the credit can carry", async (context) => {
  const { gateway, statuses } = await useUpCredit(context);

  saveEdit(gateway, 2n, 3n, 300);
  saveEdit(gateway, 3n, 4n, 300);

  assert.deepEqual(await statuses, ["saved", "expired", "saved"]);
});

test("reports the backlog behind an edit, and the last round trip", async (context) => {
  const { gateway } = await useUpCredit(context);
  void gateway.submitEdits(1);

  saveEdit(gateway, 2n, 3n, 0);

  assert.deepEqual(
    gateway.listEdits().map((edit) => [edit.backlogMillis, edit.backlogCount, edit.roundTripMillis]),
    [
      [0, 0, 0],
      [0, 0, 0],
      [1000, 2, 1000],
    ],
  );
});

test("refuses nothing without a maximum wait", async (context) => {
  const { gateway, statuses } = await useUpCredit(context);

  saveEdit(gateway, 2n, 0n, 0);

  assert.deepEqual(gateway.listSequenceNumbers(), [1n, 2n, 3n, 4n]);
  gateway.sendReply(3n);
  gateway.sendReply(4n);
  assert.deepEqual(await statuses, ["saved", "saved", "saved"]);
});

test("refuses nothing while disconnected, and starts a connection without a limit", async (context) => {
  const { gateway } = await useUpCredit(context);

  gateway.handler?.onClose();
  await gateway.acceptLogin(1n);

  assert.deepEqual(gateway.listSequenceNumbers(), [2n, 3n, 4n]);
});
