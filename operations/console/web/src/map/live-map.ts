import { CHUNK_SIDE } from "@wildhearth/client";
import { fetchJson, pollWhileVisible, type Entities, type Leases, type Players, type WorldSummary } from "../api";
import { createElement, createSwatch, formatCount, getElement, getTypedElement, setText } from "../dom";
import { reportResult } from "../panels/errors";
import { Camera } from "./camera";
import { createEntityLayer } from "./entity-layer";
import { EntityTracker } from "./entity-tracker";
import { parseLocation } from "./location";
import { MapView, type Layer } from "./map-view";
import {
  createContentionLayer,
  createGridLayer,
  createOwnerLayer,
  createPlayerLayer,
  getWorkerColor,
} from "./overlays";
import { TerrainLayer } from "./terrain-layer";

/** A browser opens six connections to a host, and the other polled requests need four. */
const TILE_LOADER_COUNT = 2;
const PLAYER_INTERVAL_MILLIS = 250;
const ENTITY_INTERVAL_MILLIS = 500;
const BUSIEST_AREA_COUNT = 5;
const AREA_SIDE_BLOCKS = 8 * CHUNK_SIDE;
const NO_LEASES: Leases = { chunks: [], areas: [], edits: [], revocations: [] };
const MAX_LEGEND_WORKERS = 12;
const MAX_SCALE_BAR_PIXELS = 120;

/** Creates the map and keeps it current. `findOwnPlayerId` names a player whom another layer draws. */
export function startLiveMap(world: WorldSummary, findOwnPlayerId: () => string | undefined): MapView {
  const canvas = getTypedElement("map", HTMLCanvasElement);
  const camera = new Camera(world.sideChunks * CHUNK_SIDE, canvas);
  const map = new MapView(canvas, camera);
  const terrain = new TerrainLayer(camera);
  const entities = new EntityTracker();
  let leases = NO_LEASES;
  let players: Players["players"] = [];

  map.layers.push(terrain, createGridLayer(camera), { draw: () => renderScale(camera, terrain.showsEdits()) });
  addOptionalLayer(
    map,
    "show-owners",
    createOwnerLayer(camera, () => leases),
  );
  addOptionalLayer(map, "show-entities", createEntityLayer(map, entities));
  addOptionalLayer(
    map,
    "show-players",
    createPlayerLayer(camera, () => players),
  );
  addOptionalLayer(
    map,
    "show-contention",
    createContentionLayer(camera, () => leases),
  );
  bindNavigation(map);

  const createReporter = (source: string, discardData?: () => void) => (error: string) => {
    if (error) discardData?.();
    reportResult(source, error);
    map.requestDraw();
  };
  for (let index = 0; index < TILE_LOADER_COUNT; index++) void terrain.runLoader(createReporter("terrain"));
  void pollWhileVisible(
    async () => {
      const result = await fetchJson<Players>("players", camera.getVisibleRange(CHUNK_SIDE));
      const ownPlayerId = findOwnPlayerId();
      players = result.players.filter((player) => player.id !== ownPlayerId);
      setText("player-count", (result.unansweredGatewayCount > 0 ? "≥ " : "") + formatCount(result.onlineCount));
    },
    createReporter("players", () => (players = [])),
    PLAYER_INTERVAL_MILLIS,
  );
  void pollWhileVisible(
    async () => {
      leases = await fetchJson<Leases>("leases", camera.getVisibleRange(CHUNK_SIDE));
      renderLegend(leases);
      renderBusiestAreas(map, leases);
    },
    createReporter("leases", () => (leases = NO_LEASES)),
  );
  void pollWhileVisible(
    async () => {
      if (!getTypedElement("show-entities", HTMLInputElement).checked) return;
      entities.applyResponse(
        await fetchJson<Entities>("entities", camera.getVisibleRange(CHUNK_SIDE)),
        performance.now(),
      );
    },
    createReporter("entities", () => entities.clearEntities()),
    ENTITY_INTERVAL_MILLIS,
  );
  return map;
}

function addOptionalLayer(map: MapView, checkboxId: string, layer: Layer): void {
  const checkbox = getTypedElement(checkboxId, HTMLInputElement);
  map.layers.push(layer);
  checkbox.checked = true;
  checkbox.addEventListener("change", () => {
    if (checkbox.checked) map.hiddenLayers.delete(layer);
    else map.hiddenLayers.add(layer);
    map.requestDraw();
  });
}

function bindNavigation(map: MapView): void {
  const bindEvent = (id: string, type: string, moveCamera: () => void) =>
    getElement(id).addEventListener(type, (event) => {
      event.preventDefault();
      moveCamera();
      map.requestDraw();
    });
  bindEvent("zoom-in", "click", () => map.camera.zoomBy(2));
  bindEvent("zoom-out", "click", () => map.camera.zoomBy(0.5));
  bindEvent("fit-world", "click", () => map.camera.fitWorld());
  bindEvent("location-form", "submit", () => {
    const point = parseLocation(getTypedElement("location", HTMLInputElement).value, map.camera.worldSideBlocks);
    setText(
      "location-error",
      point ? "" : `Enter "x, z" from 0 to ${map.camera.worldSideBlocks - 1}, or "chunk x, z".`,
    );
    if (point) map.showPoint(point);
  });
}

function renderLegend(leases: Leases): void {
  const workers = [...new Set([...leases.areas, ...leases.chunks].map((cell) => cell.worker))];
  workers.sort((first, second) => first.localeCompare(second, "en", { numeric: true }));
  const entries = workers.map((worker) => createElement("span", "", createSwatch(getWorkerColor(worker)), worker));
  getElement("legend").replaceChildren(
    ...(workers.length > MAX_LEGEND_WORKERS ? [`${workers.length} workers`] : entries),
  );
}

function renderScale(camera: Camera, showsEdits: boolean): void {
  const blockCount = 2 ** Math.floor(Math.log2(MAX_SCALE_BAR_PIXELS / camera.scale));
  getElement("scale-bar").style.width = `${blockCount * camera.scale}px`;
  setText(
    "scale-text",
    `${formatCount(blockCount)} ${blockCount === 1 ? "block" : "blocks"}${showsEdits ? "" : " · zoom in to see edits"}`,
  );
}

/** Buttons are reused, so that an update keeps the focus. */
function renderBusiestAreas(map: MapView, { edits }: Leases): void {
  const list = getElement("busiest");
  const areas = edits
    .filter((area) => area.countPerSecond > 0)
    .sort((first, second) => second.countPerSecond - first.countPerSecond)
    .slice(0, BUSIEST_AREA_COUNT);
  while (list.childElementCount > areas.length) list.lastElementChild?.remove();
  const formatRange = (start: number) => `${start}–${start + AREA_SIDE_BLOCKS - 1}`;
  areas.forEach((area, index) => {
    const corner = { x: area.x * CHUNK_SIDE, z: area.z * CHUNK_SIDE };
    const button = list.querySelectorAll("button")[index] ?? list.appendChild(createElement("button", ""));
    button.textContent = `${formatRange(corner.x)}, ${formatRange(corner.z)}: ${formatCount(area.countPerSecond)} edits/s`;
    button.onclick = () => {
      map.camera.fitSquare(corner, AREA_SIDE_BLOCKS);
      map.requestDraw();
    };
  });
}
