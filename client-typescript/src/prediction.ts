import type { Items } from "./generated/wildhearth/player_pb.js";
import type { Position, Slots } from "./world-view.js";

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
}

/** What a player sees. Each method returns undefined for something that has not arrived. */
export interface VisibleWorld {
  getBlock(position: Position): number | undefined;
  getContainer(position: Position): Slots | undefined;
}

/** Removes as many of `items` as are present, and returns whether all were. It selects slots as the server does. */
export function removeItems(slots: Slots, items: ItemCount): boolean {
  let remainingCount = items.count;
  slots.forEach((stack, index) => {
    if (!stack || !isSameItem(stack, items)) return;
    const removedCount = Math.min(remainingCount, stack.count);
    slots[index] = removedCount === stack.count ? undefined : { ...stack, count: stack.count - removedCount };
    remainingCount -= removedCount;
  });
  return remainingCount === 0;
}

/** Adds as many of `items` as fit, first to the stacks of that item and then to empty slots. */
export function addItems(slots: Slots, items: ItemCount, stackLimit: number): void {
  let remainingCount = items.count;
  for (const usesEmptySlots of [false, true]) {
    slots.forEach((stack, index) => {
      if (remainingCount === 0 || (usesEmptySlots ? stack : !stack || !isSameItem(stack, items))) return;
      const presentCount = stack?.count ?? 0;
      const count = Math.min(presentCount + remainingCount, stackLimit);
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

function isSameItem(stack: Items, items: ItemCount): boolean {
  return stack.type === items.type && stack.uniqueId === (items.uniqueId ?? 0n);
}
