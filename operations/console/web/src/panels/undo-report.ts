import { getMaterialName } from "../materials";

const CHANGE_LABELS = {
  blockCount: "blocks",
  containerCount: "containers",
  machineCount: "machines",
  dataCount: "data entries",
  entityCount: "entities",
  movedItemCount: "returned items",
  recreatedItemCount: "recreated items",
  removedItemCount: "removed items",
};

interface LocatedItems {
  location: string;
  itemType: number;
  itemCount: number;
}

export interface UndoReport {
  revertedEditCount: number;
  previouslyRevertedEditCount: number;
  skippedEditCount: number;
  newChanges: Record<string, number>;
  newRecoveries: LocatedItems[];
  purchases: LocatedItems[];
  conflicts: (LocatedItems & { kind: string })[];
  stoppedMachines: string[];
  pausedResourceCount: number;
  trimmedUntil: string | null;
}

/** Returns the whole report, with one line for each fact. */
export function describeReport(report: UndoReport): string {
  const earlierCount = report.previouslyRevertedEditCount;
  const changes = Object.entries(CHANGE_LABELS).map(([name, label]) => `${report.newChanges[name] ?? 0} ${label}`);
  return [
    `${report.revertedEditCount - earlierCount} edits, with ${report.skippedEditCount} skipped.`,
    `Changes: ${changes.join(", ")}.`,
    ...(earlierCount > 0 ? [`Not counted: ${earlierCount} edits that earlier undos reverted.`] : []),
    ...(report.trimmedUntil ? [`The audit trail is incomplete until ${report.trimmedUntil}.`] : []),
    ...report.newRecoveries.map((items) => `Taken from a later holder: ${describeItems(items)}`),
    ...report.purchases.map((items) => `Not taken from a buyer: ${describeItems(items)}`),
    ...report.conflicts.map((conflict) => `Not reverted (${conflict.kind}): ${describeItems(conflict)}`),
    ...report.stoppedMachines.map((location) => `Stopped machine: ${location}`),
    ...describePauses(report),
  ].join("\n");
}

export function describePauses({ pausedResourceCount }: UndoReport): string[] {
  return pausedResourceCount > 0
    ? ["An unfinished undo pauses machines. Run it again, or run `wildhearth undo --abort`."]
    : [];
}

function describeItems({ location, itemType, itemCount }: LocatedItems): string {
  return itemCount > 0 ? `${location}, ${getMaterialName(itemType)} × ${itemCount}` : location;
}
