import { describeError, fetchJson, pollWhileVisible, type WorldSummary } from "./api";
import { formatCount, setText } from "./dom";
import { startLiveMap } from "./map/live-map";
import { startCensusPanel } from "./panels/census";
import { reportResult } from "./panels/errors";
import { refreshMetrics } from "./panels/metrics";
import { refreshNodes } from "./panels/nodes";
import { PlayController } from "./play/play-controller";

function startConsole(world: WorldSummary): void {
  setText("world-name", world.name);
  setText("world-size", `${formatCount(world.sideChunks)} × ${formatCount(world.sideChunks)} chunks`);
  const controller: PlayController = new PlayController(
    startLiveMap(world, () => controller.client?.playerId?.toString()),
  );
  void pollWhileVisible(refreshNodes, (error) => reportResult("nodes", error));
  void pollWhileVisible(refreshMetrics, (error) => reportResult("metrics", error));
  startCensusPanel();
}

// An address with a new access key differs only in its fragment, which by itself loads nothing.
window.addEventListener("hashchange", () => location.reload());
fetchJson<WorldSummary>("world").then(startConsole, (error: unknown) => reportResult("world", describeError(error)));
