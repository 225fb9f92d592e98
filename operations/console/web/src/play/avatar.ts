import { CHUNK_SIDE, WORLD_HEIGHT, type PlayerClient, type Position } from "@wildhearth/client";
import type { Point } from "../api";
import { findTopBlock, type LoadedColumn } from "../map/surface";
import { WATER } from "../materials";

export const REACH_BLOCKS = 8;
export const VIEW_RADIUS_CHUNKS = 2;

/** Returns whether the gateway sends this chunk's changes. A chunk outside the view is retained, but may be stale. */
export function isChunkInView(position: Point, chunkX: number, chunkZ: number): boolean {
  const distance = Math.max(
    Math.abs(chunkX - Math.floor(position.x / CHUNK_SIDE)),
    Math.abs(chunkZ - Math.floor(position.z / CHUNK_SIDE)),
  );
  return distance <= VIEW_RADIUS_CHUNKS;
}

/** Returns whether the player can reach the free position of `target`. Under water, the ground may be further. */
export function isWithinReach(client: PlayerClient, target: Point): boolean {
  const { position } = client;
  if (!position) return false;
  const column = findColumn(client, target);
  return canReach(position, column ? getFreePosition(target, column) : { ...target, y: position.y });
}

export function canReach(position: Position, target: Position): boolean {
  return Math.hypot(target.x - position.x, target.y - position.y, target.z - position.z) <= REACH_BLOCKS;
}

export function findColumn(client: PlayerClient, { x, z }: Point): LoadedColumn | undefined {
  const chunk = client.predictedView.findChunk(Math.floor(x / CHUNK_SIDE), Math.floor(z / CHUNK_SIDE));
  return chunk && findTopBlock(chunk.blocks, x, z);
}

/** Returns where a player stands or a new block goes: on the ground, or in the water's top layer. */
export function getFreePosition({ x, z }: Point, column: LoadedColumn): Position {
  return { x, z, y: column.type === WATER ? column.topY : Math.min(column.y + 1, WORLD_HEIGHT - 1) };
}

/** Moves the player to the surface at `target`, or at the current height if that chunk has not arrived. */
export function moveToSurface(client: PlayerClient, target: Point): void {
  const current = client.position;
  if (!current) return;
  const column = findColumn(client, target);
  const next = column ? getFreePosition(target, column) : { x: target.x, y: current.y, z: target.z };
  if (next.x !== current.x || next.y !== current.y || next.z !== current.z) client.moveTo(next);
}

export function describePosition(client: PlayerClient): string {
  const { position } = client;
  return position && findColumn(client, position) ? `${position.x}, ${position.y}, ${position.z}` : "loading";
}
