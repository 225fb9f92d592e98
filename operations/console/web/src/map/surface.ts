import { CHUNK_SIDE, getBlockIndex, WORLD_HEIGHT } from "@wildhearth/client";
import { getContext } from "../dom";
import { AIR, getMaterialRgb, isContainer, WATER } from "../materials";
import { clamp } from "./camera";

/** The top block of a column. If that is water, `y` is the height of the ground below it. */
export interface Column {
  y: number;
  type: number;
}

export interface LoadedColumn extends Column {
  /** The height of the top block, also if that is water. */
  topY: number;
}

/** That of the built-in terrain. It affects only the shading. */
const SEA_LEVEL = 176;
const COLUMN_BYTES = 3;
const MIN_ICON_PIXELS = 8;

/** A square of columns, in the encoding of Surface.java, and its shaded image. */
export class Surface {
  private readonly side: number;
  private readonly image = document.createElement("canvas");
  private readonly containers: [x: number, z: number][] = [];

  constructor(
    private readonly data: DataView,
    private readonly blocksPerColumn: number,
  ) {
    this.side = this.image.width = this.image.height = Math.sqrt(data.byteLength / COLUMN_BYTES);
    const pixels = new ImageData(this.side, this.side);
    for (let z = 0; z < this.side; z++) {
      for (let x = 0; x < this.side; x++) {
        const { type } = this.getColumn(x, z);
        const rgb = getMaterialRgb(type);
        const brightness = this.computeBrightness(x, z);
        const offset = 4 * (z * this.side + x);
        pixels.data[offset] = (rgb >> 16) * brightness;
        pixels.data[offset + 1] = ((rgb >> 8) & 0xff) * brightness;
        pixels.data[offset + 2] = (rgb & 0xff) * brightness;
        pixels.data[offset + 3] = type === AIR ? 0 : 0xff;
        if (isContainer(type)) this.containers.push([x, z]);
      }
    }
    getContext(this.image).putImageData(pixels, 0, 0);
  }

  static fromBlocks(blocks: Uint16Array): Surface {
    const data = new DataView(new ArrayBuffer(CHUNK_SIDE * CHUNK_SIDE * COLUMN_BYTES));
    for (let index = 0; index < CHUNK_SIDE * CHUNK_SIDE; index++) {
      const column = findTopBlock(blocks, index % CHUNK_SIDE, Math.floor(index / CHUNK_SIDE));
      data.setUint8(index * COLUMN_BYTES, column.y);
      data.setUint16(index * COLUMN_BYTES + 1, column.type, true);
    }
    return new Surface(data, 1);
  }

  getColumn(x: number, z: number): Column {
    const offset = (z * this.side + x) * COLUMN_BYTES;
    return { y: this.data.getUint8(offset), type: this.data.getUint16(offset + 1, true) };
  }

  draw(context: CanvasRenderingContext2D, left: number, top: number, width: number, height: number): void {
    context.imageSmoothingEnabled = this.blocksPerColumn > 1;
    context.drawImage(this.image, left, top, width, height);
    const size = width / this.side;
    if (size < MIN_ICON_PIXELS) return;
    context.strokeStyle = "#4a2c10";
    context.fillStyle = "#ffe9b0";
    context.lineWidth = size / 12;
    for (const [x, z] of this.containers) {
      context.strokeRect(left + (x + 0.08) * size, top + (z + 0.08) * size, 0.84 * size, 0.84 * size);
      context.strokeRect(left + (x + 0.08) * size, top + (z + 0.08) * size, 0.84 * size, 0.34 * size);
      context.fillRect(left + (x + 0.41) * size, top + (z + 0.33) * size, 0.18 * size, 0.26 * size);
    }
  }

  /** Darkens deep water, and lights slopes from the north-west. */
  private computeBrightness(x: number, z: number): number {
    const { y, type } = this.getColumn(x, z);
    if (type === WATER) return clamp(1 - 0.04 * (SEA_LEVEL - y), 0.45, 1);
    const slopeX = x > 0 ? y - this.getColumn(x - 1, z).y : this.getColumn(1, z).y - y;
    const slopeZ = z > 0 ? y - this.getColumn(x, z - 1).y : this.getColumn(x, 1).y - y;
    const slope = (slopeX + slopeZ) / Math.sqrt(this.blocksPerColumn);
    return clamp(0.84 + 0.011 * (y - SEA_LEVEL), 0.6, 1.02) + clamp(0.05 * slope, -0.16, 0.14);
  }
}

export function findTopBlock(blocks: Uint16Array, x: number, z: number): LoadedColumn {
  let type = AIR;
  let topY = 0;
  for (let y = WORLD_HEIGHT - 1; y >= 0; y--) {
    const blockType = blocks[getBlockIndex(x, y, z)] ?? AIR;
    if (type === AIR && blockType !== AIR) [type, topY] = [blockType, y];
    if (blockType !== AIR && blockType !== WATER) return { y, type, topY };
  }
  return { y: 0, type, topY };
}
