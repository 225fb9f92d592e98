import { fetchJson, type Metrics } from "../api";
import { createElement, getElement, formatCount, getTypedElement, setText } from "../dom";
import { drawChart } from "./chart";

export async function refreshMetrics(): Promise<void> {
  const { timeMillis, stages, slowNodes, points, staleWriteCount, leaseCount } = await fetchJson<Metrics>("metrics");
  const latest = points.at(-1);
  if (latest && latest.timeMillis !== timeMillis) throw new Error("no gateway has reported current figures");
  setText(
    "slow-nodes",
    slowNodes.length > 0 ? `Slow, so work avoids them: ${slowNodes.join(", ")}` : "No node reports being slow.",
  );
  const rows = [
    ["Stage", "p50", "p99"],
    ...stages.map((stage) => [stage.name, formatLatency(stage.p50Millis), formatLatency(stage.p99Millis)]),
  ];
  getElement("stages").replaceChildren(
    ...rows.map((cells, index) =>
      createElement("tr", "", ...cells.map((text) => createElement(index === 0 ? "th" : "td", "", text))),
    ),
  );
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
