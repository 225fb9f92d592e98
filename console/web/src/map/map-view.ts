import type { Point } from "../api";
import { resetCanvas, setText } from "../dom";
import type { Camera } from "./camera";

export interface Layer {
  draw(context: CanvasRenderingContext2D): void;
  /** Returns facts about a block column inside the world. */
  describePoint?(point: Point): string[];
}

const DRAG_THRESHOLD_PIXELS = 4;
const PIXELS_PER_WHEEL_LINE = 30;
const WHEEL_PIXELS_PER_DOUBLING = 250;

/** A canvas of layers that the pointer can pan, zoom and click. */
export class MapView {
  /** In drawing order. */
  readonly layers: Layer[] = [];
  readonly hiddenLayers = new Set<Layer>();
  onClick?: (column: Point, isSecondary: boolean) => void;

  private pointer?: [x: number, y: number];
  private press?: { screenX: number; screenY: number; anchor: Point; isDragging: boolean };
  private isDrawRequested = false;

  constructor(
    private readonly canvas: HTMLCanvasElement,
    readonly camera: Camera,
  ) {
    new ResizeObserver(() => this.requestDraw()).observe(canvas);
    canvas.addEventListener("contextmenu", (event) => event.preventDefault());
    canvas.addEventListener("wheel", (event) => this.handleWheel(event), { passive: false });
    canvas.addEventListener("pointerdown", (event) => this.handlePress(event));
    canvas.addEventListener("pointermove", (event) => this.handleMove(event));
    canvas.addEventListener("pointerup", (event) => this.handleRelease(event));
    canvas.addEventListener("pointerleave", () => {
      this.pointer = this.press = undefined;
      this.requestDraw();
    });
  }

  requestDraw(): void {
    if (this.isDrawRequested) return;
    this.isDrawRequested = true;
    requestAnimationFrame(() => {
      this.isDrawRequested = false;
      this.drawLayers();
    });
  }

  /** Returns the column under the pointer, if it is inside the world. */
  findHoveredColumn(): Point | undefined {
    if (!this.pointer) return undefined;
    const { x, z } = this.camera.toWorld(...this.pointer);
    return Math.min(x, z) >= 0 && Math.max(x, z) < this.camera.worldSideBlocks
      ? { x: Math.floor(x), z: Math.floor(z) }
      : undefined;
  }

  private drawLayers(): void {
    const context = resetCanvas(this.canvas);
    const layers = this.layers.filter((layer) => !this.hiddenLayers.has(layer));
    for (const layer of layers) {
      context.save();
      layer.draw(context);
      context.restore();
    }
    const column = this.findHoveredColumn();
    const facts = column
      ? [`x ${column.x}, z ${column.z}`, ...layers.flatMap((layer) => layer.describePoint?.(column) ?? [])]
      : [];
    setText("pointer-details", facts.join("\n"));
  }

  private handleWheel(event: WheelEvent): void {
    event.preventDefault();
    const pixels = event.deltaY * (event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 1 : PIXELS_PER_WHEEL_LINE);
    this.camera.zoomBy(2 ** (-pixels / WHEEL_PIXELS_PER_DOUBLING), this.camera.toWorld(event.offsetX, event.offsetY));
    this.requestDraw();
  }

  private handlePress({ pointerId, offsetX, offsetY }: PointerEvent): void {
    this.canvas.setPointerCapture(pointerId);
    this.pointer = [offsetX, offsetY];
    this.press = {
      screenX: offsetX,
      screenY: offsetY,
      anchor: this.camera.toWorld(offsetX, offsetY),
      isDragging: false,
    };
  }

  private handleMove({ offsetX, offsetY }: PointerEvent): void {
    const { press, camera } = this;
    this.pointer = [offsetX, offsetY];
    if (press)
      press.isDragging ||= Math.hypot(offsetX - press.screenX, offsetY - press.screenY) > DRAG_THRESHOLD_PIXELS;
    if (press?.isDragging) {
      const current = camera.toWorld(offsetX, offsetY);
      camera.moveTo({
        x: camera.center.x + press.anchor.x - current.x,
        z: camera.center.z + press.anchor.z - current.z,
      });
    }
    this.requestDraw();
  }

  private handleRelease(event: PointerEvent): void {
    const column = this.findHoveredColumn();
    if (column && this.press?.isDragging === false) this.onClick?.(column, event.button === 2 || event.shiftKey);
    this.press = undefined;
  }
}
