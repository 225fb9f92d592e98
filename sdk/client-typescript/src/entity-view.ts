import type {
  EntityContainerUpdate,
  EntityMotion,
  Items,
  EntityUpdate,
  ServerFrame,
} from "./generated/wildhearth/player_pb.js";
import { CHUNK_SIDE } from "./terrain.js";
import type { Position } from "./world-view.js";

/** An entity's coordinates are integers in this unit. */
export const UNITS_PER_BLOCK = 256;

const TICK_MILLIS = 50;
const VALUES_PER_SEGMENT = 4;
/** A reading that is further behind the estimate is a correction, and no delay of its frame. */
const MAX_DELAY_MILLIS = 500;

export interface Entity {
  id: bigint;
  type: number;
  ownerId: bigint;
  /** The entries whose keys start with `client/`. */
  data: Readonly<Record<string, Uint8Array>>;
  motion: EntityMotion;
  /** The chunk that stores the entity, which its motion may have left already. */
  chunkX: number;
  chunkZ: number;
}

export interface EntityContainer {
  /** One for each slot, which is undefined if it is empty. */
  slots: readonly (Items | undefined)[];
  stackLimit: number;
  /** Empty if the container is open. Otherwise it has no slots. */
  closeReason: string;
  /** Whether it is from an earlier connection, and so may lack edits even if its chunk is current. */
  isStale: boolean;
}

/** Returns the position at a whole `tick`, in units of 1/256 block. It equals the one that rules compute. */
export function computeMotionPosition(motion: EntityMotion, tick: number): Position {
  let { startX: x, startY: y, startZ: z } = motion;
  let elapsedTicks = Math.max(0, tick - Number(motion.startTick));
  for (let index = 0; index < motion.segments.length && elapsedTicks > 0; index += VALUES_PER_SEGMENT) {
    const [deltaX = 0, deltaY = 0, deltaZ = 0, durationTicks = 1] = motion.segments.slice(
      index,
      index + VALUES_PER_SEGMENT,
    );
    const usedTicks = Math.min(elapsedTicks, durationTicks);
    x += Math.floor((deltaX * usedTicks) / durationTicks);
    y += Math.floor((deltaY * usedTicks) / durationTicks);
    z += Math.floor((deltaZ * usedTicks) / durationTicks);
    elapsedTicks -= usedTicks;
  }
  return { x, y, z };
}

function listChunkKeys(coordinates: number[]): string[] {
  return Array.from({ length: coordinates.length / 2 }, (_, index) =>
    coordinates.slice(2 * index, 2 * index + 2).join(),
  );
}

/** The entities near the player. */
export class EntityView {
  private readonly entitiesById = new Map<bigint, Entity>();
  /** The entities of earlier connections that this one has yet to confirm. They stay, so that a reconnection hides none. */
  private readonly unconfirmedIds = new Set<bigint>();
  private readonly currentChunkKeys = new Set<string>();
  private readonly containersById = new Map<bigint, EntityContainer>();
  /** The world time less the monotonic time. */
  private offsetMillis?: number;

  constructor(private readonly getMonotonicMillis = (): number => performance.now()) {}

  get entities(): ReadonlyMap<bigint, Entity> {
    return this.entitiesById;
  }

  /** The gateway's latest answers to `openEntityContainer`, for the entities that it shows. */
  get containers(): ReadonlyMap<bigint, EntityContainer> {
    return this.containersById;
  }

  /** Returns whether a chunk's entities and their containers are current. If not, they may lack an edit that other parts show. */
  isCurrent(chunkX: number, chunkZ: number): boolean {
    return this.currentChunkKeys.has([chunkX, chunkZ].join());
  }

  /** Returns the world's present tick with its fraction, or 0 before the first entity. It lags by the link's delay. */
  estimateTick(): number {
    return this.offsetMillis === undefined ? 0 : (this.getMonotonicMillis() + this.offsetMillis) / TICK_MILLIS;
  }

  /** Returns where to draw `entity`, in blocks. */
  interpolatePosition(entity: Entity, tick = this.estimateTick()): Position {
    const wholeTick = Math.floor(tick);
    const from = computeMotionPosition(entity.motion, wholeTick);
    const to = computeMotionPosition(entity.motion, wholeTick + 1);
    const interpolate = (start: number, end: number): number =>
      (start + (end - start) * (tick - wholeTick)) / UNITS_PER_BLOCK;
    return { x: interpolate(from.x, to.x), y: interpolate(from.y, to.y), z: interpolate(from.z, to.z) };
  }

  /** Returns the block to send to a rule with the entity's id, and to use as the edit's anchor. */
  computeHint(entity: Entity, tick = this.estimateTick()): Position {
    const { x, y, z } = this.interpolatePosition(entity, Math.floor(tick));
    const clampToChunk = (value: number, chunk: number): number =>
      Math.min(Math.max(Math.floor(value), chunk * CHUNK_SIDE), (chunk + 1) * CHUNK_SIDE - 1);
    return { x: clampToChunk(x, entity.chunkX), y: Math.floor(y), z: clampToChunk(z, entity.chunkZ) };
  }

  applyFrame({ welcome, entityUpdates }: ServerFrame): void {
    if (welcome) {
      for (const id of this.entitiesById.keys()) this.unconfirmedIds.add(id);
      this.currentChunkKeys.clear();
      for (const [id, container] of this.containersById) this.containersById.set(id, { ...container, isStale: true });
    }
    if (!entityUpdates) return;
    if (entityUpdates.worldTimeMillis) this.adjustClock(Number(entityUpdates.worldTimeMillis));
    for (const update of entityUpdates.updates) this.applyUpdate(update);
    for (const id of entityUpdates.removedEntityIds) this.entitiesById.delete(id);
    for (const key of listChunkKeys(entityUpdates.currentChunks)) this.currentChunkKeys.add(key);
    for (const key of listChunkKeys(entityUpdates.staleChunks)) this.currentChunkKeys.delete(key);
    for (const update of entityUpdates.containers) this.applyContainerUpdate(update);
    for (const id of this.containersById.keys()) if (!this.entitiesById.has(id)) this.containersById.delete(id);
    if (entityUpdates.isComplete) {
      for (const id of this.unconfirmedIds) this.entitiesById.delete(id);
      this.unconfirmedIds.clear();
    }
  }

  /** Drops the stale containers outside `requestedIds`, because the gateway closes only those that it has sent. */
  retainContainers(requestedIds: ReadonlySet<bigint>): void {
    for (const [id, { isStale }] of this.containersById)
      if (isStale && !requestedIds.has(id)) this.containersById.delete(id);
  }

  private applyContainerUpdate(update: EntityContainerUpdate): void {
    const { entityId, closeReason } = update;
    const previous = update.isSnapshot || closeReason ? undefined : this.containersById.get(entityId);
    const slots = Array.from(
      { length: previous?.slots.length ?? update.slotCount },
      (_, index) => previous?.slots[index],
    );
    for (const { index, items } of update.slots) slots[index] = items;
    this.containersById.set(entityId, {
      slots,
      stackLimit: previous?.stackLimit ?? update.stackLimit,
      closeReason,
      isStale: false,
    });
  }

  private adjustClock(worldMillis: number): void {
    const offsetMillis = worldMillis - this.getMonotonicMillis();
    if (
      this.offsetMillis === undefined ||
      offsetMillis > this.offsetMillis ||
      offsetMillis < this.offsetMillis - MAX_DELAY_MILLIS
    )
      this.offsetMillis = offsetMillis;
  }

  private applyUpdate({ entityId: id, chunkX, chunkZ, ...update }: EntityUpdate): void {
    const previous = this.entitiesById.get(id);
    const motion = update.motion ?? previous?.motion;
    const description = update.description ?? previous;
    if (!motion || !description) throw new Error(`the first update of an entity is incomplete: entityId=${String(id)}`);
    const { type, ownerId, data } = description;
    this.entitiesById.set(id, { id, type, ownerId, data, motion, chunkX, chunkZ });
    this.unconfirmedIds.delete(id);
  }
}
