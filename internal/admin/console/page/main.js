// Asks this node for its overview, again and again, and follows the pointer.

import {$, h, fill, short, count, sentence, ensembleName} from './dom.js';
import {drawActivity} from './activity.js';
import {states, drawMap, ensembleAt} from './map.js';
import {describeNodes, drawNodes, nodeCaption} from './nodes.js';
import {drawSide, drawInspector} from './side.js';
import {drawSummary, showVerdict} from './summary.js';
import {drawUsers} from './users.js';

// A node waits a second for a frozen one, and longer in a large cluster.
const patience = () => 4000 + 2 * (overview?.every_ms ?? 0);

let overview, nodes, activity;
// query names the inspected ensemble, and selected is its id. node and pointed are under the pointer.
const view = {mode: 'state', query: undefined, selected: undefined, node: undefined, pointed: undefined};

async function get(path, within = patience()) {
  // An address that holds a password is refused by fetch, and the browser has kept it anyway.
  const response = await fetch(location.origin + location.pathname + path, {signal: AbortSignal.timeout(within)});
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error), {answered: true});
  return body;
}

function caption() {
  const {map} = overview, id = view.pointed;
  if (nodes[view.node]) return nodeCaption(nodes[view.node]);
  if (id === undefined) return 'A cell is an ensemble; brighter is more. Click one to inspect it, or point at a node to see those it leads.';
  const leader = nodes[map.leaders[id]];
  const facts = leader ? [`led by ${leader.name}`, `${short(map.load[id])} requests/s`, count(map.keys[id], 'key')] : [];
  return [ensembleName(id), states[map.states[id]].name, ...facts].join(' · ');
}

function drawEnsembles() {
  if (!overview) return;
  drawMap(overview, view);
  $('caption').textContent = caption();
}

async function inspect(query) {
  view.query = query;
  const found = query && await get(`v1/ensemble?${new URLSearchParams(query)}`).catch(() => undefined);
  if (view.query !== query || !overview) return;
  view.selected = found?.id;
  drawInspector(found, overview);
  drawEnsembles();
}

// What is on the page is then old, so it is greyed, and other nodes' consoles are offered.
function showSilence(error) {
  const link = ({name, addr}) => {
    const [, host, port, httpPort] = addr.match(/^(.*):(\d+)(?:\/\d+\/(\d+))?$/);
    return Object.assign(h('a', name), {href: `${location.protocol}//${host}:${httpPort ?? Number(port) + 2}/`});
  };
  const others = nodes?.filter(n => n.up && n.name !== overview.self).slice(0, 8) ?? [];
  showVerdict('calm', 'No news');
  fill($('silence'), h('div.alert.warn',
    h('span', error.answered ? sentence(error.message) : `${overview?.self ?? 'This node'} is not answering`),
    overview && h('span', `This is the cluster as of ${new Date(overview.at).toLocaleTimeString()}.`),
    others.length && h('span', 'Every node has a console:', others.map(link))));
}

function withdrawVerdict(why) {
  showVerdict('calm', why);
  document.body.classList.add('silent');
}

async function refresh() {
  const late = setTimeout(() => $('silence').hasChildNodes() || withdrawVerdict('Waiting for news'), patience() / 3);
  const fresh = await get('v1/overview').catch(showSilence);
  clearTimeout(late);
  if (document.hidden) return;
  document.body.classList.toggle('silent', !fresh);
  if (!fresh) return;
  const began = performance.now();
  overview = fresh;
  nodes = describeNodes(overview);
  fill($('silence'));
  drawSummary(overview);
  drawNodes(overview, nodes);
  drawSide(overview);
  drawEnsembles();
  performance.clearMeasures();
  performance.measure('draw', {start: began});
  if (view.query) inspect(view.query);
}

// The first answer holds 15 minutes of every node, and so can take a while.
async function refreshActivity() {
  const fresh = await get('v1/activity', 4 * patience()).catch(() => undefined);
  $('activity').classList.toggle('held', !fresh);
  if (fresh) drawActivity(activity = fresh);
}

async function refreshUsers() {
  const fresh = await get('v1/users').catch(() => undefined);
  $('users').classList.toggle('held', !fresh);
  if (fresh) drawUsers(fresh.users);
}

// A page that nobody can see asks for nothing, so its title must not vouch for the cluster.
function noteHidden() {
  if (document.hidden) withdrawVerdict('Not watching');
}

async function repeat(ask, every) {
  for (;;) {
    if (!document.hidden) await ask();
    await new Promise(wake => setTimeout(wake, document.hidden ? 250 : every()));
  }
}

function choose(id) {
  $('key').value = '';
  inspect(id === undefined ? undefined : {id});
}

function press({target}) {
  const id = target.closest('[data-ensemble]')?.dataset.ensemble;
  if (id !== undefined || target.id === 'close') choose(id);
  if (id !== undefined) $('key').scrollIntoView({block: 'nearest'});
}

function point(pointed) {
  view.pointed = pointed;
  if (overview) $('caption').textContent = caption();
}

$('map').onmousemove = event => point(ensembleAt(event));
$('map').onmouseleave = () => point(undefined);
$('map').onclick = event => choose(ensembleAt(event));
$('key').oninput = ({target: {value}}) => inspect(value ? {key: value} : undefined);
$('modes').onclick = ({target}) => {
  view.mode = target.value ?? view.mode;
  for (const button of $('modes').children) button.ariaPressed = button.value === view.mode;
  drawEnsembles();
};
// Buttons are redrawn too often to wait for the pointer to come up. A key's click has no detail.
addEventListener('pointerdown', press);
addEventListener('click', event => event.detail || press(event));
addEventListener('mouseover', ({target}) => {
  const index = target.closest('[data-node]')?.dataset.node, node = index && Number(index);
  if (node === view.node) return;
  view.node = node;
  drawEnsembles();
});
addEventListener('resize', () => {
  drawEnsembles();
  if (activity) drawActivity(activity);
});
document.addEventListener('visibilitychange', noteHidden);

noteHidden();
repeat(refresh, () => overview?.every_ms ?? 1000);
repeat(refreshUsers, () => 2000);
repeat(refreshActivity, () => Math.max(2500, overview?.every_ms ?? 0));
