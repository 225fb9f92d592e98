import { type Items, type Slots } from "@wildhearth/client";
import { createElement } from "../dom";
import { getMaterialColor, getMaterialName } from "../materials";

const COUNT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact" });

/** Shows slots as buttons. Buttons are reused, so that an update loses neither the focus nor a click in progress. */
export class SlotGrid {
  private readonly buttons: HTMLButtonElement[] = [];
  private slots: Slots = [];
  private selectedType?: number;

  constructor(
    private readonly element: HTMLElement,
    private readonly onClick: (items: Items, event: MouseEvent) => void,
  ) {}

  renderSlots(slots: Slots, selectedType?: number): void {
    if (slots === this.slots && selectedType === this.selectedType) return;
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
