import { create, fromBinary, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import {
  EditSchema,
  Outcome,
  type EditCredit,
  type EditReply,
  type ExpectedBlockSchema,
} from "./generated/wildhearth/player_pb.js";
import type { Waypoint } from "./player-path.js";
import type { Position } from "./world-view.js";

export type ExpectedBlock = MessageInitShape<typeof ExpectedBlockSchema>;

export interface Action {
  actionId: number;
  payload: Uint8Array;
  /** A position in the edit's main chunk, if that is far from the player. */
  anchor?: Position;
  /** The edit is rejected unless the world has these. */
  expectedBlocks?: ExpectedBlock[];
}

export interface EditResult {
  /** "unknown" means that the client closed first, so the edit may or may not have been applied. */
  status: "saved" | "rejected" | "expired" | "notSent" | "unknown";
  reason: string;
  /** Absent if the edit was never sent. That of an `offerTrade` is the offer's id. */
  sequenceNumber?: bigint;
  /** Set by the action's rule. */
  payload?: Uint8Array;
}

interface PendingEdit {
  action: Action;
  /** Where the edit was made. It can be undefined until the first login. */
  origin?: Waypoint;
  /** Assigned at the first transmission, and constant afterwards. */
  sequenceNumber?: bigint;
  /** The server's time after which the edit must not run. It is constant once the edit was sent. */
  deadlineUnixMillis?: bigint;
  submitMillis: number;
  /** The fields of `Edit` for the feature `CREDITS`. They are constant once the edit was sent. */
  creditFields?: { backlogMillis: number; backlogCount: number; roundTripMillis: number };
  lastSendMillis?: number;
  isSent: boolean;
  onNumbered?: (sequenceNumber: bigint) => void;
  resolve: (result: EditResult) => void;
}

const MAX_PENDING_EDITS = 1024;
const MAX_DURATION_MILLIS = 2 ** 31 - 1;
/** Below the round trips of an overloaded gateway or client, which can be silent for seconds. */
const MAX_PROMPT_ROUND_TRIP_MILLIS = 300;
const MAX_PAYLOAD_BYTES = 8192;
const MAX_EXPECTED_BLOCKS = 32;
const MAX_EXPECTED_STACKS = 64;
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
  /** The highest sequence number that the gateway's credit allows, or 0 without a limit. */
  private creditSequenceNumber = 0n;
  /** Up to this sequence number, the gateway has each edit's outcome or position, so a resend needs no move. */
  private lastPositionedNumber = 0n;
  /** The deadline of an edit that is submitted now. */
  private deadlineUnixMillis?: bigint;
  /** That of the last answered edit on this connection, or 0. */
  private roundTripMillis = 0;
  private wasLastReplyPrompt = false;

  /** Sets the deadline of later edits, and of those that waited for the login, less their wait. */
  setDeadline(deadlineUnixMillis: bigint): void {
    this.deadlineUnixMillis = deadlineUnixMillis;
    for (const edit of this.pendingEdits) {
      if (edit.sequenceNumber !== undefined || edit.deadlineUnixMillis !== undefined) continue;
      const waitMillis = BigInt(clampDuration(Date.now() - edit.submitMillis));
      edit.deadlineUnixMillis = deadlineUnixMillis > waitMillis ? deadlineUnixMillis - waitMillis : 1n;
    }
  }

  get editCount(): number {
    return this.pendingEdits.length;
  }

  /** Whether edits await their replies on a connection that answered the last one promptly. */
  get expectsPromptReply(): boolean {
    return this.wasLastReplyPrompt && (this.pendingEdits[0]?.isSent ?? false);
  }

  addEdit(action: Action, origin?: Waypoint, onNumbered?: PendingEdit["onNumbered"]): Promise<EditResult> {
    const blocks = action.expectedBlocks ?? [];
    const stackCount = blocks.reduce((count, block) => count + (block.contents?.items?.length ?? 0), 0);
    if (blocks.length > MAX_EXPECTED_BLOCKS || stackCount > MAX_EXPECTED_STACKS) {
      const reason = `limit exceeded: expectedBlocks=${blocks.length} expectedStacks=${stackCount}`;
      return Promise.resolve({ status: "notSent", reason });
    }
    if (this.pendingEdits.length >= MAX_PENDING_EDITS || action.payload.length > MAX_PAYLOAD_BYTES) {
      const reason = `limit exceeded: pendingEdits=${this.pendingEdits.length} payloadBytes=${action.payload.length}`;
      return Promise.resolve({ status: "notSent", reason });
    }
    try {
      action = copyAction(action);
    } catch (error) {
      return Promise.resolve({ status: "notSent", reason: `invalid action: cause=${String(error)}` });
    }
    const { deadlineUnixMillis } = this;
    return new Promise((resolve) =>
      this.pendingEdits.push({
        action,
        origin,
        deadlineUnixMillis,
        submitMillis: Date.now(),
        isSent: false,
        onNumbered,
        resolve,
      }),
    );
  }

  startConnection(lastAnsweredNumber: bigint, maxOutstandingEdits: number): void {
    if (lastAnsweredNumber > this.lastSequenceNumber) this.lastSequenceNumber = lastAnsweredNumber;
    this.maxOutstandingEdits = BigInt(maxOutstandingEdits);
    this.creditSequenceNumber = 0n;
    this.roundTripMillis = 0;
    this.wasLastReplyPrompt = false;
    this.lastPositionedNumber = lastAnsweredNumber;
    this.markAllUnsent();
  }

  /** Returns the fields of a hello that say where the player continues, depending on which edits have outcomes. */
  selectLoginPositions(
    teleportNumber: bigint,
    current?: Position,
  ): {
    position?: Position;
    positionSequenceNumber?: bigint;
    sentSequenceNumber?: bigint;
    nextPosition?: Position;
  } {
    const [oldest] = this.pendingEdits;
    // A move to an origin from before the last teleport would undo it.
    const edits = this.pendingEdits.filter(({ origin }) => !origin || origin.teleportNumber === teleportNumber);
    const position = edits[0] ? edits[0].origin?.position : current;
    if (oldest?.sequenceNumber === undefined) return { position };
    const next = edits.find((edit) => edit.sequenceNumber === undefined);
    return {
      position,
      positionSequenceNumber: oldest.sequenceNumber,
      sentSequenceNumber: this.lastSequenceNumber,
      nextPosition: next?.origin?.position ?? current,
    };
  }

  setMissingOrigins(login: Waypoint): void {
    for (const edit of this.pendingEdits) edit.origin ??= login;
  }

  /** Returns the position that the gateway must pass next, if an edit needs one. */
  findNextOrigin(): Waypoint | undefined {
    return this.pendingEdits.find((edit) => this.needsPosition(edit))?.origin;
  }

  mapOrigins(mapPosition: (origin: Position) => Position): void {
    for (const edit of this.pendingEdits)
      edit.origin &&= { ...edit.origin, position: mapPosition(edit.origin.position) };
  }

  markAllUnsent(): void {
    for (const edit of this.pendingEdits) edit.isSent = false;
  }

  /** Returns the next unsent edit, if it fits in the window and the gateway can judge it now, and marks it as sent. */
  takeSendableEdit(needsMove: (origin: Waypoint) => boolean): MessageInitShape<typeof EditSchema> | undefined {
    const windowEnd = (this.pendingEdits[0]?.sequenceNumber ?? this.lastSequenceNumber + 1n) + this.maxOutstandingEdits;
    const edit = this.pendingEdits.find((edit) => !edit.isSent);
    if (!edit || (edit.sequenceNumber ?? this.lastSequenceNumber + 1n) >= windowEnd) return undefined;
    if (edit.sequenceNumber === undefined && edit !== this.pendingEdits[0] && this.isCreditUsed()) return undefined;
    if (edit.origin && this.needsPosition(edit) && needsMove(edit.origin)) return undefined;
    if (edit.sequenceNumber === undefined) {
      edit.sequenceNumber = ++this.lastSequenceNumber;
      const newest = this.pendingEdits.at(-1) ?? edit;
      edit.creditFields = {
        backlogMillis: clampDuration(newest.submitMillis - edit.submitMillis),
        backlogCount: this.pendingEdits.length - 1 - this.pendingEdits.indexOf(edit),
        roundTripMillis: this.roundTripMillis,
      };
      edit.onNumbered?.(edit.sequenceNumber);
    }
    if (edit.sequenceNumber > this.lastPositionedNumber) this.lastPositionedNumber = edit.sequenceNumber;
    edit.isSent = true;
    edit.lastSendMillis = Date.now();
    return {
      ...edit.action,
      sequenceNumber: edit.sequenceNumber,
      deadlineUnixMillis: edit.deadlineUnixMillis,
      ...edit.creditFields,
      origin: edit.origin?.position,
      teleportNumber: edit.origin?.teleportNumber,
    };
  }

  /** Ignores a reply that is a duplicate or is not final. */
  applyReply(reply: EditReply): void {
    const status = FINAL_STATUSES.get(reply.outcome);
    const index = this.pendingEdits.findIndex((edit) => edit.sequenceNumber === reply.sequenceNumber);
    const { reason, sequenceNumber, payload } = reply;
    if (!status || index < 0) return;
    const [edit] = this.pendingEdits.splice(index, 1);
    if (edit?.lastSendMillis !== undefined) this.roundTripMillis = clampDuration(Date.now() - edit.lastSendMillis);
    this.wasLastReplyPrompt = this.roundTripMillis <= MAX_PROMPT_ROUND_TRIP_MILLIS;
    edit?.resolve({ status, reason, sequenceNumber, payload });
  }

  /** Adopts a credit, and gives up the edits that have waited too long, except those that it can carry. */
  applyCredit({ maxSequenceNumber, maxWaitMillis }: EditCredit): void {
    if (maxWaitMillis > 0 && maxSequenceNumber !== 0n && this.isCreditUsed()) {
      const minSubmitMillis = Date.now() - maxWaitMillis;
      const queuedEdits = this.pendingEdits.filter((edit) => edit.sequenceNumber === undefined);
      const excessCount = queuedEdits.length - Number(maxSequenceNumber - this.lastSequenceNumber);
      const refusedEdits = new Set(
        queuedEdits.filter((edit, index) => index < excessCount && edit.submitMillis < minSubmitMillis),
      );
      const reason = `the cluster is overloaded: max_wait_millis=${maxWaitMillis}`;
      for (const { resolve } of refusedEdits) resolve({ status: "expired", reason });
      this.pendingEdits = this.pendingEdits.filter((edit) => !refusedEdits.has(edit));
    }
    this.creditSequenceNumber = maxSequenceNumber;
  }

  abandonEdits(reason: string): void {
    for (const { resolve, sequenceNumber } of this.pendingEdits.splice(0)) {
      resolve({ status: sequenceNumber === undefined ? "notSent" : "unknown", reason, sequenceNumber });
    }
  }

  private isCreditUsed(): boolean {
    return this.creditSequenceNumber !== 0n && this.lastSequenceNumber >= this.creditSequenceNumber;
  }

  private needsPosition(edit: PendingEdit): boolean {
    return !!edit.origin && (edit.sequenceNumber === undefined || edit.sequenceNumber > this.lastPositionedNumber);
  }
}

/** The wall clock can step either way. */
function clampDuration(durationMillis: number): number {
  return Math.min(Math.max(0, durationMillis), MAX_DURATION_MILLIS);
}

/** Returns a copy that shares no object with `action`. Throws if a field is outside its type's range. */
function copyAction(action: Action): Action {
  const encoding = toBinary(EditSchema, create(EditSchema, action));
  const { actionId, payload, anchor, expectedBlocks } = fromBinary(EditSchema, encoding);
  return { actionId, payload, anchor, expectedBlocks };
}
