// Draws a cluster's status.

import {askAbout} from './ask.js';
import {byId, el, withId, quoteIfNeeded, update} from './common.js';

const tones = {healthy: 'good', moving: 'accent', degraded: 'warn', waiting: 'bad'};
const catalogName = 'catalog';
const historyLength = 90;
const hottestShown = 10;
const aimingMs = 3000;

let shownCluster;
let groups = []; // the shards, and then the catalog
let pointedAt; // the index of the group that the detail line describes
let aimedAt = 0; // when the pointer last moved over the list of the hottest

const whole = n => Math.round(n).toLocaleString('en-US');
const sum = (list, of) => list.reduce((total, x) => total + of(x), 0);
const worst = (list, of) => Math.max(0, ...list.map(of));
const millis = ms => ms ? `${Number(ms.toPrecision(2))} ms` : '–';
const lag = ms => ms < 120_000 ? `${(ms / 1000).toFixed(1)} s` : `${whole(ms / 60_000)} min`;
const streamsOf = nodes => nodes.flatMap(n => n.streams ?? []);
const number = text => el('td', {className: 'number'}, text);
const byName = new Intl.Collator('en', {numeric: true}).compare;

function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, n)) / 10));
  const scaled = n / 1024 ** power;
  return `${scaled.toFixed(power && scaled < 10 ? 1 : 0)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][power]}`;
}

// showCluster draws the status, and returns the tone and the words that sum it up.
export function showCluster(status) {
  if (shownCluster !== status.cluster) figures.forEach(figure => figure.history = []);
  shownCluster = status.cluster;
  groups = [...status.shards, {...status.catalog, id: catalogName}];
  update(byId('about'), `cluster ${status.cluster.slice(0, 8)} · schema version ${status.schema_version} · seen from ${status.seen_from}`);
  showFigures(status.nodes);
  showNotes(status.notes ?? []);
  showShards();
  showShardDetail();
  showNodes(status.nodes);
  showHottest(status.nodes);
  return [tones[status.condition], status.summary];
}

const figures = [
  {name: 'Reads a second', format: whole, of: nodes => sum(nodes, n => n.reads_per_s)},
  {name: 'Updates a second', format: whole, of: nodes => sum(nodes, n => n.updates_per_s)},
  {name: 'Read p99, worst node', format: millis, of: nodes => worst(nodes, n => n.read_p99_ms)},
  {name: 'Write p99, worst node', format: millis, of: nodes => worst(nodes, n => n.write_p99_ms)},
  {name: 'Memory, all copies', format: bytes, of: nodes => sum(nodes, n => n.memory_used)},
  {name: 'Stream lag, slowest', format: lag, of: nodes => worst(streamsOf(nodes), s => s.lag_ms), applies: nodes => streamsOf(nodes).length},
].map(figure => ({...figure, history: []}));

function showFigures(nodes) {
  update(byId('figures'), ...figures.filter(({applies}) => !applies || applies(nodes)).map(({name, format, of, history}) => {
    history.push(of(nodes));
    history.splice(0, history.length - historyLength);
    return el('div', {className: 'figure'}, el('span', {className: 'quiet'}, name), el('strong', {}, format(history.at(-1))), sparkline(history));
  }));
}

function sparkline(values) {
  const svg = tag => document.createElementNS('http://www.w3.org/2000/svg', tag);
  const chart = svg('svg'), line = chart.appendChild(svg('polyline')), top = Math.max(...values) || 1;
  chart.setAttribute('viewBox', `0 0 ${Math.max(1, values.length - 1)} 1`);
  chart.setAttribute('preserveAspectRatio', 'none');
  line.setAttribute('points', values.map((value, i) => `${i},${1 - value / top}`).join(' '));
  return chart;
}

function showNotes(notes) {
  byId('notes-section').hidden = !notes.length;
  update(byId('notes'), ...notes.map(note => el('li', {}, note)));
}

// showShards keeps its cells from one refresh to the next, as there may be thousands.
function showShards() {
  const grid = byId('shards');
  if (grid.children.length !== groups.length) grid.replaceChildren(...groups.map(() => el('span', {})));
  groups.forEach((group, i) => grid.children[i].className = `shard ${tones[group.condition]}`);
  // Among healthy shards the busier have a stronger colour, so that a hot one stands out.
  const load = g => g.reads_per_s + g.updates_per_s, most = worst(groups, load);
  groups.forEach((g, i) => grid.children[i].style.opacity = g.condition === 'healthy' && most ? 0.4 + 0.6 * Math.sqrt(load(g) / most) : 1);
  update(byId('legend'), ...Object.entries(tones).map(([condition, tone]) => el('span', {},
    el('span', {className: `shard ${tone}`}), ` ${whole(groups.filter(g => g.condition === condition && g.id !== catalogName).length)} ${condition}`)));
}

function showShardDetail() {
  const hint = 'Point at a shard for its copies. Busier ones have a stronger colour, and the last cell is the catalog.';
  update(byId('shard-detail'), groups[pointedAt] ? describeShard(groups[pointedAt]) : hint);
}

function describeShard(s) {
  return `${s.id === catalogName ? 'The catalog' : `Shard ${s.id}`} is ${s.condition}, on ${s.nodes.join(', ')}; ` +
    `${s.primary ? `primary ${s.primary}, epoch ${s.epoch}` : 'no primary'}, ${bytes(s.bytes)}, ${whole(s.reads_per_s)} reads/s, ${whole(s.updates_per_s)} updates/s.` +
    (s.why ? ` Why: ${s.why}.` : '');
}

function showNodes(nodes) {
  const urgency = n => ['bad', 'warn', 'good'].indexOf(stateOf(n).tone);
  const sorted = nodes.toSorted((a, b) => urgency(a) - urgency(b) || byName(a.zone ?? '', b.zone ?? '') || byName(a.name, b.name));
  update(byId('nodes'), ...sorted.map(n => withId(n.name, nodeRow(
    el('td', {className: 'quiet detail'}, n.zone ?? '–'),
    el('td', {}, el('span', {className: 'name'}, n.name)),
    el('td', {className: 'quiet detail'}, n.addr),
    el('td', {className: stateOf(n).tone}, stateOf(n).words),
    number(n.primaries),
    number(n.copies),
    ...[whole(n.reads_per_s), whole(n.updates_per_s), millis(n.read_p99_ms), millis(n.write_p99_ms)].map(text => number(n.up ? text : '–')),
    el('td', {}, ...n.up ? [el('meter', {value: n.memory_used / n.memory_budget || 0, high: n.memory_short || n.memory_full ? 0 : 0.8}), `${bytes(n.memory_used)} of ${bytes(n.memory_budget)}`] : ['–']),
  ))));
}

// nodeRow gives each cell its column's heading, which a narrow screen shows beside it.
function nodeRow(...cells) {
  const headings = byId('nodes').parentNode.tHead.rows[0].cells;
  cells.forEach((cell, i) => cell.dataset.heading = headings[i].textContent);
  return el('tr', {}, ...cells);
}

function stateOf(n) {
  const [, tone, words] = [
    [n.starting, 'warn', 'starting'],
    [!n.up, 'bad', n.state === 'dead' ? 'dead' : 'silent'],
    [n.disk_full, 'bad', 'disk full'],
    [n.disk_stalled, 'bad', 'disk stalled'],
    [n.memory_full, 'bad', 'memory full'],
    [n.clock_in_doubt, 'bad', 'clock in doubt'],
    [n.memory_short, 'warn', 'memory short'],
    [n.slow, 'warn', 'slow'],
    [n.leaving, 'warn', 'stopping'],
    [n.state === 'draining', 'warn', n.copies ? 'draining' : 'drained'],
    [!n.ready, 'warn', 'not ready'],
    [true, 'good', 'up'],
  ].find(([applies]) => applies);
  return {tone, words};
}

// While the user aims at the list, rows keep their places, or a click could land on another key.
function showHottest(nodes) {
  const hottest = nodes.flatMap(n => n.hottest ?? []).sort((a, b) => b.updates_per_s - a.updates_per_s).slice(0, hottestShown);
  const list = byId('hottest');
  let rows = hottest.map(hotRow);
  const paused = (list.matches(':active') || Date.now() - aimedAt < aimingMs) && list.querySelector('button');
  byId('paused').style.visibility = paused ? 'visible' : 'hidden'; // it keeps its room, so the list doesn't move
  if (paused) {
    rows = [...list.rows].map(old => rows.find(row => row.dataset.id === old.dataset.id) ?? withoutRate(old));
  }
  update(list, ...rows.length ? rows : [el('tr', {}, el('td', {className: 'quiet', colSpan: 4}, 'None stands out.'))]);
}

function hotRow(e) {
  const key = e.key.map(quoteIfNeeded).join(' · ');
  // The Go client can send bytes that JSON can't carry. Asking about what is left of them would give 0.
  const disabled = key.includes('\ufffd');
  const title = disabled ? 'This key is not valid UTF-8. Ask about it through the Go client.' : `Ask about ${key}`;
  return withId([e.entity, e.key], el('tr', {},
    el('td', {}, e.entity),
    el('td', {className: 'fill'}, el('button', {className: 'key', title, disabled, onclick: () => askAbout(e.entity, e.key)}, key),
      el('span', {className: 'warn'}, e.pushed_back ? ' pushed back' : '')),
    el('td', {className: 'number detail'}, e.shard),
    number(whole(e.updates_per_s)),
  ));
}

// withoutRate keeps the row of an entity that has left the list.
function withoutRate(row) {
  const copy = row.cloneNode(true);
  copy.lastChild.textContent = '–';
  return copy;
}

byId('hottest').onpointermove = () => aimedAt = Date.now();
byId('shards').onpointerover = event => {
  if (event.target.parentNode !== byId('shards')) return;
  pointedAt = [...byId('shards').children].indexOf(event.target);
  showShardDetail();
};
