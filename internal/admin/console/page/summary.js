// The top of the page: the verdict, what is wrong and what to do, and the figures.

import {$, h, fill, pointing, advice, whole, count, bytes, sentence, some} from './dom.js';

const passing = outage => outage.reason === 'electing' || outage.reason === 'creating' && !outage.waiting_for;
// An outage of the root alone keeps no client waiting.
const affectsClients = outage => outage.ensembles.some(id => id >= 0);

// A cluster that is too small ever to spare a node needs no warning of that while all is well.
const hasNoneToSpare = o => o.survives?.nodes === 0 && o.nodes.some(n => !n.up && n.state !== 'lost');

function verdict(o) {
  const {total, serving, degraded, moving, queued} = o.ensembles, outages = o.unavailable.filter(affectsClients);
  if (outages.some(outage => outage.reason === 'restoring')) return ['warn', 'Restoring a backup'];
  if (outages.length && outages.every(outage => outage.reason === 'no-time')) return ['warn', 'Serving, but refusing dates'];
  if (outages.length && outages.every(outage => outage.reason === 'closed')) return ['warn', `${count(total - serving, 'ensemble')} closed to clients`];
  if (!outages.every(passing)) return ['bad', `${count(total - serving, 'ensemble')} unavailable`];
  if (outages.length) return ['warn', `${count(total - serving, 'ensemble')} electing`];
  if (hasNoneToSpare(o)) return ['bad', 'Serving, with no node to spare'];
  if (!o.root_leader) return ['warn', 'Serving, without a root'];
  if (o.ensembles.full) return ['warn', 'Serving, but full'];
  if (moving + queued) return ['move', 'Serving, while peers move'];
  const behind = o.nodes.filter(n => n.up && n.behind).map(n => n.name);
  if (behind.length) return ['warn', `Serving, degraded: ${behind.length > 1 ? count(behind.length, 'node') : behind[0]} catching up`];
  if (degraded || !o.healthy) return ['warn', 'Serving, degraded'];
  if (o.nodes.some(n => !n.up || n.warnings) || groups(o).some(([, group]) => group.warning)) return ['warn', 'Serving, with warnings'];
  return ['good', 'Healthy'];
}

export function showVerdict(tone, text) {
  Object.assign($('verdict'), {className: tone, textContent: text});
  document.title = `${text} · Tutti`;
}

function outageAlert(outage) {
  const ids = outage.ensembles.filter(id => id >= 0), root = ids.length < outage.ensembles.length;
  const what = [ids.length && count(ids.length, 'ensemble'), root && (ids.length ? 'the root' : 'The root')].filter(Boolean);
  return h(`div.alert.${ids.length ? 'bad' : 'warn'}`,
    pointing(h('button', what.join(' and ')), {ensemble: ids[0] ?? -1}),
    h('span', sentence(outage.why), !ids.length && ' Clients are served, but no peer can move.'), advice(outage.remedy));
}

const groups = o => (o.feeds ?? []).flatMap(feed => (feed.groups ?? []).map(group => [`Group ${group.name} of feed ${feed.name}`, group]));

function alerts(o) {
  // An election is over before a banner could be read, and the verdict has it.
  const all = o.unavailable.filter(outage => !passing(outage)).map(outageAlert);
  const down = o.nodes.filter(n => !n.up && n.state !== 'lost').map(n => n.name);
  // In an outage, even of the root alone, this node may be the one that is cut off. The outage says what is safe.
  if (down.length && !all.length) {
    const steps = o.unavailable.length || o.outdated || o.nodes.some(n => n.cut_off) ? ['If this lasts, check the network.'] : [
      'Wait a moment: a node that was paused, or is restarting, comes back by itself.',
      'Look at its process, its machine and the network, and resume or start it.',
      `Only if the machine is off, and gone for good: tutti recover --lost ${down.length > 1 ? 'NODE' : down[0]}`];
    all.push(h('div.alert.warn', h('span', `${some(down)} not answering`),
      h('span', 'Clients are served, since the other peers carry on.', hasNoneToSpare(o) && ' One more failure can stop sales, so restart no other node.'),
      h('ol', steps.map(step => h('li', advice(step))))));
  }
  if (o.lost_zone) all.push(h('div.alert.warn', h('span', `Zone ${o.lost_zone} is lost`), h('span', 'The others stand in for it. Its peers move back when it returns.')));
  for (const why of [o.healing_lacks_room, o.healing_lacks_zones]) {
    if (why) all.push(h('div.alert.warn', h('span', 'Healing stops short'), h('span', sentence(why))));
  }
  if (o.outdated) all.push(h('div.alert.warn', h('span', 'May be out of date'), h('span', sentence(o.outdated)), h('span', 'Open the console of another node too.')));
  if (o.returned) all.push(h('div.alert.warn', h('span', 'Lost, but running'), h('span', `${o.returned.why}.`), advice(o.returned.remedy)));
  for (const closed of o.closed_prefixes ?? []) {
    all.push(h('div.alert.warn', h('span', `The prefix ${JSON.stringify(closed.prefix)} is closed`),
      h('span', closed.finished ? `Its ${closed.for} has finished, and clients are refused until it is opened.` : `Clients are refused until its ${closed.for} has finished.`),
      advice('If that command has stopped, see the way out: tutti status')));
  }
  for (const [name, group] of groups(o)) if (group.warning) all.push(h('div.alert.warn', h('span', name), h('span', `It ${group.warning}.`)));
  const warned = new Map();
  for (const n of o.nodes) for (const warning of n.warnings ?? []) warned.set(warning, [...warned.get(warning) ?? [], n.name]);
  for (const [warning, names] of warned) all.push(h('div.alert.warn', h('span', some(names)), sentence(warning)));
  return all;
}

// Only an ensemble that serves has counted its keys.
function holdings({serving, uncounted, keys, bytes: size}) {
  const counted = `${count(keys, 'key')} · ${bytes(size)}`;
  return !uncounted ? counted : serving ? `at least ${counted} (${count(uncounted, 'ensemble')} not counted)` : 'keys unknown';
}

const zoning = o => (o.peers_in ? ` · peers in ${o.peers_in}` : '') + (o.leaders_in ? ` · leaders in ${o.leaders_in}` : '');

function figures(o) {
  const {total, serving} = o.ensembles, up = o.nodes.filter(n => n.up).length;
  const part = (n, all, what, tone) => h('span', h(n < all ? `b.toned.${tone}` : 'b', `${whole(n)} of ${whole(all)}`), ` ${what}`);
  return [part(serving, total, 'ensembles serving', 'bad'), part(up, o.nodes.length, 'nodes up', 'warn'),
    h('span.dim', `${holdings(o.ensembles)} · ${count(o.peers, 'peer')} · lease ${o.lease}${zoning(o)}`),
    ...groups(o).map(([name, group]) => h('span.dim', `${name}: ${whole(group.lag)} behind, by ${group.lag_seconds.toFixed(1)} s`))];
}

export function drawSummary(o) {
  showVerdict(...verdict(o));
  $('about').textContent = `Cluster ${o.cluster}, as seen from ${o.self} every ${o.every_ms / 1000} s`;
  // Replacing an alert that has not changed would drop the selection of its command.
  const fresh = h('div', alerts(o));
  if (fresh.textContent !== $('alerts').textContent) fill($('alerts'), [...fresh.children]);
  fill($('figures'), figures(o));
}
