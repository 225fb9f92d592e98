import { describeError, fetchJson, pollWhileVisible, sleep, type WorldSummary } from "./api";
import { formatCount, setText } from "./dom";
import { startLiveMap } from "./map/live-map";
import { replaceGameNames } from "./materials";
import { renderCensusTypes, startCensusPanel } from "./panels/census";
import { reportResult } from "./panels/errors";
import { showHistory } from "./panels/history";
import { startPlayerPanel } from "./panels/player";
import { refreshMetrics } from "./panels/metrics";
import { refreshNodes } from "./panels/nodes";
import { PlayController } from "./play/play-controller";

function startConsole(world: WorldSummary): void {
  setText("world-name", world.name);
  setText("world-size", `${formatCount(world.sideChunks)} × ${formatCount(world.sideChunks)} chunks`);
  const map = startLiveMap(world, () => controller.client?.playerId?.toString());
  const controller: PlayController = new PlayController(map);
  map.onClick = (column, isSecondary) => {
    if (controller.client) controller.handleMapClick(column, isSecondary);
    else void showHistory(column);
  };
  startPlayerPanel(map, world);
  void pollWhileVisible(refreshNodes, (error) => reportResult("nodes", error));
  void pollWhileVisible(refreshMetrics, (error) => reportResult("metrics", error));
  void pollWhileVisible(refreshContent, (error) => reportResult("content", error));
  startCensusPanel();
}

async function refreshContent(): Promise<void> {
  if (replaceGameNames(await fetchJson("content"))) renderCensusTypes();
}

// An address with a new access key differs only in its fragment, which by itself loads nothing.
window.addEventListener("hashchange", () => location.reload());
let world: WorldSummary | undefined;
while (!world) {
  try {
    world = await fetchJson<WorldSummary>("world");
  } catch (error) {
    reportResult("world", describeError(error));
    await sleep(1000);
  }
}
reportResult("world", "");
startConsole(world);
