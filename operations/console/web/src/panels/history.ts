import { CHUNK_SIDE } from "@wildhearth/client";
import { describeError, fetchJson, type Point } from "../api";
import { createElement, getElement, setText } from "../dom";
import { AIR, getMaterialName } from "../materials";
import { selectPlayer } from "./player";

interface Entry {
  version: string;
  timeMillis: number;
  authorId: string;
  isMachine: boolean;
  isUndo: boolean;
  isImport: boolean;
  blockCount: number;
  blockTypes: number[];
  items: { type: number; count: number }[];
}

interface Page {
  entries: Entry[];
  hasOlderEntries: boolean;
}

let requestCount = 0;

/** Lists the newest edits of the chunk that contains `column`. A continuation adds those before `shownEntries`. */
export async function showHistory(column: Point, shownEntries: Entry[] = []): Promise<void> {
  const [x, z] = [Math.floor(column.x / CHUNK_SIDE), Math.floor(column.z / CHUNK_SIDE)];
  const requestNumber = ++requestCount;
  const render = (status: string, entries: Entry[], hasOlderEntries: boolean) => {
    if (requestNumber !== requestCount) return;
    setText("history-status", `Chunk ${x}, ${z}: ${status}`);
    getElement("history").replaceChildren(...entries.map(createRow));
    getElement("older-history").hidden = !hasOlderEntries;
    getElement("older-history").onclick = () => void showHistory(column, entries);
    if (shownEntries.length === 0) getElement("history-status").scrollIntoView({ block: "nearest" });
  };
  render("searching…", shownEntries, false);
  await fetchJson<Page>("history", { x, z, endVersion: shownEntries.at(-1)?.version ?? 0 }).then(
    (page) => {
      const entries = [...shownEntries, ...page.entries];
      render(
        `the newest ${entries.length} retained edits, as of ${new Date().toLocaleTimeString()}`,
        entries,
        page.hasOlderEntries,
      );
    },
    (error: unknown) => render(describeError(error), shownEntries, shownEntries.length > 0),
  );
}

function createRow(entry: Entry): HTMLElement {
  const types = entry.blockTypes.map((type) => (type === AIR ? "Air" : getMaterialName(type))).join(", ");
  const changes = [
    entry.isImport && "imported blocks",
    entry.blockCount > 0 && `${entry.blockCount} × ${types}`,
    ...entry.items.map(({ type, count }) => `${Math.abs(count)} ${getMaterialName(type)} ${count > 0 ? "in" : "out"}`),
  ]
    .filter(Boolean)
    .join(", ");
  const source = entry.isUndo ? " by an undo" : entry.isMachine && !entry.isImport ? " by a machine" : "";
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
