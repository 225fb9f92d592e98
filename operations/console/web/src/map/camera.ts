import type { Point } from "../api";

const MAX_SCALE = 64;

/** A rectangle of grid cells. */
export type CellRange = Record<"x" | "z" | "width" | "depth", number>;

/** Converts between block coordinates and the CSS pixels of a viewport. */
export class Camera {
  center: Point;
  /** Pixels per block. */
  scale = 3;

  constructor(
    readonly worldSideBlocks: number,
    private readonly viewport: { clientWidth: number; clientHeight: number },
  ) {
    this.center = { x: worldSideBlocks / 2, z: worldSideBlocks / 2 };
  }

  toScreen(point: Point): [x: number, y: number] {
    return [
      (point.x - this.center.x) * this.scale + this.viewport.clientWidth / 2,
      (point.z - this.center.z) * this.scale + this.viewport.clientHeight / 2,
    ];
  }

  /** Rounds to whole pixels, so that adjacent squares have no gap. */
  toScreenSquare(x: number, z: number, side: number): [x: number, y: number, width: number, height: number] {
    const [left, top] = this.toScreen({ x, z });
    const [right, bottom] = this.toScreen({ x: x + side, z: z + side });
    return [
      Math.round(left),
      Math.round(top),
      Math.round(right) - Math.round(left),
      Math.round(bottom) - Math.round(top),
    ];
  }

  toWorld(screenX: number, screenY: number): Point {
    return {
      x: this.center.x + (screenX - this.viewport.clientWidth / 2) / this.scale,
      z: this.center.z + (screenY - this.viewport.clientHeight / 2) / this.scale,
    };
  }

  clampPoint(point: Point): Point {
    const maxCoordinate = this.worldSideBlocks - 1;
    return { x: clamp(point.x, 0, maxCoordinate), z: clamp(point.z, 0, maxCoordinate) };
  }

  moveTo(center: Point): void {
    this.center = this.clampPoint(center);
  }

  /** Multiplies the scale by `factor`, keeping `anchor` at the same pixel. */
  zoomBy(factor: number, anchor = this.center): void {
    const scale = clamp(this.scale * factor, this.getMinScale(), MAX_SCALE);
    const ratio = this.scale / scale;
    this.scale = scale;
    this.moveTo({ x: anchor.x + (this.center.x - anchor.x) * ratio, z: anchor.z + (this.center.z - anchor.z) * ratio });
  }

  fitWorld(): void {
    this.fitSquare({ x: 0, z: 0 }, this.worldSideBlocks);
  }

  /** Shows the whole square whose lowest coordinates are `corner`. */
  fitSquare(corner: Point, sideBlocks: number): void {
    this.scale = this.getMinScale() * Math.max(1, this.worldSideBlocks / sideBlocks);
    this.moveTo({ x: corner.x + sideBlocks / 2, z: corner.z + sideBlocks / 2 });
  }

  /** Returns the cells of side `cellBlocks` that are visible and inside the world. There is always at least one. */
  getVisibleRange(cellBlocks: number): CellRange {
    const first = this.clampPoint(this.toWorld(0, 0));
    const last = this.clampPoint(this.toWorld(this.viewport.clientWidth, this.viewport.clientHeight));
    const x = Math.floor(first.x / cellBlocks);
    const z = Math.floor(first.z / cellBlocks);
    return { x, z, width: Math.floor(last.x / cellBlocks) - x + 1, depth: Math.floor(last.z / cellBlocks) - z + 1 };
  }

  private getMinScale(): number {
    return (0.9 * Math.max(1, Math.min(this.viewport.clientWidth, this.viewport.clientHeight))) / this.worldSideBlocks;
  }
}

export function clamp(value: number, min: number, max: number): number {
  return Math.min(Math.max(value, min), max);
}
