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
  release: string;
}

export interface Health {
  nodes: NodeSummary[];
  savingFailures: string[];
  warnings: string[];
  overload: string;
  clusterVersion: number;
}

export interface MetricPoint {
  timeMillis: number;
  savedEditsPerSecond: number;
  p50Millis: number | null;
  p99Millis: number | null;
  staleWriteCount: number;
}

export interface Metrics {
  timeMillis: number;
  stages: { name: string; p50Millis: number | null; p99Millis: number | null }[];
  slowNodes: string[];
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
  unansweredGatewayCount: number;
  players: (Point & { id: string })[];
}

export interface Entity {
  id: string;
  type: number;
  ownerId: string;
  hasContainer: boolean;
  motion: { startX: number; startY: number; startZ: number; startTick: number; segments: number[] };
}

export interface Entities {
  worldMillis: number;
  entities: Entity[];
  departedIds: string[];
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

type Query = Record<string, number | string>;

const POLL_INTERVAL_MILLIS = 1000;
const STALE_AFTER_MILLIS = 3000;
const UNREACHABLE_MESSAGE =
  "the console is not running at this address. After a restart, open the new address that `wildhearth console --dir DIR` prints.";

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
    .map(([name, value]) => `${name}=${encodeURIComponent(value)}`)
    .join("&");
  const response = await fetch(`/api/${path}?${queryText}`, {
    method,
    headers: { Authorization: `Bearer ${getAccessKey()}` },
  }).catch((cause: unknown) => {
    throw new Error(UNREACHABLE_MESSAGE, { cause });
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

/** Repeats `task` while the page is visible. `onResult` receives "" on success, or why the data is stale. */
export async function pollWhileVisible(
  task: () => Promise<void>,
  onResult: (error: string) => void,
  intervalMillis = POLL_INTERVAL_MILLIS,
): Promise<never> {
  for (;;) {
    const interval = sleep(intervalMillis);
    const staleTimer = setTimeout(() => onResult("the request has had no answer for 3 s"), STALE_AFTER_MILLIS);
    onResult(document.hidden ? "updates pause while the page is hidden" : await task().then(() => "", describeError));
    clearTimeout(staleTimer);
    await interval;
  }
}
