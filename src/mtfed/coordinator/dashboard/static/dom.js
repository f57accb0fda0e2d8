// Element builders. A string always becomes a text node or an attribute value, never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const renderedInputs = new Map();

function fillElement(element, { style = {}, listeners = {}, ...attributes }, children) {
  for (const [name, listener] of Object.entries(listeners)) element.addEventListener(name, listener);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  Object.assign(element.style, style); // The content security policy forbids the attribute.
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export function createHtml(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

export function getElement(id) {
  return document.getElementById(id);
}

export function createText(className, ...children) {
  return createHtml("span", { class: className }, ...children);
}

export function createRow(...children) {
  return createHtml("div", { class: "row" }, ...children);
}

export function createBadge(text, tone) {
  return createText(`badge ${tone}`, text);
}

/** A bar of `count` out of `total`, with a mark at `quorum`. */
export function createQuorumMeter(count, total, quorum) {
  const formatShare = (value) => `${Math.min(100, (100 * value) / Math.max(1, total))}%`;
  return createHtml(
    "div",
    { class: `meter ${count >= quorum ? "good" : "accent"}`, title: `${count} of ${total}; quorum ${quorum}` },
    createHtml("div", { class: "fill", style: { width: formatShare(count) } }),
    createHtml("div", { class: "mark", style: { left: formatShare(quorum) } }),
  );
}

/** Replace the children of `container`. The focus moves to the new element with the same `data-key`. */
export function replaceContent(container, ...children) {
  const focusedKey = container.contains(document.activeElement) && document.activeElement.dataset.key;
  container.replaceChildren(...createHtml("div", {}, children).childNodes);
  if (!focusedKey) return;
  const candidates = [...container.querySelectorAll("[data-key]")];
  candidates.find((element) => element.dataset.key === focusedKey)?.focus({ preventScroll: true });
}

/** Redraw only when `inputs` differ from the last call's, so that text selections survive. */
export function renderIfChanged(name, inputs, render) {
  const key = JSON.stringify(inputs);
  if (renderedInputs.get(name) !== key) render();
  renderedInputs.set(name, key);
}

/** Read a key that a user chose, so that a task named "constructor" finds nothing inherited. */
export function getOwn(object, key) {
  return object && Object.hasOwn(object, key) ? object[key] : undefined;
}
