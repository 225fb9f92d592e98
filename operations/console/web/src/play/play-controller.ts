import {
  breakBlock,
  connectWebSocket,
  exchangeItems,
  grantItems,
  IndexedDbStorage,
  placeBlock,
  PlayerClient,
  type Container,
  type Items,
  type ViewAction,
} from "@wildhearth/client";
import { fetchJson, getRelayUrl, type Point } from "../api";
import { createElement, getElement, getTypedElement, setText } from "../dom";
import type { MapView } from "../map/map-view";
import { getMaterialName, isContainer, STARTER_ITEMS } from "../materials";
import {
  canReach,
  describePosition,
  findColumn,
  getFreePosition,
  isWithinReach,
  moveToSurface,
  REACH_BLOCKS,
  VIEW_RADIUS_CHUNKS,
} from "./avatar";
import { createAvatarLayer, createViewLayer } from "./play-layers";
import { describeFailure } from "./results";
import { SlotGrid } from "./slot-grid";

const CHUNK_CACHE_BYTES = 32 << 20;
const MAX_FAILURE_COUNT = 5;
const STACK_SIZE = 64;
const MAX_GUEST_NUMBER = 999;
const PLAY_SCALE = 24;
const MAX_EDIT_AGE_MILLIS = 60_000;
const DIRECTIONS = [
  { keys: ["KeyW", "ArrowUp"], x: 0, z: -1 },
  { keys: ["KeyA", "ArrowLeft"], x: -1, z: 0 },
  { keys: ["KeyS", "ArrowDown"], x: 0, z: 1 },
  { keys: ["KeyD", "ArrowRight"], x: 1, z: 0 },
];

/** Turns the user's input into a guest player's moves and edits, and shows the player's items. */
export class PlayController {
  private readonly chunkStorage = new IndexedDbStorage("wildhearth-chunks", CHUNK_CACHE_BYTES);
  client?: PlayerClient;
  private selectedType?: number;
  private pendingEditCount = 0;
  private readonly inventoryGrid = new SlotGrid(getElement("inventory"), (items, event) =>
    this.handleInventoryClick(items, event),
  );
  private readonly containerGrid = new SlotGrid(getElement("container"), (items, event) =>
    this.moveItems("withdrawal", items, event),
  );

  constructor(private readonly map: MapView) {
    map.layers.splice(
      1,
      0,
      createViewLayer(map, () => this.client),
    );
    map.layers.push(createAvatarLayer(map, () => this.client));
    document.addEventListener("keydown", (event) => this.handleKey(event));
    window.addEventListener("beforeunload", (event) => {
      if (this.pendingEditCount > 0) event.preventDefault();
    });
    getElement("join-form").addEventListener("submit", (event) => {
      event.preventDefault();
      this.reserveGuest(getTypedElement("guest-number", HTMLInputElement).valueAsNumber);
    });
    getElement("leave").addEventListener("click", () => this.client?.close());
    getElement("close-container").addEventListener("click", () => this.closeContainer());
    getElement("grant-items").addEventListener("click", () =>
      this.submitEdit("Get starter items", grantItems({ items: STARTER_ITEMS })),
    );
    const lastGuestNumber = sessionStorage.getItem("last-guest");
    if (lastGuestNumber) getTypedElement("guest-number", HTMLInputElement).value = lastGuestNumber;
    const [guestNumber, x = 0, z = 0] = sessionStorage.getItem("guest")?.split(",").map(Number) ?? [];
    if (guestNumber) {
      map.showPoint({ x, z });
      this.reserveGuest(guestNumber);
    }
    this.render();
  }

  /** Joins as the first guest from `guestNumber` that no other tab of this browser uses. */
  private reserveGuest(guestNumber: number): void {
    void navigator.locks.request(`guest-${guestNumber}`, { ifAvailable: true }, async (lock) => {
      if (this.client) return;
      if (lock) await new Promise<void>((resolve) => this.joinWorld(guestNumber, resolve));
      else this.reserveGuest((guestNumber % MAX_GUEST_NUMBER) + 1);
    });
  }

  private joinWorld(guestNumber: number, onClosed: () => void): void {
    const { camera } = this.map;
    let start: Point | undefined = { x: Math.floor(camera.center.x), z: Math.floor(camera.center.z) };
    const client = new PlayerClient({
      connect: (attemptIndex, handler) => connectWebSocket(getRelayUrl(attemptIndex), handler),
      fetchToken: () => fetchJson<string>("guest-token", { number: guestNumber }, "POST"),
      viewRadiusChunks: VIEW_RADIUS_CHUNKS,
      chunkStorage: this.chunkStorage,
      maxEditAgeMillis: MAX_EDIT_AGE_MILLIS,
      onChange: () => {
        if (client.state === "closed") {
          this.client = undefined;
          sessionStorage.removeItem("guest");
          onClosed();
          setText("play-message", client.closeReason);
        } else if (client.position && start) {
          camera.scale = PLAY_SCALE;
          this.walkTo(start);
          start = undefined;
        } else if (client.position) {
          moveToSurface(client, client.position);
          sessionStorage.setItem("guest", [guestNumber, client.position.x, client.position.z].join());
        }
        this.render();
      },
    });
    this.client = client;
    getTypedElement("guest-number", HTMLInputElement).value = String(guestNumber);
    sessionStorage.setItem("last-guest", String(guestNumber));
    setText("guest-name", `Guest ${guestNumber}`);
    setText("play-message", "");
    getElement("failed-edits").replaceChildren();
    this.render();
  }

  private walkTo(target: Point): void {
    const { x, z } = this.map.camera.clampPoint(target);
    if (this.client) moveToSurface(this.client, { x, z });
    this.map.camera.moveTo({ x: x + 0.5, z: z + 0.5 });
    this.map.requestDraw();
  }

  private handleKey(event: KeyboardEvent): void {
    const isTyping = event.target instanceof HTMLInputElement && event.target.type !== "checkbox";
    const position = this.client?.position;
    if (!position || isTyping || event.ctrlKey || event.metaKey || event.altKey) return;
    if (event.code === "Escape") this.closeContainer();
    const direction = DIRECTIONS.find(({ keys }) => keys.includes(event.code));
    if (direction) {
      event.preventDefault();
      this.walkTo({ x: position.x + direction.x, z: position.z + direction.z });
    }
  }

  handleMapClick(target: Point, isSecondary: boolean): void {
    const { client, selectedType } = this;
    if (!client?.position) return;
    const column = findColumn(client, target);
    const breaksBlock = isSecondary || getTypedElement("break-mode", HTMLInputElement).checked;
    if (!isWithinReach(client, target)) {
      this.walkTo(target);
    } else if (!column) {
      setText("play-message", "The chunk has not arrived yet.");
    } else if ((breaksBlock || isContainer(column.type)) && !canReach(client.position, { ...target, y: column.y })) {
      setText("play-message", `The ground, at y ${column.y}, is more than ${REACH_BLOCKS} blocks away.`);
    } else if (breaksBlock) {
      this.submitEdit("Break block", breakBlock({ position: { ...target, y: column.y } }));
    } else if (isContainer(column.type)) {
      this.closeContainer();
      client.openContainer({ ...target, y: column.y });
    } else if (selectedType === undefined) {
      setText("play-message", "Get starter items, or break a block first.");
    } else {
      this.submitEdit(
        `Place ${getMaterialName(selectedType)}`,
        placeBlock({ position: getFreePosition(target, column), blockType: selectedType }),
      );
    }
  }

  private handleInventoryClick(items: Items, event: MouseEvent): void {
    if (this.findContainer()?.closeReason === "") this.moveItems("deposit", items, event);
    else this.selectedType = items.type;
    this.render();
  }

  private moveItems(direction: "deposit" | "withdrawal", stack: Items, event: MouseEvent): void {
    const items = { ...stack, count: event.shiftKey ? 1 : Math.min(stack.count, STACK_SIZE) };
    const description = `${direction === "deposit" ? "Deposit" : "Withdraw"} ${items.count} ${getMaterialName(items.type)}`;
    this.submitEdit(description, exchangeItems({ container: this.findContainer()?.position, [direction]: items }));
  }

  private submitEdit(description: string, action: ViewAction): void {
    if (!this.client) return;
    this.pendingEditCount++;
    const startMillis = performance.now();
    setText("play-message", `${description}: pending`);
    void this.client.submitEdit(action).then((result) => {
      this.pendingEditCount--;
      const isSaved = result.status === "saved";
      setText(
        "play-message",
        isSaved ? `${description}: saved in ${Math.round(performance.now() - startMillis)} ms` : "",
      );
      if (isSaved) return;
      const failures = getElement("failed-edits");
      const failure = createElement("li", "", `${description}: ${describeFailure(result)}`);
      failure.title = result.reason;
      failures.prepend(failure);
      failures.children[MAX_FAILURE_COUNT]?.remove();
    });
    this.render();
  }

  private findContainer(): Container | undefined {
    return this.client?.view.listContainers()[0];
  }

  private closeContainer(): void {
    const container = this.findContainer();
    if (container) this.client?.closeContainer(container.position);
    this.render();
  }

  private render(): void {
    const inventory = this.client?.predictedView.inventory ?? [];
    const container = this.findContainer();
    if (!inventory.some((items) => items && items.type === this.selectedType))
      this.selectedType = inventory.find((items) => items)?.type;
    getElement("join-form").hidden = this.client !== undefined;
    getElement("player-panel").hidden = !this.client;
    getElement("container-panel").hidden = !container;
    getElement("connection-state").dataset.state = this.client?.state === "connected" ? "serving" : "recovering";
    setText("connection-state", this.client?.state ?? "");
    setText("container-hint", container?.closeReason || "Click moves a stack, Shift one item");
    setText("guest-position", this.client ? describePosition(this.client) : "");
    this.inventoryGrid.renderSlots(inventory, this.selectedType);
    this.containerGrid.renderSlots((container && this.client?.predictedView.getContainer(container.position)) ?? []);
    this.map.requestDraw();
  }
}
