import type { ContainerUpdate, Content, Items, PlayerUpdate, ServerFrame } from "./generated/wildhearth/player_pb.js";
import { BlockDataView } from "./block-data-view.js";
import { applyBlockChanges, decodeTerrain } from "./terrain.js";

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
  inventory: Slots = [];
  /** The game's blocks and items, which arrive with the login. */
  content: Content | undefined;
  readonly blockData = new BlockDataView();
  private readonly chunks = new Map<string, Chunk>();
  private readonly containers = new Map<string, Container>();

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

  addContainer(position: Position): void {
    this.containers.set(toPositionKey(position), { position, slots: [], closeReason: "" });
  }

  removeContainer(position: Position): void {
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
    this.content = frame.content ?? this.content;
    for (const update of frame.containerUpdates) {
      const container = update.position && this.containers.get(toPositionKey(update.position));
      if (container) {
        container.closeReason = update.closeReason;
        container.slots = update.closeReason ? [] : applySlots(container.slots, update);
      }
    }
    for (const update of frame.playerUpdates) this.inventory = applySlots(this.inventory, update);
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

export function toPositionKey({ x, y, z }: Position): string {
  return `${x},${y},${z}`;
}
