import type { ClientFrame, Welcome } from "./generated/wildhearth/player_pb.js";

/** Covers the frame that overdraws each half of the request burst, and pings. */
const MARGIN_REQUESTS = 128;
const JITTER_SECONDS = 0.1;

class TokenBucket {
  private refillMillis = Date.now();

  constructor(
    private readonly perSecond: number,
    private readonly capacity: number,
    public balance = capacity,
  ) {}

  refillBalance(): number {
    const elapsedSeconds = Math.max(0, Date.now() - this.refillMillis) / 1000;
    this.refillMillis = Date.now();
    return (this.balance = Math.min(this.capacity, this.balance + elapsedSeconds * this.perSecond));
  }
}

/**
 * Keeps one connection within the gateway's limits. Half of the request burst paces the sending. The other half bounds
 * the requests that no pong has confirmed, because a stalled network delivers those all at once.
 */
export class RequestPacer {
  private readonly requests?: TokenBucket;
  private readonly edits?: TokenBucket;
  private readonly maxUnconfirmedCount: number = Infinity;
  private unconfirmedCount = 0;
  /** The requests up to the outstanding ping. A pong does not say which ping it answers, so there is at most one. */
  private pingedCount?: number;

  constructor({ requestLimit, editLimit }: Partial<Welcome> = {}) {
    if (requestLimit) {
      this.maxUnconfirmedCount = Math.max(1, requestLimit.available / 2 - MARGIN_REQUESTS);
      this.requests = new TokenBucket(requestLimit.perSecond, this.maxUnconfirmedCount);
    }
    if (editLimit) {
      const margin = JITTER_SECONDS * editLimit.perSecond;
      this.edits = new TokenBucket(
        editLimit.perSecond,
        Math.max(1, editLimit.burst - margin),
        editLimit.available - margin,
      );
    }
  }

  canPing(): boolean {
    return this.pingedCount === undefined;
  }

  needsPing(): boolean {
    return this.canPing() && this.unconfirmedCount >= this.maxUnconfirmedCount / 2;
  }

  canSend(): boolean {
    return this.unconfirmedCount < this.maxUnconfirmedCount && (this.requests?.refillBalance() ?? 1) > 0;
  }

  canSendEdit(): boolean {
    return this.canSend() && (this.edits?.refillBalance() ?? 1) >= 1;
  }

  recordFrame(frame: ClientFrame, sizeBytes: number): void {
    // The gateway counts one request per KiB and per 128 fields, and a field has at least two bytes.
    const requestCount = 1 + (sizeBytes >> 10) + (sizeBytes >> 8) + frame.openContainers.length;
    this.unconfirmedCount += requestCount;
    if (this.requests) this.requests.balance -= requestCount;
    if (this.edits) this.edits.balance -= frame.edits.length;
    if (frame.ping) this.pingedCount = this.unconfirmedCount;
  }

  recordPong(): void {
    this.unconfirmedCount -= this.pingedCount ?? 0;
    this.pingedCount = undefined;
  }
}
