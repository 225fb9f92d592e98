import type { RateLimit } from "./generated/wildhearth/player_pb.js";
import type { Position } from "./world-view.js";

/** The distance of this much travel is left unused, because the network can shorten the time between two moves. */
const JITTER_SECONDS = 0.25;

/** A welcome's allowance above the burst is used for this long. The gateway keeps it for 3 s. */
const SURPLUS_MILLIS = 1000;

export function isSamePosition(first: Position, second: Position): boolean {
  return first.x === second.x && first.y === second.y && first.z === second.z;
}

/** A lower bound on the distance that the gateway lets the player move. */
export class SpeedLimit {
  private availableBlocks: number;
  private refillMillis = Date.now();
  private readonly surplusEndMillis = Date.now() + SURPLUS_MILLIS;

  constructor(private readonly limit: RateLimit) {
    this.availableBlocks = limit.available - JITTER_SECONDS * limit.perSecond;
  }

  /**
   * Returns the farthest allowed position from `start` toward `target`, and charges the distance to it. With
   * `prefersWholeStep`, a move of up to half the burst is not divided, because a part could end inside a block.
   */
  takeStep(start: Position, target: Position, prefersWholeStep = false): Position {
    const { perSecond, burst, available } = this.limit;
    const capacity = Date.now() < this.surplusEndMillis ? Math.max(burst, available) : burst;
    const elapsedSeconds = Math.max(0, Date.now() - this.refillMillis) / 1000;
    this.refillMillis = Date.now();
    this.availableBlocks = Math.min(
      capacity - JITTER_SECONDS * perSecond,
      this.availableBlocks + elapsedSeconds * perSecond,
    );
    const fraction = Math.min(1, Math.max(0, this.availableBlocks) / computeDistance(start, target));
    if (fraction < 1 && prefersWholeStep && computeDistance(start, target) <= burst / 2) return start;
    const interpolate = (axis: "x" | "y" | "z") => start[axis] + Math.trunc((target[axis] - start[axis]) * fraction);
    const end = { x: interpolate("x"), y: interpolate("y"), z: interpolate("z") };
    this.availableBlocks -= computeDistance(start, end);
    return end;
  }
}

export function computeDistance(start: Position, end: Position): number {
  return Math.hypot(end.x - start.x, end.y - start.y, end.z - start.z);
}
