// The responses of ClusterBackend. Their Java records document the fields.

export interface WorldSummary {
  name: string;
  sideChunks: number;
}

export interface NodeSummary {
  id: string;
  role: string;
  zone: string;
  state: string;
  leader: boolean;
  problems: string[];
}

export interface Health {
  nodes: NodeSummary[];
  savingFailures: string[];
  warnings: string[];
}

export interface MetricPoint {
  timeMillis: number;
  savedEditsPerSecond: number;
  p50Millis: number | null;
  p99Millis: number | null;
  staleWriteCount: number;
}

export interface Metrics {
  staleWriteCount: number;
  leaseCount: number;
  points: MetricPoint[];
}

export interface Point {
  x: number;
  z: number;
}

export interface Players {
  onlineCount: number;
  players: (Point & { id: string })[];
}

export interface Leases {
  chunks: (Point & { worker: string; token: string; waiterCount: number })[];
  areas: (Point & { worker: string })[];
  edits: (Point & { countPerSecond: number })[];
  revocations: (Point & { countPerSecond: number })[];
}

export interface Census {
  timeMillis: number;
  position: string;
  totalsByType: Record<string, number>;
  uniqueItemCount: number;
  duplicateCount: number;
}

type Query = Record<string, number>;

const POLL_INTERVAL_MILLIS = 1000;

/** Moves the access key from the address bar, where a shared screen would show it, to this tab's storage. */
function getAccessKey(): string {
  if (location.hash) {
    sessionStorage.setItem("accessKey", encodeURIComponent(location.hash.slice(1)));
    history.replaceState(null, "", "/");
  }
  return sessionStorage.getItem("accessKey") ?? "";
}

export function getRelayUrl(attemptIndex: number): string {
  return `ws://${location.host}/play?attempt=${attemptIndex}&key=${getAccessKey()}`;
}

export async function fetchResponse(path: string, query: Query, method = "GET"): Promise<Response> {
  const queryText = Object.entries(query)
    .map(([name, value]) => `${name}=${value}`)
    .join("&");
  const response = await fetch(`/api/${path}?${queryText}`, {
    method,
    headers: { Authorization: `Bearer ${getAccessKey()}` },
  });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

export async function fetchJson<T>(path: string, query: Query = {}, method = "GET"): Promise<T> {
  return (await (await fetchResponse(path, query, method)).json()) as T;
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

export function sleep(durationMillis: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMillis));
}

/** Runs `task` once a second while the page is visible. `onResult` receives its error message, or "" on success. */
export async function pollWhileVisible(task: () => Promise<void>, onResult: (error: string) => void): Promise<never> {
  for (;;) {
    const interval = sleep(POLL_INTERVAL_MILLIS);
    if (!document.hidden) onResult(await task().then(() => "", describeError));
    await interval;
  }
}
