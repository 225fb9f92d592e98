// Runs the cases that the Java SDK's ProtocolCasesTest runs too.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Disconnect_Code, Outcome } from "../../src/generated/wildhearth/player_pb";
import { FakeGateway } from "./fake-gateway";

const CASES = readFileSync(new URL("../../../protocol/src/test/client-cases.txt", import.meta.url), "utf8");

async function runStep(gateway: FakeGateway, results: string[], [command, ...values]: string[]): Promise<void> {
  const [first = "", second = "", third] = values;
  switch (command) {
    case "login":
      await gateway.advanceSeconds(1);
      gateway.handler?.onOpen();
      {
        gateway.sendFrame({
          welcome: {
            playerId: 7n,
            position: {},
            lastSequenceNumber: BigInt(first),
            maxOutstandingEdits: Number(second),
            editLimit: third ? { perSecond: 1, burst: Number(third), available: Number(third) } : undefined,
          },
        });
        return;
      }
    case "submit":
      for (let index = 0; index < Number(first); index++)
        void gateway.submitEdits(1).then((statuses) => results.push(...statuses));
      return;
    case "reply": {
      gateway.sendReply(BigInt(first), Outcome[second as keyof typeof Outcome]);
      return;
    }
    case "disconnect": {
      gateway.sendFrame({ disconnect: { code: Disconnect_Code[first as keyof typeof Disconnect_Code] } });
      return;
    }
    case "drop":
      return gateway.handler?.onClose();
    case "wait":
      return gateway.advanceSeconds(Number(first));
    case "request-token": {
      gateway.sendFrame({ needsToken: true });
      return;
    }
    case "expect-token": {
      assert.equal(gateway.frames.at(-1)?.token, "token");
      return;
    }
    case "expect-edits":
      assert.deepEqual(gateway.listSequenceNumbers().map(String), values);
      gateway.frames = [];
      return;
    case "expect-results": {
      assert.deepEqual(
        results.map((status) => status.replace(/[A-Z]/, "_$&").toUpperCase()),
        values,
      );
      return;
    }
    default:
      assert.fail(`unknown step: command=${String(command)}`);
  }
}

for (const text of CASES.trim().split("\n\n").slice(1)) {
  const [name, ...steps] = text.split(/\n|; /);
  test(name, async (context) => {
    const gateway = new FakeGateway(context);
    const results: string[] = [];
    for (const step of steps) {
      await runStep(gateway, results, step.split(" "));
      await setImmediate();
    }
  });
}
