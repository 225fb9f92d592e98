import type { ServerFrame } from "./generated/wildhearth/player_pb.js";
import { type Position, toChunkKey, toPositionKey } from "./world-view.js";

type Entries = Map<string, Uint8Array>;

/** The public data of the blocks in a view. */
export class BlockDataView {
  private readonly blocksByChunk = new Map<string, Map<string, Entries>>();

  getEntries(position: Position): ReadonlyMap<string, Uint8Array> {
    return (
      this.blocksByChunk.get(findChunkKey(position))?.get(toPositionKey(position)) ?? new Map<string, Uint8Array>()
    );
  }

  applyFrame(frame: ServerFrame): void {
    for (const chunk of [...frame.unloadedChunks, ...frame.chunkSnapshots, ...frame.confirmedChunks])
      this.blocksByChunk.delete(toChunkKey(chunk));
    for (const { position, key, value } of frame.blockDataUpdates) if (position) this.setValue(position, key, value);
  }

  private setValue(position: Position, key: string, value: Uint8Array): void {
    const blocks = this.blocksByChunk.get(findChunkKey(position)) ?? new Map<string, Entries>();
    const entries = blocks.get(toPositionKey(position)) ?? new Map<string, Uint8Array>();
    // The value is a view of the whole frame's buffer.
    if (value.length > 0) entries.set(key, value.slice());
    else entries.delete(key);
    if (entries.size > 0) blocks.set(toPositionKey(position), entries);
    else blocks.delete(toPositionKey(position));
    this.blocksByChunk.set(findChunkKey(position), blocks);
  }
}

function findChunkKey({ x, z }: Position): string {
  return toChunkKey({ chunkX: x >> 4, chunkZ: z >> 4 });
}
