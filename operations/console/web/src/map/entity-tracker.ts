import { create } from "@bufbuild/protobuf";
import { computeMotionPosition, protocol, UNITS_PER_BLOCK } from "@wildhearth/client";
import type { Entities, Entity, Point } from "../api";

export interface LocatedEntity extends Point {
  entity: Entity;
}

const TICK_MILLIS = 50;
const VALUES_PER_SEGMENT = 4;
/** A poll finds a new motion up to two seconds after its start. The marker then catches up within this time. */
const CORRECTION_MILLIS = 400;
/** A larger correction is a teleport. */
const MAX_CORRECTION_BLOCKS = 16;

interface Track {
  entity: Entity;
  motion: protocol.EntityMotion;
  endTick: number;
  /** The drawn position less the computed one, at the last response. */
  offset: Point;
}

/** Computes the entities' positions at any time between two responses. */
export class EntityTracker {
  private tracks = new Map<string, Track>();
  private worldMillis = 0;
  private receiptMillis = 0;

  applyResponse(response: Entities, nowMillis: number): void {
    const drawnEntities = new Map(this.locateEntities(nowMillis).map((located) => [located.entity.id, located]));
    const departedEntities = response.departedIds.flatMap((id) => drawnEntities.get(id)?.entity ?? []);
    this.tracks = new Map();
    this.worldMillis = response.worldMillis;
    this.receiptMillis = nowMillis;
    for (const entity of [...response.entities, ...departedEntities]) {
      const motion = create(protocol.EntityMotionSchema, {
        ...entity.motion,
        startTick: BigInt(entity.motion.startTick),
      });
      const computed = this.computePoint(motion, nowMillis);
      const drawn = drawnEntities.get(entity.id) ?? computed;
      const offset = { x: drawn.x - computed.x, z: drawn.z - computed.z };
      const isTeleport = Math.hypot(offset.x, offset.z) > MAX_CORRECTION_BLOCKS;
      const endTick = motion.segments
        .filter((_, index) => index % VALUES_PER_SEGMENT === VALUES_PER_SEGMENT - 1)
        .reduce((tick, durationTicks) => tick + durationTicks, entity.motion.startTick);
      this.tracks.set(entity.id, { entity, motion, endTick, offset: isTeleport ? { x: 0, z: 0 } : offset });
    }
  }

  clearEntities(): void {
    this.tracks.clear();
  }

  locateEntities(nowMillis: number): LocatedEntity[] {
    const weight = Math.max(0, 1 - (nowMillis - this.receiptMillis) / CORRECTION_MILLIS);
    return [...this.tracks.values()].map(({ entity, motion, offset }) => {
      const { x, z } = this.computePoint(motion, nowMillis);
      return { entity, x: x + weight * offset.x, z: z + weight * offset.z };
    });
  }

  /** Returns whether any position still changes. */
  hasMovement(nowMillis: number): boolean {
    const isCorrecting = nowMillis - this.receiptMillis < CORRECTION_MILLIS;
    return [...this.tracks.values()].some(
      ({ endTick, offset }) =>
        endTick > this.estimateTick(nowMillis) || (isCorrecting && (offset.x !== 0 || offset.z !== 0)),
    );
  }

  private estimateTick(nowMillis: number): number {
    return (this.worldMillis + nowMillis - this.receiptMillis) / TICK_MILLIS;
  }

  private computePoint(motion: protocol.EntityMotion, nowMillis: number): Point {
    const { x, z } = computeMotionPosition(motion, this.estimateTick(nowMillis));
    return { x: x / UNITS_PER_BLOCK, z: z / UNITS_PER_BLOCK };
  }
}
