// A canvas with a grid of cells that can be read, opened and selected, by pointer or by keyboard.

import { fill, h } from '../dom.js';

/**
 * @typedef {{ column: number, row: number }} Cell
 * @typedef {{ left: number, top: number, width: number, height: number }} Box
 * @typedef {{ pen: CanvasRenderingContext2D, box: Box, colour: (name: string) => string }} Surface
 * @typedef {object} Chart
 * @property {string} id Keeps the keyboard here through a zoom.
 * @property {string} label
 * @property {number} height Of the box inside the axes.
 * @property {number[]} edges Of the columns, from 0 to 1.
 * @property {number} rows
 * @property {Cell} [start] Where the keyboard's cursor begins.
 * @property {(surface: Surface) => void} draw
 * @property {(cell: Cell) => string[]} describe
 * @property {(cell: Cell) => Promise<string[]>} [describeFully] Asked once the cursor rests.
 * @property {(cell: Cell) => void} [open]
 * @property {(first: Cell, last: Cell) => void} [zoom]
 */

const MARGIN = { left: 76, top: 20, right: 14, bottom: 24 };
const DRAG_PX = 5;
const REST_MS = 120;
const KEYS = 'Arrow keys move, with Shift they select, and Enter opens or zooms.';

/** @param {number} value @param {number} low @param {number} high */
export const clamp = (value, low, high) => Math.max(low, Math.min(high, value));

/** @param {number} columns */
export const evenEdges = (columns) => Array.from({ length: columns + 1 }, (_, at) => at / columns);

/** @param {string} name */
export const themeColour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

/** @param {Visit} visit @param {Chart} chart */
export function plot({ signal }, chart) {
  const canvas = h('canvas');
  const label = `${chart.label}. ${chart.open ? KEYS : 'Arrow keys move.'}`;
  const element = h('div', { id: chart.id, class: 'plot', tabindex: 0, role: 'application', 'aria-label': label }, canvas);
  element.style.height = `${MARGIN.top + chart.height + MARGIN.bottom}px`;
  const box = { left: MARGIN.left, top: MARGIN.top, width: 0, height: chart.height };
  const draw = () => {
    const [pen, { clientWidth, clientHeight }] = [canvas.getContext('2d'), element];
    if (!pen || !clientWidth) return;
    [canvas.width, canvas.height] = [clientWidth * devicePixelRatio, clientHeight * devicePixelRatio];
    box.width = clientWidth - MARGIN.left - MARGIN.right;
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.font = `11px ${getComputedStyle(element).fontFamily}`;
    chart.draw({ pen, box, colour: themeColour });
  };
  const resizes = new ResizeObserver(draw);
  resizes.observe(element);
  signal.addEventListener('abort', () => resizes.disconnect());
  matchMedia('(prefers-color-scheme: dark)').addEventListener('change', draw, { signal });
  addCursor(element, box, chart);
  return element;
}

/** @param {HTMLElement} element @param {Box} box @param {Chart} chart */
function addCursor(element, box, chart) {
  const [cursor, tip] = [h('div', { class: 'cursor', hidden: true }), h('div', { class: 'tip', role: 'status', hidden: true })];
  element.append(cursor, tip);
  const columns = chart.edges.length - 1;
  let cell = chart.start ?? { column: 0, row: 0 };
  /** The other corner of the selection. @type {Cell | null} */
  let anchor = null;
  /** @type {PointerEvent | null} */
  let press = null;

  const corners = () => {
    const pick = (/** @type {typeof Math.min} */ end) => ({
      column: end(cell.column, (anchor ?? cell).column),
      row: end(cell.row, (anchor ?? cell).row),
    });
    return /** @type {const} */ ([pick(Math.min), pick(Math.max)]);
  };
  let resting = 0;
  const show = () => {
    const own = cell;
    place(chart.describe(own));
    clearTimeout(resting);
    resting = setTimeout(() => chart.describeFully?.(own).then((lines) => own === cell && !tip.hidden && place(lines)), REST_MS);
  };
  const place = (/** @type {string[]} */ lines) => {
    const [first, last] = corners();
    const [left, right] = [first.column, last.column + 1].map((at) => box.left + chart.edges[at] * box.width);
    const [top, bottom] = [first.row, last.row + 1].map((at) => box.top + (at * box.height) / chart.rows);
    Object.assign(cursor.style, { left: `${left}px`, top: `${top}px`, width: `${right - left}px`, height: `${bottom - top}px` });
    fill(tip, lines.map((line) => h('div', {}, line)));
    cursor.hidden = tip.hidden = false;
    const fits = right + 10 + tip.offsetWidth < element.clientWidth;
    tip.style.left = `${fits ? right + 10 : Math.max(0, left - 10 - tip.offsetWidth)}px`;
    tip.style.top = `${Math.min(top + 8, element.clientHeight - tip.offsetHeight)}px`;
  };
  const hide = () => {
    clearTimeout(resting);
    cursor.hidden = tip.hidden = true;
    anchor = press = null;
  };
  const act = () => {
    if (anchor) chart.zoom?.(...corners());
    else chart.open?.(cell);
    hide();
  };
  const cellAt = (/** @type {PointerEvent} */ event) => {
    const frame = element.getBoundingClientRect();
    const across = (event.clientX - frame.left - box.left) / box.width;
    const down = (event.clientY - frame.top - box.top) / box.height;
    return {
      column: clamp(chart.edges.findLastIndex((edge) => edge <= across), 0, columns - 1),
      row: clamp(Math.floor(down * chart.rows), 0, chart.rows - 1),
    };
  };

  element.addEventListener('pointerdown', (event) => {
    if (event.button !== 0) return;
    [press, cell, anchor] = [event, cellAt(event), null];
    element.setPointerCapture(event.pointerId);
  });
  element.addEventListener('pointermove', (event) => {
    if (press && Math.hypot(event.clientX - press.clientX, event.clientY - press.clientY) > DRAG_PX) anchor = cellAt(press);
    cell = cellAt(event);
    show();
  });
  element.addEventListener('pointerup', () => press && act());
  for (const name of ['pointerleave', 'pointercancel', 'blur']) element.addEventListener(name, hide);
  element.addEventListener('focus', () => element.matches(':focus-visible') && box.width && show());
  element.addEventListener('keydown', (event) => {
    const page = Math.ceil(columns / 20);
    /** @type {Record<string, [number, number] | undefined>} */
    const moves = {
      ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1],
      PageUp: [-page, 0], PageDown: [page, 0], Home: [-columns, 0], End: [columns, 0],
    };
    const move = moves[event.key];
    if (event.altKey || event.ctrlKey || event.metaKey) return;
    if (move) {
      anchor = event.shiftKey ? (anchor ?? cell) : null;
      cell = { column: clamp(cell.column + move[0], 0, columns - 1), row: clamp(cell.row + move[1], 0, chart.rows - 1) };
      show();
    } else if (event.key === 'Enter') act();
    else if (event.key === 'Escape') hide();
    else return;
    event.preventDefault();
  });
}
