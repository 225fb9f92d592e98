import type { ServerFrame } from "./generated/wildhearth/player_pb.js";
import { computeDistance, isSamePosition } from "./speed-limit.js";
import type { Position } from "./world-view.js";

export interface Waypoint {
  position: Position;
  /** Increases with each move and correction. */
  index: number;
  /** The last teleport that the client had received. */
  teleportNumber: bigint;
}

/** Covers 30 s at the default speed limit, with one move for each block of a diagonal. */
const MAX_HISTORY_SIZE = 2048;

/** The order of the player's positions. With the movement check, the gateway catches up along the application's moves. */
export class PlayerPath {
  teleportNumber = 0n;
  hasMovementCheck = false;
  private index = 0;
  /** The gateway ignores the moves to earlier waypoints, which precede a numbered correction. */
  private firstValidIndex = 0;
  /** The index of the last waypoint that the gateway has reached. */
  reachedIndex = 0;
  /** The latest waypoints. Without the movement check, it has only the last. */
  private history: Waypoint[] = [];

  /** `position` must be the player's current one. */
  createWaypoint(position: Position): Waypoint {
    return { position, index: this.index, teleportNumber: this.teleportNumber };
  }

  recordMove(position: Position): void {
    const last = this.history.at(-1);
    if (last && isSamePosition(last.position, position)) return;
    this.index++;
    this.history.push(this.createWaypoint(position));
    this.history.splice(0, this.history.length - (this.hasMovementCheck ? MAX_HISTORY_SIZE : 1));
  }

  /** `requestedIndex` is that of the first waypoint that the gateway has yet to pass. */
  startConnection(position: Position, requestedIndex = this.index): void {
    this.reachedIndex = this.findNearestIndex(position, requestedIndex);
  }

  /** Of equally near waypoints, it takes the last up to `requestedIndex`. */
  private findNearestIndex(position: Position, requestedIndex: number): number {
    const [nearest] = [...this.history].sort(
      (first, second) =>
        computeDistance(first.position, position) - computeDistance(second.position, position) ||
        Number(first.index > requestedIndex) - Number(second.index > requestedIndex) ||
        Math.abs(first.index - requestedIndex) - Math.abs(second.index - requestedIndex),
    );
    return nearest?.index ?? this.index;
  }

  applyCorrection(position: Position, { correctionNumber, teleportNumber, isTeleport }: ServerFrame): void {
    if (correctionNumber) {
      this.teleportNumber = teleportNumber;
      this.firstValidIndex = this.index + 1;
    }
    // The accepted moves remain, because a later connection can start at any of them.
    const endIndex = isTeleport ? 0 : this.findNearestIndex(position, this.reachedIndex);
    this.history = this.history.filter(({ index }) => index < endIndex);
    this.recordMove(position);
    this.reachedIndex = this.index;
  }

  /** Returns false also for a waypoint that a correction has cancelled. The gateway rejects its edits. */
  needsMove(gatewayPosition: Position, waypoint: Waypoint): boolean {
    return waypoint.index >= this.firstValidIndex && !isSamePosition(gatewayPosition, waypoint.position);
  }

  selectNextWaypoint(gatewayPosition: Position, destination: Waypoint): Waypoint {
    const route = this.history.filter(({ index }) => (index - this.reachedIndex) * (destination.index - index) > 0);
    if (this.reachedIndex > destination.index) route.reverse();
    // A loop is skipped, because edits that were sent since may have blocked it.
    const loopEnd = route.map(({ position }) => isSamePosition(position, gatewayPosition)).lastIndexOf(true);
    this.reachedIndex = route[loopEnd]?.index ?? this.reachedIndex;
    return route[loopEnd + 1] ?? destination;
  }
}
