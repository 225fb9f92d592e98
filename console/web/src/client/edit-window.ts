import { Outcome, type EditReply } from "../../generated/wildhearth/player_pb";

export interface Action {
  actionId: number;
  payload: Uint8Array;
}

export interface EditResult {
  /** "unknown" means that the client closed first, so the edit may or may not have been applied. */
  status: "saved" | "rejected" | "expired" | "unknown";
  reason: string;
}

interface PendingEdit {
  action: Action;
  /** Assigned at the first transmission, and constant afterwards. */
  sequenceNumber?: bigint;
  isSent: boolean;
  resolve: (result: EditResult) => void;
}

const MAX_PENDING_EDITS = 1024;
const MAX_PAYLOAD_BYTES = 8192;
const FINAL_STATUSES = new Map<Outcome, EditResult["status"]>([
  [Outcome.SAVED, "saved"],
  [Outcome.REJECTED, "rejected"],
  [Outcome.EXPIRED, "expired"],
]);

/** The edits that have no final outcome, in submission order. */
export class EditWindow {
  private pendingEdits: PendingEdit[] = [];
  private lastSequenceNumber = 0n;
  private maxOutstandingEdits = 0n;

  addEdit(action: Action): Promise<EditResult> {
    if (this.pendingEdits.length >= MAX_PENDING_EDITS || action.payload.length > MAX_PAYLOAD_BYTES) {
      const reason = `limit exceeded: pendingEdits=${this.pendingEdits.length} payloadBytes=${action.payload.length}`;
      return Promise.resolve({ status: "rejected", reason });
    }
    return new Promise((resolve) => this.pendingEdits.push({ action, isSent: false, resolve }));
  }

  startConnection(lastAnsweredNumber: bigint, maxOutstandingEdits: number): void {
    if (lastAnsweredNumber > this.lastSequenceNumber) this.lastSequenceNumber = lastAnsweredNumber;
    this.maxOutstandingEdits = BigInt(maxOutstandingEdits);
    this.markAllUnsent();
  }

  markAllUnsent(): void {
    for (const edit of this.pendingEdits) edit.isSent = false;
  }

  /** Returns the unsent edits that fit in the window, and marks them as sent. */
  takeSendableEdits(): (Action & { sequenceNumber: bigint })[] {
    const windowEnd = (this.pendingEdits[0]?.sequenceNumber ?? this.lastSequenceNumber + 1n) + this.maxOutstandingEdits;
    const edits = [];
    for (const edit of this.pendingEdits.filter((edit) => !edit.isSent)) {
      if ((edit.sequenceNumber ?? this.lastSequenceNumber + 1n) >= windowEnd) break;
      edit.sequenceNumber ??= ++this.lastSequenceNumber;
      edit.isSent = true;
      edits.push({ ...edit.action, sequenceNumber: edit.sequenceNumber });
    }
    return edits;
  }

  /** Ignores a reply that is a duplicate or is not final. */
  applyReply(reply: EditReply): void {
    const status = FINAL_STATUSES.get(reply.outcome);
    const index = this.pendingEdits.findIndex((edit) => edit.sequenceNumber === reply.sequenceNumber);
    if (status && index >= 0) this.pendingEdits.splice(index, 1)[0]?.resolve({ status, reason: reply.reason });
  }

  abandonEdits(reason: string): void {
    for (const edit of this.pendingEdits.splice(0)) {
      edit.resolve({ status: edit.sequenceNumber === undefined ? "rejected" : "unknown", reason });
    }
  }
}
