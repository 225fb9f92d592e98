export const AIR = 0;
export const WATER = 10_001;
const STONE = 1;
const GOLD_ORE = 14;
const PLANKS = 17;
const BRICKS = 18;
const CHEST = 10_002;
const SHARED_CHEST = 10_003;
const REINFORCED_CHEST = 10_006;

export const STARTER_ITEMS = [
  { type: BRICKS, count: 64 },
  { type: PLANKS, count: 64 },
  { type: STONE, count: 64 },
  { type: GOLD_ORE, count: 16 },
  { type: CHEST, count: 4 },
  { type: SHARED_CHEST, count: 4 },
];

const MATERIALS: Partial<Record<number, [name: string, rgb: number]>> = {
  [STONE]: ["Stone", 0x8b9096],
  2: ["Dirt", 0x8a6a47],
  3: ["Grass", 0x6f9e58],
  4: ["Sand", 0xd9ca98],
  5: ["Gravel", 0x9a938b],
  6: ["Granite", 0xa97f70],
  7: ["Slate", 0x555d6b],
  8: ["Log", 0x6e4f30],
  9: ["Leaves", 0x3a7045],
  10: ["Snow", 0xdfe7ea],
  11: ["Coal ore", 0x3b3d42],
  12: ["Copper ore", 0xc07a4e],
  13: ["Iron ore", 0xc4a793],
  [GOLD_ORE]: ["Gold ore", 0xf0c74a],
  15: ["Diamond ore", 0x7fe0df],
  16: ["Rubble", 0x736b63],
  [PLANKS]: ["Planks", 0xc9a066],
  [BRICKS]: ["Bricks", 0xb5513f],
  10_000: ["Bedrock", 0x2b2b30],
  [WATER]: ["Water", 0x4290b8],
  [CHEST]: ["Chest", 0xe08a2b],
  [SHARED_CHEST]: ["Shared chest", 0xf0ac55],
  10_004: ["Explosive", 0xe8413a],
  10_005: ["Conveyor", 0x7c86b8],
  [REINFORCED_CHEST]: ["Reinforced chest", 0xb8792f],
  10_007: ["Machine", 0x6c74a0],
  20_000: ["Iron ingot", 0xd5d9de],
  20_001: ["Amulet", 0xb57bea],
};

let gameNamesByType: Partial<Record<number, string>> = {};

/** Replaces the names that the game's plug-ins define, and returns whether any has changed. */
export function replaceGameNames(namesByType: Record<number, string>): boolean {
  const hasChanged = JSON.stringify(namesByType) !== JSON.stringify(gameNamesByType);
  gameNamesByType = namesByType;
  return hasChanged;
}

export function isContainer(type: number): boolean {
  return type === CHEST || type === SHARED_CHEST || type === REINFORCED_CHEST;
}

export function getMaterialName(type: number): string {
  const gameName = gameNamesByType[type]?.replaceAll("_", " ").replace(/^./, (letter) => letter.toUpperCase());
  return gameName ?? MATERIALS[type]?.[0] ?? `Type ${type}`;
}

/** Returns 0xRRGGBB. A type that is not built in gets a muted color from a hash of its number. */
export function getMaterialRgb(type: number): number {
  return MATERIALS[type]?.[1] ?? 0x907860 + ((Math.imul(type, 0x9e3779b1) >>> 8) & 0x3f3f3f);
}

export function getMaterialColor(type: number): string {
  return `#${getMaterialRgb(type).toString(16).padStart(6, "0")}`;
}
