// The side column: the chosen ensemble, the hottest ones, moves and elections.

import {$, h, fill, pointing, bar, advice, whole, short, count, bytes, ago, sentence, ensembleName} from './dom.js';

const listed = 6;

const row = (id, ...cells) => pointing(h('button.row', h('b', ensembleName(id)), cells), {ensemble: id});

function hottest({map, nodes, ensembles: {serving, uncounted}}) {
  if (!serving) return h('p.dim', 'Unknown, since no ensemble is serving.');
  const partial = uncounted && h('p.dim', `${count(uncounted, 'ensemble')} not counted.`);
  const ids = [...map.load.keys()].filter(id => map.load[id] > 0).sort((a, b) => map.load[b] - map.load[a]).slice(0, listed);
  if (!ids.length) return partial || h('p.dim', map.measured ? 'No requests.' : 'Measuring…');
  return [...ids.map(id => row(id, h('span.dim', nodes[map.leaders[id]].name),
    h('span.cool', bar(map.load[id] / map.load[ids[0]])), h('span', `${short(map.load[id])}/s`))), partial];
}

// The plan does not record how large it was, so progress counts from the most that this page saw.
let mostLeft = 0;

function moves(o) {
  const {moving, queued} = o.ensembles, left = moving + queued;
  mostLeft = left && Math.max(mostLeft, left);
  if (!left && !o.moves.length) return h('p.dim', 'Nothing is moving.');
  return [
    h('p', `${whole(moving)} under way, ${whole(queued)} queued`), h('div.move', bar(1 - left / (mostLeft || 1))),
    ...o.moves.map(m => row(m.ensemble, h('span', `${m.from.join(', ')} → ${m.to.join(', ')}`), h('span.dim', 'moving'))),
  ];
}

function elections(o) {
  if (!o.elections.length) return h('p.dim', 'None yet.');
  return o.elections.slice(0, 2 * listed - o.moves.length).map(e => row(e.ensemble,
    h('span', e.leader, h('span.dim', e.handover ? ' took over' : ' elected', `, epoch ${e.epoch}`)),
    h('span.dim', ago(Date.parse(o.at) - Date.parse(e.at)))));
}

export function drawSide(o) {
  fill($('hot'), hottest(o));
  fill($('moves'), moves(o));
  fill($('elections'), elections(o));
}

// drawInspector shows the answer of /v1/ensemble, or hides the panel if there is none.
export function drawInspector(e, o) {
  $('inspector').hidden = !e;
  if (!e) return;
  const up = new Set(o.nodes.filter(n => n.up).map(n => n.name));
  const tone = name => !up.has(name) ? 'bad' : e.behind?.includes(name) ? 'warn' : name === e.leader ? 'good' : 'calm';
  const peers = (label, names) => h('p', h('span.dim', `${label} `), names.map(name => h(`span.chip.${tone(name)}`, name)));
  const [old, next] = e.lists ?? [[]], close = h('button.dim', '✕');
  close.id = close.ariaLabel = 'close';
  fill($('inspector'),
    h('div.pair', h('h2', e.id < 0 ? 'The root' : `Ensemble ${e.id}`), close),
    e.slot !== undefined && h('p', `The key is in slot ${e.slot}.`),
    e.serving ? h('p', h('b.good.toned', `Led by ${e.leader}`), ` in epoch ${e.epoch}`) : h('p', h('b.bad.toned', 'Not serving')),
    e.outage && [h('p', sentence(e.outage.why)), h('p', advice(e.outage.remedy))],
    old.length && peers('Peers', old), next && peers('Becoming', next), !next && e.target && peers('Planned', e.target),
    h('p.dim', e.slots && `Slots ${e.slots.join('–')} · `, e.version ? `view ${e.version}` : 'view not confirmed by the root', e.serving && ` · ${count(e.keys, 'key')} · ${bytes(e.bytes)}`));
}
