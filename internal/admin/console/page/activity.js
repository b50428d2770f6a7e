// What clients have asked and felt, and why. It draws activity.Report.

import {$, h, fill, refill, bar, short, count, latency, bytes} from './dom.js';
import {chart, linear, logarithmic} from './chart.js';

/** @typedef {{per_second: number, mean_ms: number, p50_ms: number, p99_ms: number}} Flow */
/** @typedef {'reads' | 'writes' | 'refusals' | 'syncs' | 'round_trips'} Kind */
/** @typedef {Record<Kind, Flow> & {stages_ms: Record<string, number>, errors: Record<string, number>}} Figures */
/** @typedef {{user: string, address: string, name?: string, library?: string}} Client */
/** @typedef {{of: string | Client, requests: number, writes: number, bytes: number, example: string}} Item */
/** @typedef {{node: string, ms: number}} Worst */
/** @typedef {Figures & {at: string, missing: number, total: Item, tags?: Item[], clients?: Item[], slowest_disk: Worst, slowest_trip: Worst}} Moment */
/** @typedef {{title: string, what: string, advice: string}} Finding */
/** @typedef {{until: string, step_seconds: number, members: number, moments: Moment[], nodes: (Figures & {name: string})[], findings: Finding[]}} Report */

const listedNodes = 10;

/** The time that the reader has clicked on. Without one, the page follows the latest. @type {number | undefined} */
let chosen;

/** @param {number} n */
const rate = n => `${n > 0 && n < 10 ? Number(n.toPrecision(2)) : short(n)}/s`;

/** @param {Report} report @param {import('./chart.js').Axis} axis @param {(time: number) => void} choose */
function charts({moments, step_seconds: seconds}, axis, choose) {
  const now = moments[axis.shown], width = parseFloat(getComputedStyle($('charts')).gridTemplateColumns) - 30;
  /** @type {(name: string, tone: string, value: (m: Moment) => number | undefined, note?: string) => import('./chart.js').Line} */
  const line = (name, tone, value, note) => ({name, tone, values: moments.map(value), note});
  /** @type {(kind: Kind, figure: keyof Flow) => (m: Moment) => number | undefined} */
  const time = (kind, figure) => m => m[kind].per_second ? m[kind][figure] : undefined;
  /** @param {'slowest_disk' | 'slowest_trip'} what */
  const slowest = what => line('slowest', 'warn', m => m[what].ms || undefined, now?.[what].node && `on ${now[what].node}`);
  const times = {unit: latency, scale: logarithmic}, rates = {unit: rate, scale: linear};
  /** @type {[string, import('./chart.js').Measure, import('./chart.js').Line[]][]} */
  const all = [
    ['Time to answer', times, [line('write p99', 'warn', time('writes', 'p99_ms')), line('write p50', 'move', time('writes', 'p50_ms')), line('read p99', 'cool', time('reads', 'p99_ms'))]],
    // The hottest tags and clients are parts of all that is received, which includes what fails or is redirected.
    ['Requests', rates, [line('received', 'good', m => m.total.requests / seconds), line('reads', 'cool', m => m.reads.per_second), line('writes', 'move', m => m.writes.per_second), line('refused', 'calm', m => m.refusals.per_second)]],
    ['Errors', rates, [line('errors', 'bad', m => Object.values(m.errors).reduce((a, b) => a + b, 0), Object.keys(now?.errors ?? {}).join(', '))]],
    ['What the mean write waits for', times, [line('start', 'cool', m => m.stages_ms.start), line('sync', 'warn', m => m.stages_ms.sync),
      line('majority', 'move', m => m.stages_ms.majority), line('reply', 'good', m => m.stages_ms.reply)]],
    ['Disks: time to sync', times, [slowest('slowest_disk'), line('p50 of all', 'cool', time('syncs', 'p50_ms'))]],
    ['Round trips between nodes', times, [slowest('slowest_trip'), line('p50 of all', 'cool', time('round_trips', 'p50_ms'))]],
  ];
  return all.map(([title, measure, lines]) => chart(title, measure, lines, axis, width, choose));
}

/** @param {string[]} titles @param {any[][]} rows @param {string} none */
const table = (titles, rows, none) => !rows.length ? h('p.dim', none) :
  h('table', h('tr', titles.map(title => h('th', title))), rows.map(cells => h('tr', cells.map(cell => h('td', cell)))));

/** @param {Item[] | undefined} items @param {Moment} moment @param {number} seconds */
function hottest(items, moment, seconds) {
  return table(['', 'Share', 'Received', 'Writes', 'Sent'], (items ?? []).slice(0, 5).map(item => {
    const {of} = item, share = item.requests / moment.total.requests;
    const name = typeof of === 'string' ? [h('b', of)] :
      [h('b', of.name ?? of.library ?? 'unnamed'), ` ${of.user}@${of.address}`, of.name && of.library && ` (${of.library})`];
    return [[h('p', name), h('small.dim', `e.g. ${item.example}`)], [`${Math.round(100 * share)}%`, h('span.cool', bar(share))],
      rate(item.requests / seconds), rate(item.writes / seconds), `${bytes(Math.ceil(item.bytes / seconds))}/s`];
  }), !moment || moment.missing ? 'None reported.' : 'No requests.');
}

/** @param {Report} report */
function slowestNodes({nodes}) {
  const took = (/** @type {number} */ ms) => ms ? latency(ms) : '–';
  return [table(['', 'Sync', 'Round trip', 'Write p99', 'Served'], nodes.slice(0, listedNodes).map(n => [
    h('b', n.name), [took(n.syncs.mean_ms), h('span.cool', bar(n.syncs.mean_ms / (nodes[0].syncs.mean_ms || 1)))], took(n.round_trips.p50_ms),
    took(n.writes.p99_ms), rate(n.reads.per_second + n.writes.per_second + n.refusals.per_second)]), 'Nothing recorded yet.'),
  nodes.length > listedNodes && h('p.dim', `The other ${nodes.length - listedNodes} are no slower.`)];
}

/** @param {Report} report */
export function drawActivity(report) {
  const until = Date.parse(report.until), step = 1000 * report.step_seconds, times = report.moments.map(m => Date.parse(m.at));
  const at = chosen ?? until, shown = times.indexOf(at), moment = report.moments[shown];
  const missing = moment?.missing ?? report.members;
  const choose = (/** @type {number} */ time) => {
    chosen = time > until - step ? undefined : Math.round(time / step) * step;
    drawActivity(report);
  };
  refill($('findings'), report.findings.map(f => h('div.alert.warn', h('span', f.title), h('span', f.what), h('span.dim', f.advice))));
  fill($('when'), `Figures are of the ${report.step_seconds} s until ${new Date(at).toTimeString().slice(0, 8)}, as measured inside the nodes. `,
    missing && h('b.warn.toned', `Partial: ${missing} of ${count(report.members, 'node')} did not report. `),
    chosen ? Object.assign(h('button.chip.warn', 'Back to now'), {id: 'now', onclick: () => choose(until)}) : 'Click a chart to see another moment.');
  fill($('charts'), charts(report, {times, until, step, shown, partial: times.filter((_, i) => report.moments[i].missing)}, choose));
  refill($('tags'), hottest(moment?.tags, moment, report.step_seconds));
  refill($('clients'), hottest(moment?.clients, moment, report.step_seconds));
  refill($('disks'), slowestNodes(report));
}
