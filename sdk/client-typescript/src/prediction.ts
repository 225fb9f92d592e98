import type { TradeOffer } from "./generated/wildhearth/game_pb.js";
import type { Content, Items } from "./generated/wildhearth/player_pb.js";
import { copyPosition, type Position, type Slots } from "./world-view.js";

export type ItemCount = Pick<Items, "type" | "count"> & { uniqueId?: bigint };

/** Items that enter or leave `container`, or the player's inventory if that is absent. */
export interface ItemChange {
  container?: Position;
  items: ItemCount;
}

/** The changes that an edit is expected to make. Items are removed before any are added. */
export interface Prediction {
  blocks?: { position: Position; blockType: number }[];
  removals?: ItemChange[];
  additions?: ItemChange[];
  /** Of the pending edits with one key, at most one is saved, so only the first is predicted. */
  exclusionKey?: string;
}

/** What a player sees. Each method returns undefined for something that has not arrived. */
export interface VisibleWorld {
  readonly content: Content | undefined;
  readonly playerId?: bigint;
  isInsideWorld(position: Position): boolean;
  findTradeOffer(senderId: bigint): TradeOffer | undefined;
  getBlock(position: Position): number | undefined;
  getContainer(position: Position): Slots | undefined;
  /** Returns the confirmed versions of a block's chunk, if that is loaded, and of its container, if that is open. */
  getVersions?(position: Position): { chunkVersion?: bigint; containerVersion?: bigint };
}

/** Returns a copy that shares no object with `prediction`. */
export function copyPrediction({ blocks, removals, additions, exclusionKey }: Prediction): Prediction {
  const copyChange = ({ container, items: { type, count, uniqueId } }: ItemChange) => ({
    container: container && copyPosition(container),
    items: { type, count, uniqueId },
  });
  return {
    blocks: blocks?.map(({ position, blockType }) => ({ position: copyPosition(position), blockType })),
    removals: removals?.map(copyChange),
    additions: additions?.map(copyChange),
    exclusionKey,
  };
}

/** Removes as many of `items` as are present, and returns the missing count. It selects slots as the server does. */
export function removeItems(slots: Slots, items: ItemCount): number {
  let remainingCount = items.count;
  slots.forEach((stack, index) => {
    if (!stack || !isSameItem(stack, items)) return;
    const removedCount = Math.min(remainingCount, stack.count);
    slots[index] = removedCount === stack.count ? undefined : { ...stack, count: stack.count - removedCount };
    remainingCount -= removedCount;
  });
  return remainingCount;
}

/** Adds as many of `items` as fit, first to the stacks of that item and then to empty slots. */
export function addItems(slots: Slots, items: ItemCount, stackLimit: number): void {
  let remainingCount = items.count;
  for (const usesEmptySlots of [false, true]) {
    slots.forEach((stack, index) => {
      if (remainingCount === 0 || (usesEmptySlots ? stack : !stack || !isSameItem(stack, items))) return;
      const presentCount = stack?.count ?? 0;
      const count = Math.min(presentCount + remainingCount, Math.max(presentCount, stackLimit));
      slots[index] = {
        $typeName: "wildhearth.player.v1.Items",
        type: items.type,
        count,
        uniqueId: items.uniqueId ?? 0n,
      };
      remainingCount -= count - presentCount;
    });
  }
}

export function toItemKey({ type, uniqueId = 0n }: ItemCount): string {
  return `${type}/${uniqueId}`;
}

function isSameItem(stack: Items, items: ItemCount): boolean {
  return stack.type === items.type && stack.uniqueId === (items.uniqueId ?? 0n);
}
