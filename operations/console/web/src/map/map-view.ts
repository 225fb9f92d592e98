import type { Point } from "../api";
import { resetCanvas, setText } from "../dom";
import { clamp, type Camera } from "./camera";

export interface Layer {
  draw(context: CanvasRenderingContext2D): void;
  /** Returns facts about a block column inside the world. */
  describePoint?(point: Point): string[];
}

const KEY_STEP_PIXELS = 24;
const CURSOR_RADIUS_PIXELS = 10;
const KEY_PAN_PIXELS = 120;
const KEY_DIRECTIONS: Partial<Record<string, [number, number]>> = {
  ArrowLeft: [-1, 0],
  ArrowRight: [1, 0],
  ArrowUp: [0, -1],
  ArrowDown: [0, 1],
};
const DRAG_THRESHOLD_PIXELS = 4;
const PIXELS_PER_WHEEL_LINE = 30;
const WHEEL_PIXELS_PER_DOUBLING = 250;

function drawCursor(context: CanvasRenderingContext2D, x: number, y: number): void {
  for (const [color, halfWidth] of [
    ["#0e1218", 2],
    ["#ffffff", 1],
  ] as const) {
    const halfLength = CURSOR_RADIUS_PIXELS + halfWidth;
    context.fillStyle = color;
    context.fillRect(x - halfLength, y - halfWidth, 2 * halfLength, 2 * halfWidth);
    context.fillRect(x - halfWidth, y - halfLength, 2 * halfWidth, 2 * halfLength);
  }
}

/** A canvas of layers that the pointer can pan, zoom and click. */
export class MapView {
  /** In drawing order. */
  readonly layers: Layer[] = [];
  readonly hiddenLayers = new Set<Layer>();
  onClick?: (column: Point, isSecondary: boolean) => void;

  private pointer?: [x: number, y: number];
  private press?: { screenX: number; screenY: number; anchor: Point; isDragging: boolean };
  private readonly touches = new Map<number, [x: number, y: number]>();
  private isDrawRequested = false;
  /** Whether the keyboard has moved `pointer` last, so that the browser shows no cursor there. */
  private showsCursor = false;

  constructor(
    private readonly canvas: HTMLCanvasElement,
    readonly camera: Camera,
  ) {
    new ResizeObserver(() => this.requestDraw()).observe(canvas);
    canvas.addEventListener("contextmenu", (event) => event.preventDefault());
    canvas.addEventListener("wheel", (event) => this.handleWheel(event), { passive: false });
    canvas.addEventListener("pointerdown", (event) => this.handlePress(event));
    canvas.addEventListener("pointermove", (event) => {
      if (!this.tryPinch(event)) this.handleMove(event);
    });
    canvas.addEventListener("pointerup", (event) => this.handleRelease(event));
    canvas.addEventListener("keydown", (event) => this.handleKey(event));
    canvas.addEventListener("pointerleave", (event) => {
      this.touches.delete(event.pointerId);
      this.pointer = this.press = undefined;
      this.requestDraw();
    });
  }

  showPoint({ x, z }: Point): void {
    this.camera.moveTo({ x: x + 0.5, z: z + 0.5 });
    this.requestDraw();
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
    if (this.showsCursor && this.pointer) drawCursor(context, ...this.pointer);
    const column = this.findHoveredColumn();
    const facts = column
      ? [`x ${column.x}, z ${column.z}`, ...layers.flatMap((layer) => layer.describePoint?.(column) ?? [])]
      : [];
    setText("pointer-details", facts.join("\n"));
  }

  private handleKey(event: KeyboardEvent): void {
    if (event.ctrlKey || event.metaKey || event.altKey) return;
    const { clientWidth, clientHeight } = this.canvas;
    const [x, y] = (this.pointer ??= [clientWidth / 2, clientHeight / 2]);
    const direction = KEY_DIRECTIONS[event.key];
    const column = this.findHoveredColumn();
    if (direction && event.shiftKey)
      this.pointer = [
        clamp(x + direction[0] * KEY_STEP_PIXELS, 0, clientWidth),
        clamp(y + direction[1] * KEY_STEP_PIXELS, 0, clientHeight),
      ];
    else if (direction)
      this.camera.moveTo(
        this.camera.toWorld(
          clientWidth / 2 + direction[0] * KEY_PAN_PIXELS,
          clientHeight / 2 + direction[1] * KEY_PAN_PIXELS,
        ),
      );
    else if (["+", "=", "-"].includes(event.key)) this.camera.zoomBy(event.key === "-" ? 0.5 : 2);
    else if (event.key === "Enter" && column) this.onClick?.(column, event.shiftKey);
    else return;
    this.showsCursor = true;
    event.preventDefault();
    this.requestDraw();
  }

  /** Returns whether `event` belongs to a gesture with two fingers. */
  private tryPinch({ pointerId, offsetX, offsetY }: PointerEvent): boolean {
    const previous = this.touches.get(pointerId);
    if (!previous) return false;
    this.touches.set(pointerId, [offsetX, offsetY]);
    const other = [...this.touches].find(([id]) => id !== pointerId)?.[1];
    if (!other) return false;
    const computeSpan = (x: number, y: number) => Math.max(1, Math.hypot(x - other[0], y - other[1]));
    this.camera.zoomBy(computeSpan(offsetX, offsetY) / computeSpan(...previous), this.camera.toWorld(...other));
    this.press = undefined;
    this.requestDraw();
    return true;
  }

  private handleWheel(event: WheelEvent): void {
    event.preventDefault();
    const pixels = event.deltaY * (event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 1 : PIXELS_PER_WHEEL_LINE);
    this.camera.zoomBy(2 ** (-pixels / WHEEL_PIXELS_PER_DOUBLING), this.camera.toWorld(event.offsetX, event.offsetY));
    this.requestDraw();
  }

  private handlePress({ pointerId, pointerType, offsetX, offsetY }: PointerEvent): void {
    if (pointerType === "touch") this.touches.set(pointerId, [offsetX, offsetY]);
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
    this.showsCursor = false;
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
