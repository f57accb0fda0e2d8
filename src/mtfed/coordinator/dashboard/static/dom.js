// Element builders. A string always becomes a text node or an attribute value, never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function fillElement(element, { style = {}, onclick = null, ...attributes }, children) {
  element.onclick = onclick;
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

/** The badge of a head's state, which may be one that this page has no tone for. */
export function createHeadBadge(state) {
  return createBadge(state, { fresh: "good", converged: "good", stale: "warning", no_evidence: "warning" }[state] ?? "neutral");
}

/** Make `node` equal to `model` and return it, or else return `model`, which then replaces it. */
function updateNode(node, model) {
  if (node?.nodeName !== model.nodeName) return model;
  if (node.nodeName === "FIGURE") return node.isEqualNode(model) ? node : model; // Its listeners refer to its elements.
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== model.data) node.data = model.data;
    return node;
  }
  for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of model.attributes) {
    if (name === "style") node.style.cssText = value;
    else if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  node.onclick = model.onclick;
  updateChildren(node, [...model.childNodes]);
  return node;
}

/** A child matches the model with the same `data-key`. Those without one match by tag, in order. */
function updateChildren(parent, models) {
  const getKey = (node) => node.dataset?.key ?? node.nodeName;
  const children = Map.groupBy(parent.childNodes, getKey);
  const nodes = new Set(models.map((model) => updateNode(children.get(getKey(model))?.shift(), model)));
  for (const child of [...parent.childNodes]) if (!nodes.has(child)) child.remove();
  let next = parent.firstChild;
  for (const node of nodes) {
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  }
}

/** Show `children` in `container`. Unchanged nodes stay, and with them the text selection and the focus. */
export function updateContent(container, ...children) {
  const focusedKey = container.contains(document.activeElement) && document.activeElement.dataset.key;
  updateChildren(container, [...createHtml("div", {}, children).childNodes]);
  if (!focusedKey || container.contains(document.activeElement)) return;
  container.querySelector(`[data-key="${CSS.escape(focusedKey)}"]`)?.focus({ preventScroll: true });
}

/** Read a key that a user chose, so that a task named "constructor" finds nothing inherited. */
export function getOwn(object, key) {
  return object && Object.hasOwn(object, key) ? object[key] : undefined;
}
