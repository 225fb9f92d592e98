import { fetchJson, type Metrics } from "../api";
import { formatCount, getTypedElement, setText } from "../dom";
import { drawChart } from "./chart";

export async function refreshMetrics(): Promise<void> {
  const { points, staleWriteCount, leaseCount } = await fetchJson<Metrics>("metrics");
  const latest = points.at(-1);
  setText("edit-rate", latest ? formatCount(latest.savedEditsPerSecond) : "–");
  setText("lease-count", formatCount(leaseCount));
  setText("stale-write-count", formatCount(staleWriteCount));
  setText("p50", `p50 ${formatLatency(latest?.p50Millis)}`);
  setText("p99", `p99 ${formatLatency(latest?.p99Millis)}`);
  drawChart(getTypedElement("latency-chart", HTMLCanvasElement), points, [
    { color: "#ffb454", getValue: (point) => point.p99Millis },
    { color: "#5cc8f5", getValue: (point) => point.p50Millis },
  ]);
  drawChart(getTypedElement("rate-chart", HTMLCanvasElement), points, [
    { color: "#62d394", getValue: (point) => point.savedEditsPerSecond },
  ]);
}

function formatLatency(millis: number | null | undefined): string {
  return millis ? `${millis.toLocaleString("en-US", { maximumSignificantDigits: 2 })} ms` : "–";
}
