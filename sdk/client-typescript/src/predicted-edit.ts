import type { ChunkEffect, EditReply } from "./generated/wildhearth/player_pb.js";
import type { Prediction } from "./prediction.js";
import { CHUNK_SIDE } from "./terrain.js";
import { toChunkKey, toPositionKey, type Position } from "./world-view.js";

/** The key of the inventory, whose version is the last sequence number that it includes. */
export const INVENTORY = "inventory";

export function toBlocksPart({ x, z }: Position): string {
  return toChunkKey({ chunkX: Math.floor(x / CHUNK_SIDE), chunkZ: Math.floor(z / CHUNK_SIDE) });
}

export function toSlotsPart(container?: Position): string {
  return container ? toPositionKey(container) : INVENTORY;
}

/** A submitted edit, and the parts of the confirmed view that do not include it yet. */
export class PredictedEdit {
  sequenceNumber?: bigint;
  hasReply = false;
  isKnownSaved = false;
  /** Once the blocks have been shown, only the edit's outcome removes them. */
  areBlocksShown = false;
  /** For each predicted part that lacks the edit, the first version that includes it, once that is known. */
  readonly requiredVersions = new Map<string, bigint | undefined>();

  constructor(readonly prediction: Prediction) {
    const { blocks = [], removals = [], additions = [] } = prediction;
    for (const { position } of blocks) this.requiredVersions.set(toBlocksPart(position), undefined);
    for (const { container } of [...removals, ...additions])
      this.requiredVersions.set(toSlotsPart(container), undefined);
  }

  markSent(sequenceNumber: bigint): void {
    this.sequenceNumber = sequenceNumber;
    this.requireVersion(INVENTORY, sequenceNumber);
  }

  applyEffect(effect: ChunkEffect): void {
    this.isKnownSaved = true;
    if (effect.changesBlocks) this.requireVersion(toChunkKey(effect), effect.version);
    for (const index of effect.containerIndexes) {
      const x = effect.chunkX * CHUNK_SIDE + (index & 15);
      const z = effect.chunkZ * CHUNK_SIDE + ((index >> 4) & 15);
      this.requireVersion(toPositionKey({ x, y: index >> 8, z }), effect.version);
    }
  }

  /** If `listsEffects`, a part that `reply` does not name is unchanged. Ignores a repeated reply. */
  applySavedReply(reply: EditReply, listsEffects: boolean): void {
    if (this.hasReply) return;
    this.hasReply = this.isKnownSaved = true;
    for (const effect of reply.changedChunks) this.applyEffect(effect);
    if (!listsEffects) return;
    for (const [part, version] of this.requiredVersions) {
      if (part === INVENTORY ? !reply.changesInventory : version === undefined) this.requiredVersions.delete(part);
    }
  }

  private requireVersion(part: string, version: bigint): void {
    if (this.requiredVersions.has(part)) this.requiredVersions.set(part, version);
  }
}
