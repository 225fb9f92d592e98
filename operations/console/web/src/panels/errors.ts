import { setText } from "../dom";

const errorsBySource = new Map<string, string>();

/** Shows or, if `error` is empty, clears the failure of a data source, and dims the values that depend on it. */
export function reportResult(source: string, error: string): void {
  if (error) errorsBySource.set(source, error);
  else errorsBySource.delete(source);
  for (const element of document.querySelectorAll<HTMLElement>("[data-source]"))
    element.classList.toggle(
      "stale",
      (element.dataset.source ?? "").split(" ").some((name) => errorsBySource.has(name)),
    );
  const [firstError] = errorsBySource.values();
  setText("errors", firstError ? `Cannot load ${[...errorsBySource.keys()].join(", ")}: ${firstError}` : "");
}
