import { CHUNK_SIDE } from "@wildhearth/client";
import type { Leases, Players, Point } from "../api";
import { formatCount } from "../dom";
import { clamp, type Camera } from "./camera";
import type { Layer } from "./map-view";

const AREA_SIDE = 8 * CHUNK_SIDE;
const GOLDEN_ANGLE_DEGREES = 137.5;
const CONTENTION_COLOR = "#ff6b6b";
const ACTIVITY_COLOR = "#ffc466";
const MIN_LABELED_AREA_PIXELS = 150;
const MIN_BLOCK_GRID_SCALE = 14;

export function getWorkerColor(worker: string, opacity = 1): string {
  return getDistinctColor(Number(worker.slice(worker.indexOf("-") + 1)), opacity);
}

export function getDistinctColor(index: number, opacity = 1): string {
  return `oklch(80% 0.16 ${195 + index * GOLDEN_ANGLE_DEGREES} / ${opacity})`;
}

function drawLabel(context: CanvasRenderingContext2D, text: string, left: number, top: number, color: string): void {
  context.fillStyle = "rgb(14 18 24 / 0.82)";
  context.beginPath();
  context.roundRect(left, top, context.measureText(text).width + 12, 19, 5);
  context.fill();
  context.fillStyle = color;
  context.fillText(text, left + 6, top + 13.5);
}

export function createGridLayer(camera: Camera): Layer {
  return {
    draw(context) {
      if (camera.scale < MIN_BLOCK_GRID_SCALE) return;
      const { x, z, width, depth } = camera.getVisibleRange(1);
      const [left, top] = camera.toScreen({ x, z });
      context.fillStyle = "rgb(0 0 0 / 0.09)";
      for (let index = 0; index < width; index++)
        context.fillRect(Math.round(left + index * camera.scale), top, 1, depth * camera.scale);
      for (let index = 0; index < depth; index++)
        context.fillRect(left, Math.round(top + index * camera.scale), width * camera.scale, 1);
    },
  };
}

/** Colors each chunk by the holder of its lease, and each area by the worker that placement assigns to it. */
export function createOwnerLayer(camera: Camera, getLeases: () => Leases): Layer {
  return {
    draw(context) {
      const { areas, chunks, edits } = getLeases();
      const activeAreas = new Set(edits.map(({ x, z }) => `${x},${z}`));
      const isDetailed = AREA_SIDE * camera.scale >= MIN_LABELED_AREA_PIXELS;
      for (const area of areas) {
        const [left, top, width, height] = toSquare(camera, area, AREA_SIDE);
        const opacity = activeAreas.has(`${area.x},${area.z}`) ? 0.55 : 0.16 * camera.scale;
        context.fillStyle = getWorkerColor(area.worker, isDetailed ? 0 : opacity);
        context.fillRect(left, top, width - 1, height - 1);
        if (!isDetailed) continue;
        context.strokeStyle = "rgb(14 18 24 / 0.3)";
        context.strokeRect(left + 0.5, top + 0.5, width, height);
      }
      for (const chunk of chunks) {
        const [left, top, width, height] = toSquare(camera, chunk, CHUNK_SIDE);
        context.fillStyle = getWorkerColor(chunk.worker, clamp(0.7 / camera.scale, 0, 0.25));
        context.fillRect(left + 1, top + 1, width - 2, height - 2);
        context.strokeStyle = getWorkerColor(chunk.worker, 0.8);
        context.strokeRect(left + 1.5, top + 1.5, width - 3, height - 3);
      }
      for (const area of showsAreaLabels(camera) ? areas : []) {
        const [left, top] = toSquare(camera, area, AREA_SIDE);
        drawLabel(context, area.worker, left + 6, top + 6, getWorkerColor(area.worker));
      }
    },
    describePoint(point) {
      const { areas, chunks } = getLeases();
      return [
        ...filterCells(areas, AREA_SIDE, point).map((area) => `area assigned to ${area.worker}`),
        ...filterCells(chunks, CHUNK_SIDE, point).map(
          (chunk) => `leased by ${chunk.worker}, token ${chunk.token}, ${chunk.waiterCount} waiting`,
        ),
      ];
    },
  };
}

/** Marks the areas with the most edits, the areas whose leases are being revoked, and the chunks that have waiters. */
export function createContentionLayer(camera: Camera, getLeases: () => Leases): Layer {
  const listSeries = () => [
    { areas: getLeases().edits, unit: "edits/s", color: ACTIVITY_COLOR, minOutlinedRate: 100 },
    { areas: getLeases().revocations, unit: "revocations/s", color: CONTENTION_COLOR, minOutlinedRate: 1 },
  ];
  return {
    draw(context) {
      context.lineWidth = 2;
      listSeries().forEach(({ areas, unit, color, minOutlinedRate }, seriesIndex) => {
        context.strokeStyle = color;
        for (const area of areas) {
          const [left, top, side] = toSquare(camera, area, AREA_SIDE);
          const outlineSide = Math.max(side, 14) - 2 - 4 * seriesIndex;
          const inset = (side - outlineSide) / 2;
          if (area.countPerSecond >= minOutlinedRate)
            context.strokeRect(left + inset, top + inset, outlineSide, outlineSide);
          if (showsAreaLabels(camera) && area.countPerSecond > 0) {
            drawLabel(
              context,
              `${formatCount(area.countPerSecond)} ${unit}`,
              left + 6,
              top + 28 + 22 * seriesIndex,
              color,
            );
          }
        }
      });
      context.fillStyle = `${CONTENTION_COLOR}80`;
      for (const chunk of getLeases().chunks) {
        if (chunk.waiterCount > 0) context.fillRect(...toSquare(camera, chunk, CHUNK_SIDE));
      }
    },
    describePoint: (point) =>
      listSeries().flatMap(({ areas, unit }) =>
        filterCells(areas, AREA_SIDE, point).map((area) => `${formatCount(area.countPerSecond)} ${unit}`),
      ),
  };
}

export function createPlayerLayer(camera: Camera, getPlayers: () => Players["players"]): Layer {
  const getRadius = () => clamp(2 + 0.4 * camera.scale, 2, 9);
  return {
    draw(context) {
      context.fillStyle = "#ffffff";
      context.strokeStyle = "rgb(14 18 24 / 0.85)";
      context.lineWidth = getRadius() / 3;
      for (const player of getPlayers()) {
        context.beginPath();
        context.arc(...camera.toScreen({ x: player.x + 0.5, z: player.z + 0.5 }), getRadius(), 0, 2 * Math.PI);
        context.fill();
        if (camera.scale >= 0.25) context.stroke();
      }
    },
    describePoint(point) {
      const player = getPlayers().find(
        ({ x, z }) => Math.hypot(x - point.x, z - point.z) * camera.scale <= getRadius(),
      );
      return player ? [`player ${player.id}`] : [];
    },
  };
}

/** At larger scales, a label would cover the blocks that a player is editing. */
function showsAreaLabels({ scale }: Camera): boolean {
  return AREA_SIDE * scale >= MIN_LABELED_AREA_PIXELS && scale < MIN_BLOCK_GRID_SCALE;
}

function toSquare(camera: Camera, firstChunk: Point, sideBlocks: number) {
  return camera.toScreenSquare(firstChunk.x * CHUNK_SIDE, firstChunk.z * CHUNK_SIDE, sideBlocks);
}

/** Returns the `cells`, which have chunk coordinates, that contain the block `point`. */
function filterCells<Cell extends Point>(cells: Cell[], sideBlocks: number, point: Point): Cell[] {
  const toFirstChunk = (coordinate: number) => (coordinate - (coordinate % sideBlocks)) / CHUNK_SIDE;
  return cells.filter((cell) => cell.x === toFirstChunk(point.x) && cell.z === toFirstChunk(point.z));
}
