import type { TradeOffer } from "./generated/wildhearth/game_pb.js";
import { Feature, Outcome, type Content, type EditReply, type ServerFrame } from "./generated/wildhearth/player_pb.js";
import { getStackLimit } from "./content.js";
import { INVENTORY, PredictedEdit, toBlocksPart, toSlotsPart } from "./predicted-edit.js";
import {
  addItems,
  copyPrediction,
  removeItems,
  toItemKey,
  type ItemChange,
  type Prediction,
  type VisibleWorld,
} from "./prediction.js";
import { CHUNK_SIDE, getBlockIndex } from "./terrain.js";
import { toChunkKey, toPositionKey, type Chunk, type Position, type Slots, type WorldView } from "./world-view.js";

const DEFAULT_STACK_LIMIT = 64;

interface PredictedState {
  chunks: Map<string, Chunk>;
  slots: Map<string, Slots>;
}

/** The confirmed view with the player's edits that it lacks. It implements docs/prediction.md. */
export class PredictedView implements VisibleWorld {
  /** The last move that a gateway has processed, and the position after it. */
  lastMoveReply?: ServerFrame["moveReply"];
  /** In submission order. */
  private readonly edits = new Set<PredictedEdit>();
  /** For the inventory and each open container, once it has arrived. */
  private readonly headers = new Map<string, { version: bigint; stackLimit: number }>();
  /** Each snapshot and confirmation includes the edits up to this number, whose replies list no effects. */
  private reloadedNumber = 0n;
  private state?: PredictedState;

  constructor(private readonly confirmed: WorldView) {}

  get editCount(): number {
    return this.edits.size;
  }

  get inventory(): Slots {
    return this.getState().slots.get(INVENTORY) ?? this.confirmed.inventory;
  }

  get playerId(): bigint | undefined {
    return this.confirmed.playerId;
  }

  get content(): Content | undefined {
    return this.confirmed.content;
  }

  isInsideWorld(position: Position): boolean {
    return this.confirmed.isInsideWorld(position);
  }

  findTradeOffer(senderId: bigint): TradeOffer | undefined {
    return this.confirmed.findTradeOffer(senderId);
  }

  findChunk(chunkX: number, chunkZ: number): Chunk | undefined {
    return this.getState().chunks.get(toChunkKey({ chunkX, chunkZ })) ?? this.confirmed.findChunk(chunkX, chunkZ);
  }

  getVersions(position: Position): { chunkVersion?: bigint; containerVersion?: bigint } {
    const chunk = this.confirmed.findChunk(Math.floor(position.x / CHUNK_SIDE), Math.floor(position.z / CHUNK_SIDE));
    const header = this.getContainer(position) && this.headers.get(toSlotsPart(position));
    return { chunkVersion: chunk?.version, containerVersion: header?.version };
  }

  listChunks(): Chunk[] {
    return this.confirmed.listChunks().map((chunk) => this.getState().chunks.get(toChunkKey(chunk)) ?? chunk);
  }

  getBlock({ x, y, z }: Position): number | undefined {
    return this.findChunk(Math.floor(x / CHUNK_SIDE), Math.floor(z / CHUNK_SIDE))?.blocks[getBlockIndex(x, y, z)];
  }

  getContainer(position: Position): Slots | undefined {
    const confirmedSlots = this.findConfirmedSlots(position);
    return confirmedSlots && (this.getState().slots.get(toPositionKey(position)) ?? confirmedSlots);
  }

  addEdit(prediction: Prediction): PredictedEdit {
    const { exclusionKey } = prediction;
    const isExcluded = exclusionKey && [...this.edits].some((edit) => edit.prediction.exclusionKey === exclusionKey);
    const edit = new PredictedEdit(isExcluded ? { exclusionKey } : copyPrediction(prediction));
    this.edits.add(edit);
    this.state = undefined;
    return edit;
  }

  removeEdit(edit: PredictedEdit): void {
    this.edits.delete(edit);
    this.state = undefined;
  }

  /** Call it after the confirmed view has applied `frame`. */
  applyFrame(frame: ServerFrame): void {
    this.state = undefined;
    this.lastMoveReply = frame.moveReply ?? this.lastMoveReply;
    // Without the feature no reply lists an effect, so a prediction ends with its reply.
    if (frame.welcome)
      this.reloadedNumber = frame.welcome.features.includes(Feature.PREDICTION) ? frame.welcome.lastSequenceNumber : 0n;
    for (const { sequenceNumber, chunk } of frame.earlyEffects)
      if (chunk) this.findEdit(sequenceNumber)?.applyEffect(chunk);
    for (const reply of frame.editReplies) this.applyReply(reply);
    for (const update of frame.playerUpdates) {
      this.updateHeader(INVENTORY, update.lastSequenceNumber, update.stackLimit);
      for (const edit of this.edits)
        if (update.unsavedSequenceNumbers.some((number) => number === edit.sequenceNumber)) this.edits.delete(edit);
    }
    for (const update of frame.containerUpdates)
      this.updateHeader(toSlotsPart(update.position), update.version, update.stackLimit);
    if (this.edits.size > 0) this.settleEdits(frame);
  }

  private findEdit(sequenceNumber: bigint): PredictedEdit | undefined {
    return [...this.edits].find((edit) => edit.sequenceNumber === sequenceNumber);
  }

  private applyReply(reply: EditReply): void {
    if (reply.reloadsView) this.reloadedNumber = reply.sequenceNumber;
    const edit = this.findEdit(reply.sequenceNumber);
    if (reply.outcome === Outcome.SAVED) edit?.applySavedReply(reply, reply.sequenceNumber > this.reloadedNumber);
    else if (edit && reply.outcome !== Outcome.RETRY) this.edits.delete(edit);
  }

  /** Only a snapshot states a stack limit. */
  private updateHeader(part: string, version: bigint, stackLimit: number): void {
    this.headers.set(part, {
      version,
      stackLimit: stackLimit || (this.headers.get(part)?.stackLimit ?? DEFAULT_STACK_LIMIT),
    });
  }

  private settleEdits(frame: ServerFrame): void {
    const loadedParts = new Set([
      ...[...frame.chunkSnapshots, ...frame.confirmedChunks].map(toChunkKey),
      ...frame.containerUpdates.filter((update) => update.isSnapshot).map((update) => toSlotsPart(update.position)),
    ]);
    const versions = this.listVersions();
    for (const edit of this.edits) {
      const isReloaded = edit.sequenceNumber !== undefined && edit.sequenceNumber <= this.reloadedNumber;
      for (const [part, required] of edit.requiredVersions) {
        if (
          (isReloaded && loadedParts.has(part)) ||
          (required !== undefined && (versions.get(part) ?? -1n) >= required)
        )
          edit.requiredVersions.delete(part);
      }
      if (edit.hasReply && ![...edit.requiredVersions.keys()].some((part) => versions.has(part)))
        this.edits.delete(edit);
    }
  }

  /** Returns the version of each part of the confirmed view, or -1 if it is requested and has not arrived. */
  private listVersions(): Map<string, bigint> {
    const versions = new Map(this.confirmed.listChunks().map((chunk) => [toChunkKey(chunk), chunk.version]));
    const containers = this.confirmed.listContainers().filter((container) => !container.closeReason);
    for (const { position, slots } of [{ position: undefined, slots: this.confirmed.inventory }, ...containers]) {
      const part = toSlotsPart(position);
      versions.set(part, (slots.length > 0 ? this.headers.get(part)?.version : undefined) ?? -1n);
    }
    for (const part of this.headers.keys()) if (!versions.has(part)) this.headers.delete(part);
    return versions;
  }

  private findConfirmedSlots(container?: Position): Slots | undefined {
    const slots = container ? this.confirmed.findContainer(container)?.slots : this.confirmed.inventory;
    return slots?.length ? slots : undefined;
  }

  private getState(): PredictedState {
    if (this.state) return this.state;
    const state: PredictedState = { chunks: new Map(), slots: new Map() };
    for (const edit of this.edits) {
      if (this.tryMoveItems(edit, state) || edit.isKnownSaved) edit.areBlocksShown = true;
      if (edit.areBlocksShown) this.setBlocks(edit, state);
    }
    return (this.state = state);
  }

  /**
   * Items that their source lacks may be visible elsewhere. An unanswered edit that lacks any moves none, and a saved
   * one moves only the others.
   */
  private tryMoveItems(edit: PredictedEdit, state: PredictedState): boolean {
    const changedSlots = new Map<string, Slots>();
    const findSlots = ({ container }: ItemChange): Slots | undefined => {
      const part = toSlotsPart(container);
      const slots = changedSlots.get(part) ?? (state.slots.get(part) ?? this.findConfirmedSlots(container))?.slice();
      if (!slots || !edit.requiredVersions.has(part)) return undefined;
      changedSlots.set(part, slots);
      return slots;
    };
    const missingCounts = new Map<string, number>();
    for (const removal of edit.prediction.removals ?? []) {
      const slots = findSlots(removal);
      const missingCount = slots ? removeItems(slots, removal.items) : 0;
      if (missingCount > 0 && !edit.isKnownSaved) return false;
      const key = toItemKey(removal.items);
      missingCounts.set(key, (missingCounts.get(key) ?? 0) + missingCount);
    }
    for (const addition of edit.prediction.additions ?? []) {
      const slots = findSlots(addition);
      const stackLimit = this.headers.get(toSlotsPart(addition.container))?.stackLimit ?? DEFAULT_STACK_LIMIT;
      const { items } = addition;
      const missingCount = missingCounts.get(toItemKey(items)) ?? 0;
      missingCounts.set(toItemKey(items), Math.max(0, missingCount - items.count));
      const count = Math.max(0, items.count - missingCount);
      if (slots) addItems(slots, { ...items, count }, getStackLimit(this.content, items.type, stackLimit));
    }
    for (const [part, slots] of changedSlots) state.slots.set(part, slots);
    return true;
  }

  private setBlocks(edit: PredictedEdit, state: PredictedState): void {
    for (const { position, blockType } of edit.prediction.blocks ?? []) {
      const { x, y, z } = position;
      const part = toBlocksPart(position);
      const confirmedChunk = this.confirmed.findChunk(Math.floor(x / CHUNK_SIDE), Math.floor(z / CHUNK_SIDE));
      if (!confirmedChunk || !edit.requiredVersions.has(part)) continue;
      const chunk = state.chunks.get(part) ?? { ...confirmedChunk, blocks: confirmedChunk.blocks.slice() };
      chunk.blocks[getBlockIndex(x, y, z)] = blockType;
      state.chunks.set(part, chunk);
    }
  }
}
