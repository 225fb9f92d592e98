import { create } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { test } from "node:test";
import { Feature, ServerFrameSchema } from "../../src/generated/wildhearth/player_pb.js";
import { ViewStatuses } from "../../src/view-statuses.js";

test("a welcome makes a retained chunk stale, unless its frame reports the chunk as retained again", () => {
  const statuses = new ViewStatuses(() => false);
  const chunkSnapshots = [1, 2].map((chunkX) => ({ chunkX, chunkZ: 7 }));
  const welcome = { features: [Feature.PART_STATUSES] };
  statuses.applyFrame(create(ServerFrameSchema, { chunkSnapshots }));
  statuses.applyFrame(create(ServerFrameSchema, { partStatuses: { retainedChunks: [1, 7, 2, 7] } }));

  statuses.applyFrame(create(ServerFrameSchema, { welcome, partStatuses: { retainedChunks: [2, 7] } }));

  assert.equal(statuses.getChunkStatus(1, 7), "stale");
  assert.equal(statuses.getChunkStatus(2, 7), "retained");
});
