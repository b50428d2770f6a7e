// The nodes, by zone: a card each in a small cluster, and a square each in a large one.

import {$, h, fill, pointing, bar, whole, short, count, largest} from './dom.js';

const mostCards = 30;

// Each node has its index, its requests a second, and its lag: the root's commits that gossip
// has brought to some other node and not to it.
export function describeNodes(o) {
  const newest = o.nodes.reduce((most, n) => Math.max(most, n.revision ?? 0), 0);
  const nodes = o.nodes.map((n, index) => ({...n, index, load: 0, lag: n.revision ? newest - n.revision : 0}));
  o.map.leaders.forEach((leader, id) => { if (leader >= 0) nodes[leader].load += o.map.load[id]; });
  return nodes;
}

function condition(n) {
  if (!n.up) return ['bad', n.state === 'lost' ? 'lost' : 'not answering'];
  if (n.warnings) return ['warn', n.warnings.join('; ')];
  if (n.state !== 'active') return ['move', n.state];
  if (n.behind) return ['warn', `${whole(n.behind)} catching up`];
  return ['good', ''];
}

export function nodeCaption(n) {
  const facts = n.up ? [`leads ${whole(n.leads)} of its ${whole(n.peers)}`, `${short(n.load)} requests/s`, `gossip lag ${whole(n.lag)}`, n.version] : [];
  return [n.name, n.addr, condition(n)[1], ...facts].filter(Boolean).join(' · ');
}

function card(n, mostLeads) {
  const [tone, trouble] = condition(n);
  return h(`div.node.${tone}`,
    h('p.pair', h('b', n.name), n.up && h('span', `leads ${whole(n.leads)}`)),
    bar(n.leads / mostLeads),
    n.up && h('p.pair.dim', h('span', `${short(n.load)}/s`), h('span', `gossip lag ${short(n.lag)}`)),
    trouble && h('p.toned', trouble));
}

function square(n, mostLeads) {
  const [tone] = condition(n), element = h(`div.node.${tone}`);
  if (tone === 'good') element.style.opacity = 0.2 + 0.5 * n.leads / mostLeads;
  return element;
}

export function drawNodes(o, nodes) {
  const dense = nodes.length > mostCards, mostLeads = largest(nodes.map(n => n.leads));
  const zones = [...Map.groupBy(nodes, n => n.zone)].sort(([a], [b]) => a.localeCompare(b, 'en', {numeric: true}));
  $('zones').className = dense ? 'dense' : '';
  fill($('zones'), zones.map(([zone, members]) => {
    const leads = members.reduce((sum, n) => sum + n.leads, 0), lag = Math.max(...members.map(n => n.lag));
    const facts = `${members.filter(n => n.up).length} of ${members.length} up · ${count(leads, 'leader')}`;
    return h('div.zone',
      h('p', zone && h('b', `${zone} `), h('span.dim', facts, dense && ` · gossip lag ${short(lag)}`)),
      h('div.tiles', members.map(n => pointing((dense ? square : card)(n, mostLeads), {node: n.index}))));
  }));
  const root = o.root_leader ? h('button.dim', `Root led by ${o.root_leader}`, o.confirmed && `, at revision ${whole(o.revision)}`) : h('button.bad.toned', 'The root has no leader');
  fill($('root'), pointing(root, {ensemble: -1}));
}
