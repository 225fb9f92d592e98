import { describeError, fetchJson, type Census } from "../api";
import { createElement, createSwatch, formatCount, getElement, getTypedElement, setText } from "../dom";
import { getMaterialColor, getMaterialName } from "../materials";

let lastCensus: Census | undefined;

/** Shows the latest census. A census reads every written resource, so it is repeated only on request. */
export function startCensusPanel(): void {
  const button = getTypedElement("take-census", HTMLButtonElement);
  const loadCensus = async (method: string) => {
    button.disabled = true;
    setText("census-details", "Counting…");
    await fetchJson<Census>("census", {}, method).then(renderCensus, (error: unknown) => {
      setText("census-details", `The census failed: ${describeError(error)}`);
      markCensusStale(true);
    });
    button.disabled = false;
  };
  button.addEventListener("click", () => void loadCensus("POST"));
  void loadCensus("GET");
}

function markCensusStale(isStale: boolean): void {
  for (const id of ["census-total", "census-duplicates", "census"]) getElement(id).classList.toggle("stale", isStale);
}

function renderCensus(census: Census): void {
  lastCensus = census;
  markCensusStale(false);
  setText(
    "census-total",
    `${formatCount(Object.values(census.totalsByType).reduce((sum, count) => sum + count, 0))} items`,
  );
  setText("census-duplicates", `${formatCount(census.duplicateCount)} duplicated ids`);
  getElement("census-duplicates").title = `Among ${formatCount(census.uniqueItemCount)} unique items`;
  getElement("census-duplicates").dataset.state = census.duplicateCount === 0 ? "serving" : "down";
  setText("census-details", `Log position ${census.position} at ${new Date(census.timeMillis).toLocaleString()}`);
  renderCensusTypes();
}

export function renderCensusTypes(): void {
  const totals = Object.entries(lastCensus?.totalsByType ?? {}).map(([type, count]) => ({ type: Number(type), count }));
  getElement("census").replaceChildren(
    ...totals.map(({ type, count }) =>
      createElement(
        "li",
        "",
        createSwatch(getMaterialColor(type)),
        `${getMaterialName(type)} `,
        createElement("b", "", formatCount(count)),
      ),
    ),
  );
}
