import { describeError, fetchJson, sleep, type Players, type Point, type WorldSummary } from "../api";
import { getElement, getTypedElement, setText } from "../dom";
import type { MapView } from "../map/map-view";
import { describePauses, describeReport, type UndoReport } from "./undo-report";

interface PlayerSummary {
  hasRecord: boolean;
  savedPosition: Point | null;
  banEnd: string | null;
  banReason: string;
}

interface UndoPreview {
  since: number;
  endPosition: string;
  debitedPlayerIds: string[];
  playersDigest: string;
  report: UndoReport;
}

const CANCELLED = "Cancelled.";

/** A gateway disconnects a player within a second of a kick or ban, but a kicked player may log in again. */
const DISCONNECT_TIMEOUT_MILLIS = 3000;
const DISCONNECT_POLL_MILLIS = 100;

const getInput = (id: string) => getTypedElement(id, HTMLInputElement);

export function selectPlayer(playerId: string): void {
  // The result of the running request belongs to the player who is shown.
  if (getTypedElement("player-controls", HTMLFieldSetElement).disabled) return;
  getInput("player-id").value = playerId;
  getTypedElement("player-search", HTMLFormElement).requestSubmit();
  getInput("player-id").focus();
}

/** Finds a player, and kicks, bans or reverts that player after a confirmation. */
export function startPlayerPanel(map: MapView, world: WorldSummary): void {
  let player = "";
  const fetchPlayers = () =>
    fetchJson<Players>("players", { x: 0, z: 0, width: world.sideChunks, depth: world.sideChunks });
  const waitUntilOffline = async () => {
    const deadlineMillis = performance.now() + DISCONNECT_TIMEOUT_MILLIS;
    while (performance.now() < deadlineMillis && (await fetchPlayers()).players.some(({ id }) => id === player))
      await sleep(DISCONNECT_POLL_MILLIS);
  };
  const findPlayer = async () => {
    setText("player-summary", "");
    const [summary, online] = await Promise.all([fetchJson<PlayerSummary>("player", { player }), fetchPlayers()]);
    const current = online.players.find(({ id }) => id === player);
    const position = current ?? summary.savedPosition;
    const absence = online.unansweredGatewayCount > 0 ? "is on no gateway that answered" : "is offline";
    const state = current ? "is online" : summary.hasRecord ? absence : "has never logged in";
    const ban = summary.banEnd ? ` Banned until ${summary.banEnd}. ${summary.banReason}` : "";
    setText(
      "player-summary",
      `${player} ${state}${position ? ` at ${position.x}, ${position.z}` : ""}, as of ${new Date().toLocaleTimeString()}.${ban}`,
    );
    getElement("player-actions").hidden = false;
    if (position) map.showPoint(position);
  };
  bindForm("player-search", () => {
    const previousPlayer = player;
    player = getInput("player-id").value.trim();
    if (player !== previousPlayer) getTypedElement("player-actions", HTMLFormElement).reset();
    getElement("player-actions").hidden = true;
    return findPlayer().then(() => "");
  });
  // Enter in a field would otherwise submit the form with its first button, which kicks.
  getElement("player-actions").addEventListener("keydown", (event) => {
    if (event.key === "Enter" && event.target instanceof HTMLInputElement) event.preventDefault();
  });
  bindForm("player-actions", async (action) => {
    const result = await (action === "undo" ? undoEdits(player) : changeBan(player, action));
    if ((action === "kick" || action === "ban") && result !== CANCELLED)
      await waitUntilOffline().catch(() => undefined);
    await findPlayer().catch(() => undefined);
    return result;
  });
}

/** One request runs at a time, so that an action applies to the player who is shown. */
function bindForm(id: string, runAction: (action: string) => Promise<string>): void {
  const controls = getTypedElement("player-controls", HTMLFieldSetElement);
  getTypedElement(id, HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    controls.disabled = true;
    setText("player-result", "In progress…");
    void runAction(event.submitter?.id ?? "")
      .catch(describeError)
      .then((result) => {
        setText("player-result", result);
        controls.disabled = false;
      });
  });
}

async function changeBan(player: string, action: string): Promise<string> {
  const query = {
    player,
    reason: getInput("ban-reason").value,
    minutes: Number(getInput("ban-minutes").value),
    machines: Number(getInput("ban-machines").checked),
  };
  const terms = `${query.minutes ? ` for ${query.minutes} minutes` : " permanently"}${query.machines ? ", and suspend their machines" : ""}`;
  if (!confirm(`${getElement(action).textContent} player ${player}${action === "ban" ? terms : ""}?`)) return CANCELLED;
  await fetchJson(action, query, "POST");
  return `The ${action} is saved.`;
}

/** The server answers a confirmation with a new preview if the undo would take or leave other items by now. */
async function undoEdits(player: string): Promise<string> {
  let result: UndoPreview | UndoReport = await fetchJson<UndoPreview>("undo", {
    player,
    minutes: getInput("undo-minutes").valueAsNumber,
  });
  let notice = "";
  while ("report" in result) {
    const { since, endPosition, debitedPlayerIds, playersDigest, report }: UndoPreview = result;
    const range = `from ${new Date(since).toLocaleString()} until ${notice ? "the first" : "this"} preview`;
    const debits = debitedPlayerIds.length > 0 ? `\nIt takes items from players ${debitedPlayerIds.join(", ")}.` : "";
    if (
      !confirm(`${notice}Undo all that player ${player} did ${range}?${debits}\n\nPreview: ${describeReport(report)}`)
    )
      return [CANCELLED, ...describePauses(report)].join("\n");
    result = await fetchJson<UndoPreview | UndoReport>("undo", { player, since, endPosition, playersDigest }, "POST");
    notice = "Items have moved since the preview. ";
  }
  return `Reverted ${describeReport(result)}`;
}
