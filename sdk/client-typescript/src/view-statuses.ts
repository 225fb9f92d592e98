import { Feature, type PartStatuses, type ServerFrame } from "./generated/wildhearth/player_pb.js";
import { type Position, toChunkKey, toPositionKey } from "./world-view.js";

/**
 * The status of a chunk, a container or the inventory.
 *
 * - `absent`: the view does not have the part.
 * - `current`: the current parts together show each edit wholly or not at all.
 * - `stale`: the part may lack an edit that others show, because a store lags, the link is slow or the part awaits a snapshot.
 * - `retained`: the chunk has left the view. It is kept without changes, in case the player returns.
 */
export type PartStatus = "absent" | "current" | "stale" | "retained";

const INVENTORY_KEY = "inventory";

/** The status of each part that a view holds. */
export class ViewStatuses {
  /** The keys of chunks have two coordinates, and those of containers three. */
  private readonly statuses = new Map<string, PartStatus>();

  constructor(private readonly holdsContainer: (position: Position) => boolean) {}

  getChunkStatus(chunkX: number, chunkZ: number): PartStatus {
    return this.statuses.get(toChunkKey({ chunkX, chunkZ })) ?? "absent";
  }

  getContainerStatus(position: Position): PartStatus {
    return this.statuses.get(toPositionKey(position)) ?? "absent";
  }

  getInventoryStatus(): PartStatus {
    return this.statuses.get(INVENTORY_KEY) ?? "absent";
  }

  hasStaleParts(): boolean {
    return [...this.statuses.values()].includes("stale");
  }

  removeContainer(position: Position): void {
    this.statuses.delete(toPositionKey(position));
  }

  /** Call it after the view has applied `frame`. */
  applyFrame(frame: ServerFrame): void {
    if (frame.welcome?.features.includes(Feature.PART_STATUSES))
      for (const key of this.statuses.keys()) this.statuses.set(key, "stale");
    for (const chunk of frame.unloadedChunks) this.statuses.delete(toChunkKey(chunk));
    for (const chunk of frame.chunkSnapshots) this.statuses.set(toChunkKey(chunk), "current");
    for (const chunk of frame.confirmedChunks) this.replaceStatus(toChunkKey(chunk), "current");
    for (const { position, isSnapshot } of frame.containerUpdates) {
      if (position && !this.holdsContainer(position)) this.removeContainer(position);
      else if (position && isSnapshot) this.statuses.set(toPositionKey(position), "current");
    }
    if (frame.playerUpdates.some((update) => update.isSnapshot)) this.statuses.set(INVENTORY_KEY, "current");
    if (frame.partStatuses) this.applyReport(frame.partStatuses);
  }

  private applyReport(report: PartStatuses): void {
    this.replaceChunkStatuses(report.currentChunks, "current");
    this.replaceChunkStatuses(report.staleChunks, "stale");
    this.replaceChunkStatuses(report.retainedChunks, "retained");
    for (const position of report.currentContainers) this.replaceStatus(toPositionKey(position), "current");
    for (const position of report.staleContainers) this.replaceStatus(toPositionKey(position), "stale");
    if (report.isInventoryStale !== undefined)
      this.replaceStatus(INVENTORY_KEY, report.isInventoryStale ? "stale" : "current");
  }

  private replaceChunkStatuses(coordinates: number[], status: PartStatus): void {
    for (let index = 0; index + 1 < coordinates.length; index += 2)
      this.replaceStatus(toChunkKey({ chunkX: coordinates[index] ?? 0, chunkZ: coordinates[index + 1] ?? 0 }), status);
  }

  private replaceStatus(key: string, status: PartStatus): void {
    if (this.statuses.has(key)) this.statuses.set(key, status);
  }
}
