// Keeps the keyboard and the selection where they were, while a part of a view is made anew.

/** @param {Node} root @param {Node} node @returns {number[]} */
const pathTo = (root, node) =>
  (node === root || !node.parentNode ? [] : [...pathTo(root, node.parentNode), [...node.parentNode.childNodes].findIndex((child) => child === node)]);

/** Gives what finds the node's successor: one that reads the same, or else the one in its place. @param {Node} root @param {Node} node */
function follow(root, node) {
  const path = pathTo(root, node);
  const isAlike = (/** @type {Node | undefined} */ other) => other?.nodeName === node.nodeName && other.textContent === node.textContent;
  return () => {
    const placed = root.contains(node) ? node : path.reduce((/** @type {Node | undefined} */ parent, at) => parent?.childNodes[at], root);
    if (isAlike(placed)) return placed;
    return document.createTreeWalker(root, NodeFilter.SHOW_ALL, (other) => (isAlike(other) ? NodeFilter.FILTER_ACCEPT : NodeFilter.FILTER_SKIP)).nextNode()
      ?? (node instanceof Text && placed instanceof Text ? placed : undefined);
  };
}

/** @param {HTMLElement} root @param {() => void} renew */
export function keepingPlace(root, renew) {
  const [active, selection] = [document.activeElement, getSelection()];
  const focused = active && root.contains(active) ? follow(root, active) : null;
  const ends = [selection?.anchorNode, selection?.focusNode].map((node) => (node && root.contains(node) ? follow(root, node) : null));
  const offsets = [selection?.anchorOffset ?? 0, selection?.focusOffset ?? 0];
  const unfolded = [...root.querySelectorAll('details[open]')].map((details) => follow(root, details));
  renew();
  for (const details of unfolded.map((find) => find())) if (details instanceof HTMLDetailsElement) details.open = true;
  const [from, to] = ends.map((find) => find?.());
  const within = (/** @type {Node} */ node, /** @type {number} */ offset) => Math.min(offset, node instanceof Text ? node.length : node.childNodes.length);
  if (from && to) selection?.setBaseAndExtent(from, within(from, offsets[0]), to, within(to, offsets[1]));
  const control = focused?.();
  if (control instanceof HTMLElement && !active?.id) control.focus({ preventScroll: true });
  // A control with an id has no successor but the one with that id.
  else if (focused && active?.id) document.getElementById(active.id)?.focus({ preventScroll: true });
}
