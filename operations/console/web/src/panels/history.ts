import { CHUNK_SIDE } from "@wildhearth/client";
import { describeError, fetchJson, type Point } from "../api";
import { createElement, getElement, setText } from "../dom";
import { AIR, getMaterialName } from "../materials";
import { selectPlayer } from "./player";

interface Entry {
  timeMillis: number;
  authorId: string;
  isMachine: boolean;
  isUndo: boolean;
  blockCount: number;
  blockTypes: number[];
  slotCount: number;
}

let requestCount = 0;

/** Lists the newest edits of the chunk that contains `column`. */
export async function showHistory(column: Point): Promise<void> {
  const [x, z] = [Math.floor(column.x / CHUNK_SIDE), Math.floor(column.z / CHUNK_SIDE)];
  const requestNumber = ++requestCount;
  const render = (status: string, entries: Entry[] = []) => {
    if (requestNumber !== requestCount) return;
    setText("history-status", `Chunk ${x}, ${z}: ${status}`);
    getElement("history").replaceChildren(...entries.map(createRow));
    getElement("history-status").scrollIntoView({ block: "nearest" });
  };
  render("searching…");
  await fetchJson<Entry[]>("history", { x, z }).then(
    (entries) =>
      render(`the newest ${entries.length} retained edits, as of ${new Date().toLocaleTimeString()}`, entries),
    (error: unknown) => render(describeError(error)),
  );
}

function createRow(entry: Entry): HTMLElement {
  const types = entry.blockTypes.map((type) => (type === AIR ? "Air" : getMaterialName(type))).join(", ");
  const changes = [
    entry.blockCount > 0 && `${entry.blockCount} × ${types}`,
    entry.slotCount > 0 && `${entry.slotCount} × slot`,
  ]
    .filter(Boolean)
    .join(", ");
  const source = entry.isUndo ? " by an undo" : entry.isMachine ? " by a machine" : "";
  const author = createElement("button", "trailing", entry.authorId);
  author.hidden = entry.authorId === "0";
  author.addEventListener("click", () => selectPlayer(entry.authorId));
  return createElement(
    "li",
    "row",
    `${new Date(entry.timeMillis).toLocaleString()}: ${changes || "data"}${source}`,
    author,
  );
}
