import type { Content, ItemType } from "./generated/wildhearth/player_pb.js";
import type { ItemCount } from "./prediction.js";

export const AIR = 0;
export const FIRST_SPECIAL_TYPE = 10_000;
const WATER = 10_001;
const LAST_BUILDABLE_TYPE = 10_005;

interface BlockProperties {
  isBuildable: boolean;
  isReplaceable: boolean;
  drops: ItemCount[];
}

/** A type that `content` does not list behaves as its number implies. */
export function getBlockProperties(content: Content | undefined, type: number): BlockProperties {
  return (
    findItemType(content, type)?.block ?? {
      isBuildable: (type > AIR && type < FIRST_SPECIAL_TYPE) || (type > WATER && type <= LAST_BUILDABLE_TYPE),
      isReplaceable: type === AIR || type === WATER,
      drops: [{ type, count: 1 }],
    }
  );
}

export function getStackLimit(content: Content | undefined, type: number, containerStackLimit: number): number {
  const stackLimit = findItemType(content, type)?.stackLimit ?? 0;
  return stackLimit > 0 ? Math.min(stackLimit, containerStackLimit) : containerStackLimit;
}

function findItemType(content: Content | undefined, type: number): ItemType | undefined {
  return content?.itemTypes.find((item) => item.type === type);
}
