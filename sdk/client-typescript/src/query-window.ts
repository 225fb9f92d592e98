import { QueryReply_Status, type QueryReply } from "./generated/wildhearth/player_pb.js";
import type { Waypoint } from "./player-path.js";

export interface QueryResult {
  /** After "unavailable", the query may be sent again. */
  status: "answered" | "rejected" | "unavailable";
  reason: string;
  payload: Uint8Array;
}

interface Query {
  requestId: bigint;
  queryId: number;
  payload: Uint8Array;
}

const MAX_OUTSTANDING_QUERIES = 4;
const MAX_PENDING_QUERIES = 1024;
const MAX_PAYLOAD_BYTES = 8192;

/** The unanswered queries. A query changes nothing, so a new connection sends it again. */
export class QueryWindow {
  private readonly pending: {
    query: Query;
    origin: Waypoint | undefined;
    isSent: boolean;
    resolve: (result: QueryResult) => void;
  }[] = [];
  private lastRequestId = 0n;

  addQuery(queryId: number, payload: Uint8Array, origin?: Waypoint): Promise<QueryResult> {
    const isValid = queryId === queryId >>> 0 && payload.length <= MAX_PAYLOAD_BYTES;
    if (!isValid || this.pending.length >= MAX_PENDING_QUERIES) {
      const reason = `limit exceeded: queryId=${queryId} payloadBytes=${payload.length} pendingQueries=${this.pending.length}`;
      return Promise.resolve({ status: isValid ? "unavailable" : "rejected", reason, payload: new Uint8Array() });
    }
    return new Promise((resolve) =>
      this.pending.push({
        query: { requestId: ++this.lastRequestId, queryId, payload: new Uint8Array(payload) },
        origin,
        isSent: false,
        resolve,
      }),
    );
  }

  startConnection(): void {
    for (const entry of this.pending) entry.isSent = false;
  }

  /** `isReached` returns whether the gateway has the player at a query's `origin`, or at a later waypoint. */
  takeSendableQueries(isReached: (origin: Waypoint) => boolean): Query[] {
    const entries = this.pending
      .slice(0, MAX_OUTSTANDING_QUERIES)
      .filter(({ isSent, origin }) => !isSent && (!origin || isReached(origin)));
    for (const entry of entries) entry.isSent = true;
    return entries.map((entry) => entry.query);
  }

  applyReply({ requestId, status, reason, payload }: QueryReply): void {
    const index = this.pending.findIndex((entry) => entry.query.requestId === requestId);
    const failure = status === QueryReply_Status.REJECTED ? "rejected" : "unavailable";
    if (index >= 0)
      this.pending
        .splice(index, 1)[0]
        ?.resolve({ status: status === QueryReply_Status.ANSWERED ? "answered" : failure, reason, payload });
  }

  abandonQueries(reason: string): void {
    for (const { resolve } of this.pending.splice(0))
      resolve({ status: "unavailable", reason, payload: new Uint8Array() });
  }
}
