export function getElement(id: string): HTMLElement {
  return getTypedElement(id, HTMLElement);
}

export function getTypedElement<T extends HTMLElement>(id: string, type: new () => T): T {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`element is missing: id=${id} type=${type.name}`);
  return element;
}

/** A string child becomes a text node, never markup. */
export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  className: string,
  ...children: (Node | string)[]
): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function createSwatch(color: string): HTMLElement {
  const swatch = createElement("i", "swatch");
  swatch.style.backgroundColor = color;
  return swatch;
}

export function setText(id: string, text: string): void {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

export function formatCount(count: number): string {
  return Math.round(count).toLocaleString("en-US");
}

export function getContext(canvas: HTMLCanvasElement): CanvasRenderingContext2D {
  const context = canvas.getContext("2d");
  if (!context) throw new Error("the browser has no 2D canvas");
  return context;
}

/** Clears `canvas`, matches its resolution to the display, and returns a context whose unit is the CSS pixel. */
export function resetCanvas(canvas: HTMLCanvasElement): CanvasRenderingContext2D {
  canvas.width = Math.round(canvas.clientWidth * devicePixelRatio);
  canvas.height = Math.round(canvas.clientHeight * devicePixelRatio);
  const context = getContext(canvas);
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = `500 11px ${getComputedStyle(canvas).fontFamily}`;
  return context;
}
