/** Rising positions must not keep a client moving, so it only tries the former gateway and comes back. */
const MAX_RETURN_COUNT = 2;

/** Remembers a waiting client's position, which its gateway keeps for 10 minutes, while attempts go to other gateways. */
export class QueuePositionTracker<Gateway> {
  private lastReport?: { gateway: Gateway; position: number };
  /** The consecutive reports after which the client has changed gateways. */
  private returnCount = 0;
  /** Whether the current attempt has left the position in `lastReport` for a better one. */
  private isReturning = false;

  /** Records a report, and returns the other gateway that the client should try for a better position, if any. */
  recordPosition(gateway: Gateway, position: number): Gateway | undefined {
    const previous = this.lastReport;
    this.lastReport = { gateway, position };
    const isWorse = previous !== undefined && previous.gateway !== gateway && previous.position < position;
    this.isReturning = isWorse && this.returnCount < MAX_RETURN_COUNT;
    this.returnCount = this.isReturning ? this.returnCount + 1 : 0;
    return this.isReturning ? previous?.gateway : undefined;
  }

  /** Returns the gateway that the failed attempt had left, if it was such a return. */
  recordFailure(): Gateway | undefined {
    const wasReturning = this.isReturning;
    this.isReturning = false;
    return wasReturning ? this.lastReport?.gateway : undefined;
  }
}
