import { fromBinary } from "@bufbuild/protobuf";
import { TradeOfferSchema, type TradeOffer } from "./generated/wildhearth/game_pb.js";
import type { ContainerUpdate, Content, Items, PlayerUpdate, ServerFrame } from "./generated/wildhearth/player_pb.js";
import { BlockDataView } from "./block-data-view.js";
import { applyBlockChanges, CHUNK_SIDE, decodeTerrain, WORLD_HEIGHT } from "./terrain.js";
import { type PartStatus, ViewStatuses } from "./view-statuses.js";

export interface Position {
  x: number;
  y: number;
  z: number;
}

interface ChunkVersion {
  chunkX: number;
  chunkZ: number;
  version: bigint;
}

/** A change replaces this object, so its identity can key a cache. */
export interface Chunk extends ChunkVersion {
  blocks: Uint16Array;
}

/** Contents by slot index. The array is empty until the first snapshot. */
export type Slots = (Items | undefined)[];

export interface Container {
  position: Position;
  slots: Slots;
  /** Not empty if the gateway has closed the container. */
  closeReason: string;
}

/** The part of the world that the gateway has sent to one player. */
export class WorldView {
  playerId?: bigint;
  inventory: Slots = [];
  /** The game's blocks and items, which arrive with the login. */
  content: Content | undefined;
  readonly blockData = new BlockDataView();
  /** The player's custom data whose keys start with `client/`. */
  readonly playerData = new Map<string, Uint8Array>();
  private sideBlocks = 2 ** 24;
  private readonly chunks = new Map<string, Chunk>();
  private readonly containers = new Map<string, Container>();
  private readonly statuses = new ViewStatuses((position) => Boolean(this.findContainer(position)?.slots.length));

  isInsideWorld({ x, y, z }: Position): boolean {
    const isBelow = (value: number, limit: number) => Number.isInteger(value) && value >= 0 && value < limit;
    return isBelow(x, this.sideBlocks) && isBelow(y, WORLD_HEIGHT) && isBelow(z, this.sideBlocks);
  }

  /** Returns the nearest block in the world, whose size is the largest possible until the first welcome. */
  clampPosition({ x, y, z }: Position): Position {
    const clamp = (value: number, limit: number) => Math.min(Math.max(Math.floor(value) || 0, 0), limit - 1);
    return { x: clamp(x, this.sideBlocks), y: clamp(y, WORLD_HEIGHT), z: clamp(z, this.sideBlocks) };
  }

  setWorldSide(sideChunks: number): void {
    if (sideChunks > 0) this.sideBlocks = sideChunks * CHUNK_SIDE;
  }

  findTradeOffer(senderId: bigint): TradeOffer | undefined {
    const encoding = this.playerData.get(`client/trade/${senderId}`);
    return encoding && fromBinary(TradeOfferSchema, encoding);
  }

  findChunk(chunkX: number, chunkZ: number): Chunk | undefined {
    return this.chunks.get(toChunkKey({ chunkX, chunkZ }));
  }

  listChunks(): Chunk[] {
    return [...this.chunks.values()];
  }

  listChunkVersions(): ChunkVersion[] {
    return this.listChunks().map(({ chunkX, chunkZ, version }) => ({ chunkX, chunkZ, version }));
  }

  listContainers(): Container[] {
    return [...this.containers.values()];
  }

  findContainer(position: Position): Container | undefined {
    return this.containers.get(toPositionKey(position));
  }

  getChunkStatus(chunkX: number, chunkZ: number): PartStatus {
    return this.statuses.getChunkStatus(chunkX, chunkZ);
  }

  getContainerStatus(position: Position): PartStatus {
    return this.statuses.getContainerStatus(position);
  }

  getInventoryStatus(): PartStatus {
    return this.statuses.getInventoryStatus();
  }

  /** Returns whether a chunk, a container or the inventory is `stale`. */
  hasStaleParts(): boolean {
    return this.statuses.hasStaleParts();
  }

  addContainer(position: Position): void {
    this.statuses.removeContainer(position);
    const closeReason = this.isInsideWorld(position) ? "" : "the position is outside the world";
    this.containers.set(toPositionKey(position), { position: copyPosition(position), slots: [], closeReason });
  }

  removeContainer(position: Position): void {
    this.statuses.removeContainer(position);
    this.containers.delete(toPositionKey(position));
  }

  applyFrame(frame: ServerFrame): void {
    for (const chunk of frame.unloadedChunks) this.chunks.delete(toChunkKey(chunk));
    for (const snapshot of frame.chunkSnapshots) this.updateChunk(snapshot, decodeTerrain(snapshot.terrain));
    for (const delta of frame.chunkDeltas) {
      const chunk = this.chunks.get(toChunkKey(delta));
      if (!chunk) throw new Error(`delta for a chunk that is not loaded: chunk=${toChunkKey(delta)}`);
      this.updateChunk(delta, chunk.blocks);
    }
    this.blockData.applyFrame(frame);
    this.playerId = frame.welcome?.playerId ?? this.playerId;
    this.content = frame.content ?? this.content;
    for (const update of frame.containerUpdates) {
      const container = update.position && this.containers.get(toPositionKey(update.position));
      // A delta before the snapshot belongs to an earlier subscription.
      if (container && (update.isSnapshot || update.closeReason || container.slots.length > 0)) {
        container.closeReason = update.closeReason;
        container.slots = update.closeReason ? [] : applySlots(container.slots, update);
      }
    }
    for (const update of frame.playerUpdates) this.applyPlayerUpdate(update);
    this.statuses.applyFrame(frame);
  }

  private applyPlayerUpdate(update: PlayerUpdate): void {
    this.inventory = applySlots(this.inventory, update);
    if (update.isSnapshot) this.playerData.clear();
    for (const { key, value } of update.data) {
      if (value.length > 0) this.playerData.set(key, value);
      else this.playerData.delete(key);
    }
  }

  private updateChunk(update: ChunkVersion & { blockChanges: number[] }, blocks: Uint16Array): void {
    const { chunkX, chunkZ, version } = update;
    applyBlockChanges(blocks, update.blockChanges);
    this.chunks.set(toChunkKey(update), { chunkX, chunkZ, version, blocks });
  }
}

function applySlots(previous: Slots, update: ContainerUpdate | PlayerUpdate): Slots {
  const length = update.slotCount || previous.length;
  const slots = Array.from({ length }, (_, index) => (update.isSnapshot ? undefined : previous[index]));
  for (const slot of update.slots) slots[slot.index] = slot.items;
  return slots;
}

export function toChunkKey(chunk: { chunkX: number; chunkZ: number }): string {
  return `${chunk.chunkX},${chunk.chunkZ}`;
}

export function copyPosition({ x, y, z }: Position): Position {
  return { x, y, z };
}

export function toPositionKey({ x, y, z }: Position): string {
  return `${x},${y},${z}`;
}
