import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { create, fromBinary, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import {
  ClientFrameSchema,
  Feature,
  Outcome,
  ServerFrameSchema,
  type ClientFrame,
} from "../../src/generated/wildhearth/player_pb";
import { placeBlock } from "../../src/actions";
import { PlayerClient, type ClientOptions } from "../../src/player-client";
import type { ConnectionHandler } from "../../src/transport";

/** The gateway's side of a client's latest connection, on simulated time. */
export class FakeGateway {
  frames: ClientFrame[] = [];
  readonly attemptIndexes: number[] = [];
  readonly client: PlayerClient;
  handler?: ConnectionHandler;

  constructor(
    private readonly context: TestContext,
    options: Partial<ClientOptions> = {},
  ) {
    context.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
    this.client = new PlayerClient({
      connect: (attemptIndex, handler) => {
        this.attemptIndexes.push(attemptIndex);
        this.handler = handler;
        this.frames = [];
        return {
          send: (bytes) => this.frames.push(fromBinary(ClientFrameSchema, bytes)),
          close: () => (this.handler = undefined),
        };
      },
      fetchToken: () => Promise.resolve("token"),
      viewRadiusChunks: 2,
      onChange: () => undefined,
      ...options,
    });
  }

  async advanceSeconds(seconds: number): Promise<void> {
    for (let index = 0; index < seconds; index++) {
      this.context.mock.timers.tick(1000);
      await setImmediate();
    }
  }

  async acceptLogin(lastSequenceNumber: bigint, maxOutstandingEdits = 128): Promise<void> {
    await this.advanceSeconds(1);
    this.handler?.onOpen();
    this.sendFrame({
      welcome: {
        playerId: 7n,
        lastSequenceNumber,
        maxOutstandingEdits,
        position: { x: 1, y: 2, z: 3 },
        features: [Feature.PREDICTION],
      },
    });
  }

  sendFrame(frame: MessageInitShape<typeof ServerFrameSchema>): void {
    assert.ok(this.handler);
    this.handler.onFrame(toBinary(ServerFrameSchema, create(ServerFrameSchema, frame)));
  }

  sendReply(sequenceNumber: bigint, outcome = Outcome.SAVED): void {
    this.sendFrame({ editReplies: [{ sequenceNumber, outcome }] });
  }

  submitEdits(editCount: number): Promise<string[]> {
    return Promise.all(
      Array.from(
        { length: editCount },
        async (_, index) => (await this.client.submitEdit(placeBlock({ blockType: index + 1 }))).status,
      ),
    );
  }

  listEdits() {
    return this.frames.flatMap((frame) => frame.edits);
  }

  listSequenceNumbers(): bigint[] {
    return this.listEdits().map((edit) => edit.sequenceNumber);
  }
}
