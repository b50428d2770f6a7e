// The map: one cell for each ensemble, in the order of their slots, on one canvas.

import {$, h, fill, whole, short, largest} from './dom.js';

export const states = {
  s: {name: 'healthy', colour: '#3ddbb0'},
  d: {name: 'degraded', colour: '#f5b942'},
  q: {name: 'queued', colour: '#453d78'},
  m: {name: 'moving', colour: '#c9b8ff'},
  e: {name: 'electing', colour: '#fff4d6'},
  u: {name: 'unavailable', colour: '#ff5d6c'},
};

const shades = 32;

function ramp(...stops) {
  const channels = stops.map(stop => stop.match(/\w\w/g).map(hex => parseInt(hex, 16)));
  return Array.from({length: shades}, (_, i) => {
    const at = i / (shades - 1) * (stops.length - 1), from = Math.min(Math.floor(at), stops.length - 2);
    return `rgb(${channels[from].map((c, k) => Math.round(c + (channels[from + 1][k] - c) * (at - from)))})`;
  });
}

// By state, a cell that is serving is brighter the busier it is.
const busy = {s: ramp('#17594c', '#24997e', '#3ddbb0', '#c8fff0'), d: ramp('#80601f', '#c08f2e', '#f5b942', '#ffd98a')};
const heat = ramp('#1b2330', '#274b8f', '#3f9be0', '#9be3f0', '#ffffff');

const canvas = $('map');
let grid = {columns: 1, pitch: 1, total: 0};

// Cells are a whole number of device pixels, so that their edges are sharp.
function layOut(total) {
  const scale = devicePixelRatio, width = $('caption').clientWidth * scale;
  const pitch = Math.max(2, Math.min(Math.round(40 * scale), Math.round(Math.sqrt(width * 340 * scale / total))));
  const columns = Math.max(1, Math.floor(width / pitch));
  grid = {columns, pitch, total};
  canvas.width = columns * pitch;
  canvas.height = Math.ceil(total / columns) * pitch;
  canvas.style.width = `${canvas.width / scale}px`;
}

const corner = id => [id % grid.columns * grid.pitch, Math.floor(id / grid.columns) * grid.pitch];

export function ensembleAt(event) {
  const cell = offset => Math.floor(Math.max(0, offset) * devicePixelRatio / grid.pitch);
  const id = cell(event.offsetY) * grid.columns + Math.min(cell(event.offsetX), grid.columns - 1);
  return id < grid.total ? id : undefined;
}

// drawMap rings the selected ensemble and, given a node, dims all that it does not lead.
export function drawMap({map}, {mode, selected, node}) {
  layOut(map.states.length);
  const values = mode === 'keys' ? map.keys : map.load, most = largest(values);
  // The floor keeps a nearly idle cluster from flickering at full brightness.
  const top = mode === 'state' ? Math.max(most, 200) : most;
  const context = canvas.getContext('2d'), size = grid.pitch - Math.max(1, Math.round(grid.pitch / 7));
  for (let id = 0; id < grid.total; id++) {
    const state = map.states[id], serving = map.leaders[id] >= 0;
    const shade = Math.round(Math.log1p(values[id]) / Math.log1p(top) * (shades - 1));
    context.fillStyle = (mode === 'state' ? busy[state]?.[shade] : serving && heat[shade]) || states[state].colour;
    context.globalAlpha = node === undefined || map.leaders[id] === node ? 1 : 0.15;
    context.fillRect(...corner(id), size, size);
  }
  if (selected >= 0) {
    const [x, y] = corner(selected);
    Object.assign(context, {globalAlpha: 1, strokeStyle: '#fff', lineWidth: 2 * devicePixelRatio});
    context.beginPath();
    context.arc(x + size / 2, y + size / 2, size * 0.75 + 5 * devicePixelRatio, 0, 2 * Math.PI);
    context.stroke();
  }
  fill($('legend'), mode === 'state' ? stateLegend(map) : scaleLegend(most, mode === 'keys' ? 'keys' : 'requests/s'));
}

function swatch(spec, background) {
  const element = h(spec);
  element.style.background = background;
  return element;
}

function stateLegend(map) {
  const counts = {};
  for (const state of map.states) counts[state] = (counts[state] ?? 0) + 1;
  return Object.entries(states).map(([state, {name, colour}]) =>
    h(counts[state] ? 'span' : 'span.dim', swatch('i', colour), counts[state] && `${whole(counts[state])} `, name));
}

const scaleLegend = (most, unit) => h('span', '0', swatch('i.ramp', `linear-gradient(to right, ${heat})`), `${short(most)} ${unit}`, h('span.dim', ' (log scale)'));
