import { describeError, fetchResponse, sleep, type Point } from "../api";
import { getMaterialName } from "../materials";
import { clamp, type Camera } from "./camera";
import type { Layer } from "./map-view";
import { Surface } from "./surface";

interface TileId extends Point {
  source: "generated" | "current";
  level: number;
  sideBlocks: number;
}

interface Tile {
  surface?: Surface;
  /** The time from which the tile should be requested again. */
  refreshMillis: number;
}

const GENERATED_TILE_SIDE = 128;
const CURRENT_TILE_SIDE = 64;
const MAX_LEVEL = 17;
const MIN_COLUMN_PIXELS = 1.5;
const MAX_VISIBLE_CURRENT_TILES = 128;
const MAX_CACHED_TILES = 1024;
const REFRESH_INTERVAL_MILLIS = 1000;
const ERROR_RETENTION_MILLIS = 15_000;
const IDLE_INTERVAL_MILLIS = 100;

/** Draws the generated ground at any scale, and the edited terrain over it when few enough chunks are visible. */
export class TerrainLayer implements Layer {
  private lastResultMillis = 0;
  /** In order of last use. */
  private readonly tiles = new Map<string, Tile>();

  constructor(private readonly camera: Camera) {}

  showsEdits(): boolean {
    const range = this.camera.getVisibleRange(CURRENT_TILE_SIDE);
    return range.width * range.depth <= MAX_VISIBLE_CURRENT_TILES;
  }

  draw(context: CanvasRenderingContext2D): void {
    // Cached tiles of neighboring levels fill the view until its own tiles arrive.
    const placeholders = [2, 1, -1].flatMap((offset) => this.listGeneratedTiles(offset));
    context.beginPath();
    context.rect(...this.camera.toScreenSquare(0, 0, this.camera.worldSideBlocks));
    context.clip();
    for (const id of [...placeholders, ...this.listVisibleTiles()]) {
      const square = this.camera.toScreenSquare(id.x * id.sideBlocks, id.z * id.sideBlocks, id.sideBlocks);
      this.findTile(id)?.surface?.draw(context, ...square);
    }
    // At small scales the relief is finer than a pixel. Dimming it keeps the other layers legible.
    context.fillStyle = `rgb(22 38 44 / ${clamp(-0.13 * Math.log2(this.camera.scale), 0, 0.8)})`;
    context.fill();
  }

  describePoint({ x, z }: Point): string[] {
    const id = {
      source: "current",
      level: 0,
      x: Math.floor(x / CURRENT_TILE_SIDE),
      z: Math.floor(z / CURRENT_TILE_SIDE),
    };
    const column = this.tiles.get(toKey(id))?.surface?.getColumn(x % CURRENT_TILE_SIDE, z % CURRENT_TILE_SIDE);
    return column && this.showsEdits() ? [`${getMaterialName(column.type)}, y ${column.y}`] : [];
  }

  /** Loads one tile at a time while the page is visible. `onResult` receives an error message, or "" on success. */
  async runLoader(onResult: (error: string) => void): Promise<never> {
    for (;;) {
      const id = document.hidden ? undefined : this.findMostOverdueTile();
      if (id) {
        onResult(await this.loadTile(id).then(() => "", describeError));
        this.lastResultMillis = performance.now();
      } else {
        // The tile that failed may have left the view.
        if (performance.now() - this.lastResultMillis > ERROR_RETENTION_MILLIS) onResult("");
        await sleep(IDLE_INTERVAL_MILLIS);
      }
    }
  }

  private findMostOverdueTile(): TileId | undefined {
    const getRefreshMillis = (id: TileId) => this.tiles.get(toKey(id))?.refreshMillis ?? 0;
    return this.listVisibleTiles()
      .filter((id) => getRefreshMillis(id) <= performance.now())
      .sort((first, second) => getRefreshMillis(first) - getRefreshMillis(second))[0];
  }

  private async loadTile(id: TileId): Promise<void> {
    const tile: Tile = { surface: this.findTile(id)?.surface, refreshMillis: Infinity };
    this.tiles.set(toKey(id), tile);
    for (const key of this.tiles.keys()) {
      if (this.tiles.size <= MAX_CACHED_TILES) break;
      this.tiles.delete(key);
    }
    try {
      const response = await fetchResponse(`terrain/${id.source}`, { level: id.level, x: id.x, z: id.z });
      tile.surface = new Surface(new DataView(await response.arrayBuffer()), 2 ** id.level);
    } finally {
      if (id.source === "current" || !tile.surface) tile.refreshMillis = performance.now() + REFRESH_INTERVAL_MILLIS;
    }
  }

  private findTile(id: TileId): Tile | undefined {
    const key = toKey(id);
    const tile = this.tiles.get(key);
    if (tile) {
      this.tiles.delete(key);
      this.tiles.set(key, tile);
    }
    return tile;
  }

  private listVisibleTiles(): TileId[] {
    return [
      ...this.listGeneratedTiles(0),
      ...(this.showsEdits() ? this.listTiles("current", 0, CURRENT_TILE_SIDE) : []),
    ];
  }

  private listGeneratedTiles(levelOffset: number): TileId[] {
    const level = clamp(Math.ceil(Math.log2(MIN_COLUMN_PIXELS / this.camera.scale)), 0, MAX_LEVEL) + levelOffset;
    return level < 0 ? [] : this.listTiles("generated", level, GENERATED_TILE_SIDE * 2 ** level);
  }

  private listTiles(source: TileId["source"], level: number, sideBlocks: number): TileId[] {
    const { x, z, width, depth } = this.camera.getVisibleRange(sideBlocks);
    return Array.from({ length: width * depth }, (_, index) => ({
      source,
      level,
      sideBlocks,
      x: x + (index % width),
      z: z + Math.floor(index / width),
    }));
  }
}

function toKey(id: Point & { source: string; level: number }): string {
  return `${id.source}/${id.level}/${id.x}/${id.z}`;
}
