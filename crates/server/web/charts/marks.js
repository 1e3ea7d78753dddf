// What the charts share: axes, arrows, labels and the key beneath them.

import { h } from '../dom.js';
import { tick } from '../words.js';
import { clamp } from './plot.js';

/** @import { Surface } from './plot.js' */

/** Round whole numbers within a range, about `wanted` of them. @param {number} low @param {number} high @param {number} wanted */
export function roundValues(low, high, wanted) {
  const rough = Math.max(1, (high - low) / Math.max(1, wanted));
  const power = 10 ** Math.floor(Math.log10(rough));
  const spacing = power * ([1, 2, 5].find((factor) => factor * power >= rough) ?? 10);
  const values = [];
  for (let value = Math.ceil(low / spacing) * spacing; value <= high; value += spacing) values.push(value);
  return { values, spacing };
}

/** @param {Surface} surface @param {string} text @param {number} x @param {number} y @param {CanvasTextAlign} align */
export function write({ pen, colour }, text, x, y, align, ink = 'faint') {
  Object.assign(pen, { textAlign: align, textBaseline: 'middle', fillStyle: colour(ink) });
  pen.fillText(text, x, y);
}

/** @param {Surface} surface @param {string} title @param {[number, string][]} ticks */
export function bottomAxis(surface, title, ticks) {
  const { pen, box, colour } = surface;
  const bottom = box.top + box.height;
  let free = box.left - 14;
  for (const [x, text] of ticks) {
    const half = pen.measureText(text).width / 2;
    const middle = clamp(x, box.left - 6 + half, box.left + box.width + 12 - half);
    if (middle - half < free + 8) continue;
    free = middle + half;
    pen.fillStyle = colour('faint');
    pen.fillRect(Math.round(x), bottom, 1, 4);
    write(surface, text, middle, bottom + 14, 'center');
  }
  write(surface, title, box.left - 16, bottom + 14, 'right');
}

/** @param {Surface} surface @param {string} title @param {[number, string][]} ticks */
export function leftAxis(surface, title, ticks) {
  write(surface, title, surface.box.left - 8, 6, 'right');
  for (const [y, text] of ticks) write(surface, text, surface.box.left - 8, y, 'right');
}

/** Draws the axis of a span of the run's clock, and gives its scale. @param {Surface} surface @param {number} fromNs @param {number} toNs */
export function timeAxis(surface, fromNs, toNs) {
  const { left, width } = surface.box;
  const x = (/** @type {number} */ ns) => left + ((ns - fromNs) / (toNs - fromNs)) * width;
  const { values, spacing } = roundValues(fromNs, toNs, width / 90);
  bottomAxis(surface, 'time', values.map((ns) => [x(ns), tick(ns, spacing, toNs)]));
  return x;
}

/** Draws the axis of columns of equal width, and gives the middle of a step. @param {Surface} surface @param {{ first: number, last: number }[]} columns */
export function stepAxis(surface, columns) {
  const { left, width } = surface.box;
  const [lowest, highest] = [columns[0].first, columns[columns.length - 1].last];
  const x = (/** @type {number} */ step) => {
    if (step < lowest || step > highest) return step < lowest ? left - 1 : left + width + 1;
    const at = columns.findIndex((column) => column.last >= step);
    const { first, last } = columns[at];
    return left + (width * (at + (Math.max(step, first) - first + 0.5) / (last - first + 1))) / columns.length;
  };
  bottomAxis(surface, 'step', roundValues(lowest, highest, width / 70).values.map((step) => [x(step), `${step}`]));
  return x;
}

/** @param {Surface} surface @param {() => void} draw */
export function clipped({ pen, box }, draw) {
  pen.save();
  pen.beginPath();
  pen.rect(box.left, box.top, box.width, box.height);
  pen.clip();
  draw();
  pen.restore();
}

/** The chain's line, with a rim so that it shows on any colour. @param {Surface} surface @param {number[][]} points */
export function chainLine({ pen, colour }, points, arrow = true) {
  const line = new Path2D();
  for (const [x, y] of points) line.lineTo(x, y);
  const [[x, y], ...before] = points.toReversed();
  const from = before.find((point) => Math.hypot(x - point[0], y - point[1]) > 4);
  const head = new Path2D();
  if (arrow && from) {
    const angle = Math.atan2(y - from[1], x - from[0]);
    head.moveTo(x, y);
    for (const side of [-0.45, 0.45]) head.lineTo(x - 8 * Math.cos(angle + side), y - 8 * Math.sin(angle + side));
    head.closePath();
  }
  Object.assign(pen, { lineJoin: 'round', lineWidth: 3.5, strokeStyle: colour('card'), globalAlpha: 0.6 });
  pen.stroke(line);
  Object.assign(pen, { lineWidth: 1.5, strokeStyle: colour('chain'), fillStyle: colour('chain'), globalAlpha: 1 });
  pen.stroke(line);
  pen.fill(head);
}

/** A label on a plate, kept inside the box. @param {Surface} surface @param {string} text @param {number} x @param {number} y */
export function plate(surface, text, x, y) {
  const { pen, box, colour } = surface;
  const half = pen.measureText(text).width / 2 + 6;
  const [middle, level] = [clamp(x, box.left + half + 2, box.left + box.width - half - 2), clamp(y, box.top + 11, box.top + box.height - 11)];
  pen.fillStyle = colour('chain');
  pen.beginPath();
  pen.roundRect(middle - half, level - 9, 2 * half, 18, 4);
  pen.fill();
  write(surface, text, middle, level + 0.5, 'center', 'card');
}

/** @param {string} colour A theme colour's name. @param {string} text */
export function swatch(colour, text, shape = '') {
  const mark = h('span', { class: `swatch ${shape}` });
  mark.style.background = `var(--${colour})`;
  return h('span', {}, mark, text);
}

/** @param {Child} entries @param {Child} hint */
export const key = (entries, hint) => h('div', { class: 'row key' }, entries, h('span', { class: 'end' }, hint));
