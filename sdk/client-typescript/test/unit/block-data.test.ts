import { create } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { test } from "node:test";
import { ServerFrameSchema } from "../../src/generated/wildhearth/player_pb.js";
import { WorldView } from "../../src/world-view.js";

test("a confirmation discards the block data of its chunk, and keeps the content", () => {
  const view = new WorldView();
  const position = { x: 17, y: 5, z: 33 };
  const value = new Uint8Array([50]);
  const content = { itemTypes: [{ type: 12000, name: "furnace" }] };

  view.applyFrame(
    create(ServerFrameSchema, { content, blockDataUpdates: [{ position, key: "client/progress", value }] }),
  );
  assert.deepEqual(view.blockData.getEntries(position).get("client/progress"), value);

  view.applyFrame(create(ServerFrameSchema, { confirmedChunks: [{ chunkX: 1, chunkZ: 2 }] }));
  assert.equal(view.blockData.getEntries(position).size, 0);
  assert.equal(view.content?.itemTypes[0]?.name, "furnace");
});
