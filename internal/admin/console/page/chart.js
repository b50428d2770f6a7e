// A chart of the last 15 minutes, with axes.

import {h, fill} from './dom.js';

/** @typedef {{name: string, tone: string, values: (number | undefined)[], note?: string}} Line */
/** @typedef {{times: number[], until: number, step: number, shown: number, partial: number[]}} Axis Times are in ms, shown is an index into them, and partial has those of which some node has not told. */

const minute = 60_000, span = 15 * minute;
const height = 128, left = 52, right = 8, top = 8, bottom = 18;

/** @param {string} tag @param {Record<string, string | number>} attributes @param {...any} children */
function svg(tag, attributes, ...children) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, String(value));
  return fill(element, ...children);
}

/** @typedef {{unit: (value: number) => string, scale: typeof linear}} Measure */

/** A scale has three round marks, and gives a value's height as a share. @param {number[]} values */
export function linear(values) {
  const most = Math.max(0, ...values), power = 10 ** Math.floor(Math.log10(most || 1));
  const end = power * ([1, 2, 3, 4, 6, 8].find(digit => digit * power >= most) ?? 10);
  return {marks: [0, end / 2, end], share: (/** @type {number} */ value) => value / end};
}

/** This is for times, where one stall would flatten all the rest. @param {number[]} values */
export function logarithmic(values) {
  const powers = values.length ? values.map(Math.log10) : [1], high = Math.ceil(Math.max(...powers));
  const half = Math.max(1, Math.ceil((high - Math.min(...powers)) / 2));
  return {marks: [2, 1, 0].map(i => 10 ** (high - i * half)), share: (/** @type {number} */ value) => Math.max(0, 1 - (high - Math.log10(value)) / half / 2)};
}

/**
 * @param {string} title @param {Measure} measure @param {Line[]} lines
 * @param {Axis} axis @param {number} width @param {(time: number) => void} choose
 */
export function chart(title, {unit, scale}, lines, {times, until, step, shown, partial}, width, choose) {
  const {marks, share} = scale(lines.flatMap(line => line.values.flatMap(value => value || [])));
  const across = width - left - right;
  const x = (/** @type {number} */ time) => left + across * (1 - (until - time) / span);
  const y = (/** @type {number} */ value) => top + (height - top - bottom) * (1 - share(value));
  // A line breaks where nothing was measured. A lone value is a dot.
  const path = (/** @type {Line} */ {values}) => values.map((value, i) => value === undefined ? '' :
    `${values[i - 1] !== undefined && times[i] - times[i - 1] <= step ? 'L' : 'M'}${x(times[i])},${y(value)}h0`).join('');
  const ticks = [0, 1, 2].map(i => (Math.floor(until / minute / 5) - i) * 5 * minute);
  const plot = svg('svg', {viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': `${title}, over the last 15 minutes`},
    partial.map(time => svg('rect', {class: 'partial', x: x(time - step / 2), y: top, width: across * step / span, height: y(0) - top}, svg('title', {}, 'Not every node reported'))),
    marks.flatMap(value => [
      svg('line', {x1: left, x2: width - right, y1: y(value), y2: y(value)}),
      svg('text', {x: left - 6, y: y(value) + 4, 'text-anchor': 'end'}, value ? unit(value) : '0')]),
    ticks.flatMap(time => [
      svg('line', {x1: x(time), x2: x(time), y1: top, y2: y(0) + 3}),
      svg('text', {x: x(time), y: height - 3, 'text-anchor': 'middle'}, new Date(time).toTimeString().slice(0, 5))]),
    times[shown] < until && svg('line', {class: 'chosen', x1: x(times[shown]), x2: x(times[shown]), y1: top, y2: y(0)}),
    lines.map(line => svg('path', {class: line.tone, d: path(line)})));
  plot.addEventListener('pointerup', (/** @type {PointerEvent} */ event) => {
    const box = plot.getBoundingClientRect();
    choose(until - span * (1 - ((event.clientX - box.x) * width / box.width - left) / across));
  });
  const legend = lines.map(({name, tone, values: {[shown]: value}, note}) =>
    h(`span.${tone}`, h('span.toned', `${name} `), h('b', value === undefined ? '–' : unit(value)), note && ` ${note}`));
  return h('section.chart', h('h2', title), h('p.legend', legend), plot);
}
