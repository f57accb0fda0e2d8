// The model card of the selected version. The replica sends it as a tree of [tag, attributes, children].

import { fetchCached } from "./api.js";
import { createHtml, createSvg, getElement, updateContent } from "./dom.js";
import { formatCount } from "./format.js";
import { createVersionLink } from "./navigation.js";

let shownPage = null;

function createNode(node, isInSvg) {
  if (typeof node === "string") return node;
  const [tag, attributes, children] = node;
  const isSvg = isInSvg || tag === "svg";
  return (isSvg ? createSvg : createHtml)(tag, attributes, children.map((child) => createNode(child, isSvg)));
}

/** Show the card of `selectedVersion` if that was evaluated, and otherwise that of the last evaluation. */
export async function refreshCard(latestManifest, selectedVersion, tags) {
  const evaluations = latestManifest.evaluations?.entries.toReversed() ?? [];
  const [version, source] = evaluations.find(([version]) => `${version}` === selectedVersion) ?? evaluations[0] ?? [];
  const links = evaluations.map(([version]) => createVersionLink({ version }, `v${version}`, { class: "badge accent" }));
  updateContent(getElement("card-versions"), links.length > 1 && links);
  updateContent(getElement("card-title"), version ? `Model card of version ${formatCount(version)}` : "Model card");
  const page = version
    ? await fetchCached("card", `cards/${version}`, [latestManifest.epoch, source, tags])
    : "No version has a held-out evaluation. Tag one, and run mtfed admin evaluate.";
  // An update would close the tables that the user has opened.
  if (page !== shownPage) getElement("card").replaceChildren(createNode(page, false));
  shownPage = page;
}
