import { type Items, type Slots } from "@wildhearth/client";
import { createElement } from "../dom";
import { getMaterialColor, getMaterialName } from "../materials";

const COUNT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact" });

/** Shows slots as buttons. Buttons are reused, so that an update loses neither the focus nor a click in progress. */
export class SlotGrid {
  private readonly buttons: HTMLButtonElement[] = [];
  private readonly itemKeys: string[] = [];
  private stacks: Slots = [];
  private slots: Slots = [];
  private selectedType?: number;

  constructor(
    private readonly element: HTMLElement,
    private readonly onClick: (items: Items, event: MouseEvent) => void,
  ) {}

  renderSlots(stacks: Slots, selectedType?: number): void {
    if (stacks === this.stacks && selectedType === this.selectedType) return;
    const slots = arrangeStacks(stacks, this.itemKeys);
    this.stacks = stacks;
    this.slots = slots;
    this.selectedType = selectedType;
    for (const button of this.buttons.splice(slots.length)) button.remove();
    slots.forEach((items, index) => {
      const button = (this.buttons[index] ??= this.appendButton(index));
      button.disabled = !items;
      button.textContent = items ? COUNT_FORMAT.format(items.count) : "";
      button.title = button.ariaLabel = items ? `${getMaterialName(items.type)} × ${items.count}` : "Empty slot";
      button.ariaPressed = String(items !== undefined && items.type === selectedType);
      button.style.setProperty("--material", items ? getMaterialColor(items.type) : null);
    });
  }

  private appendButton(index: number): HTMLButtonElement {
    const button = createElement("button", "slot");
    button.addEventListener("click", (event) => {
      const items = this.slots[index];
      if (items) this.onClick(items, event);
    });
    return this.element.appendChild(button);
  }
}

/** Returns each item's total, and then the empty slots. An edit names an item and a count, and cannot select a stack. */
export function mergeStacks(slots: Slots): Slots {
  const totals = new Map<string, Items>();
  for (const items of slots.filter((items) => items !== undefined)) {
    const key = toItemKey(items);
    totals.set(key, { ...items, count: items.count + (totals.get(key)?.count ?? 0) });
  }
  return [...totals.values(), ...slots.filter((items) => !items)];
}

/**
 * Returns each item's total at a stable index, so that no other item moves under the pointer. `itemKeys` has the last
 * item of each index, and is updated. A new item takes a vacated index only if no unused one is left.
 */
export function arrangeStacks(slots: Slots, itemKeys: string[]): Slots {
  const totals = new Map(mergeStacks(slots).flatMap((items) => (items ? [[toItemKey(items), items] as const] : [])));
  itemKeys.splice(slots.length);
  for (const key of totals.keys()) {
    if (itemKeys.includes(key)) continue;
    itemKeys[itemKeys.length < slots.length ? itemKeys.length : itemKeys.findIndex((other) => !totals.has(other))] =
      key;
  }
  return slots.map((_, index) => totals.get(itemKeys[index] ?? ""));
}

function toItemKey(items: Items): string {
  return `${items.type}/${items.uniqueId}`;
}
