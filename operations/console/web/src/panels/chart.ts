import type { MetricPoint } from "../api";
import { resetCanvas } from "../dom";

export interface Series {
  color: string;
  getValue: (point: MetricPoint) => number | null;
}

const WINDOW_MILLIS = 120_000;
const MAX_GAP_MILLIS = 10_000;
const AXIS_WIDTH = 34;
const MARGIN = 7;
const AXIS_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact" });

/** Draws the last two minutes of `points`, with a vertical line wherever a stale write was refused. */
export function drawChart(canvas: HTMLCanvasElement, allPoints: MetricPoint[], seriesList: Series[]): void {
  const context = resetCanvas(canvas);
  const startMillis = (allPoints.at(-1)?.timeMillis ?? 0) - WINDOW_MILLIS;
  const points = allPoints.filter((point) => point.timeMillis >= startMillis);
  const maxValue = roundAxisLimit(
    Math.max(1, ...seriesList.flatMap((series) => points.map((point) => series.getValue(point) ?? 0))),
  );
  const toX = (point: MetricPoint) =>
    AXIS_WIDTH + ((point.timeMillis - startMillis) / WINDOW_MILLIS) * (canvas.clientWidth - AXIS_WIDTH - 1);
  const toY = (value: number) => MARGIN + (1 - value / maxValue) * (canvas.clientHeight - 2 * MARGIN);

  context.textAlign = "right";
  for (const value of [0, maxValue / 2, maxValue]) {
    context.fillStyle = "#28303b";
    context.fillRect(AXIS_WIDTH, Math.round(toY(value)), canvas.clientWidth, 1);
    context.fillStyle = "#8f9bab";
    context.fillText(AXIS_FORMAT.format(value), AXIS_WIDTH - 6, toY(value) + 4);
  }
  context.lineWidth = 1.5;
  context.lineJoin = "round";
  for (const series of seriesList) {
    context.strokeStyle = series.color;
    context.fillStyle = `${series.color}22`;
    for (const segment of splitAtGaps(points, series)) {
      context.beginPath();
      for (const point of segment) context.lineTo(toX(point), toY(series.getValue(point) ?? 0));
      context.stroke();
      for (const point of segment.toReversed()) context.lineTo(toX(point), toY(0));
      context.fill();
    }
  }
  context.fillStyle = "#ff6b6b";
  for (const point of points) {
    if (point.staleWriteCount > 0) context.fillRect(toX(point) - 1, MARGIN, 2, toY(0) - MARGIN);
  }
}

function splitAtGaps(points: MetricPoint[], series: Series): MetricPoint[][] {
  const segments: MetricPoint[][] = [];
  let previousMillis = -Infinity;
  for (const point of points.filter((point) => series.getValue(point) !== null)) {
    if (point.timeMillis - previousMillis > MAX_GAP_MILLIS) segments.push([]);
    segments.at(-1)?.push(point);
    previousMillis = point.timeMillis;
  }
  return segments;
}

function roundAxisLimit(value: number): number {
  const step = 2 * 10 ** Math.floor(Math.log10(value));
  return Math.ceil(value / step) * step;
}
