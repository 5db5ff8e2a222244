// Draws a cluster's status.

import {byId, el, number, whole, withId, update} from './common.js';
import {showHottest} from './hottest.js';

const tones = {healthy: 'good', moving: 'accent', degraded: 'warn', waiting: 'bad'};
const catalogName = 'catalog';
const historyLength = 90;

let shownCluster;
let groups = []; // the shards, and then the catalog
let pointedAt; // the index of the group that the detail line describes

const sum = (list, of) => list.reduce((total, x) => total + of(x), 0);
const worst = (list, of) => Math.max(0, ...list.map(of));
const millis = ms => ms ? `${Number(ms.toPrecision(2))} ms` : '–';
const lag = ms => ms < 120_000 ? `${(ms / 1000).toFixed(1)} s` : `${whole(ms / 60_000)} min`;
const streamsOf = nodes => nodes.flatMap(n => n.streams ?? []);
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
  showFigures(status);
  showNotes(status.notes ?? []);
  showGaps(status.gaps ?? []);
  showShards();
  showShardDetail();
  showNodes(status.nodes);
  showHottest(status.nodes);
  return [status.lacks_events && status.condition !== 'waiting' ? 'warn' : tones[status.condition], status.summary];
}

const figures = [
  {name: 'Reads a second', format: whole, of: nodes => sum(nodes, n => n.reads_per_s)},
  {name: 'Updates a second', format: whole, of: nodes => sum(nodes, n => n.updates_per_s)},
  {name: 'Read p99, worst node', format: millis, of: nodes => worst(nodes, n => n.read_p99_ms)},
  {name: 'Write p99, worst node', format: millis, of: nodes => worst(nodes, n => n.write_p99_ms)},
  {name: 'Memory, all copies', format: bytes, of: nodes => sum(nodes, n => n.memory_used)},
  {name: 'Stream lag, slowest', format: lag, of: nodes => worst(streamsOf(nodes), s => s.lag_ms), applies: nodes => streamsOf(nodes).length},
  {name: 'Standby lag, slowest', format: lag, of: (_, status) => status.standby_lag_ms, applies: (_, status) => 'standby_lag_ms' in status},
].map(figure => ({...figure, history: []}));

function showFigures(status) {
  update(byId('figures'), ...figures.filter(({applies}) => !applies || applies(status.nodes, status)).map(({name, format, of, history}) => {
    history.push(of(status.nodes, status));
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

function showGaps(gaps) {
  byId('gaps-section').hidden = !gaps.length;
  update(byId('gaps'), ...gaps.map(gap => el('li', {},
    el('strong', {className: 'warn'}, gap.code + (gap.source ? ` of ${gap.source}` : '')),
    `, from ${gap.from ?? 'the start'} to ${gap.until ?? 'now'}, flags ${Number((100 * gap.flagged_share).toPrecision(3))}% of reads. ` +
    `It can touch ${gap.objects?.join(', ') ?? 'every object'}, of ${gap.all_entities ? 'all' : 'some'} entities.`,
    el('p', {}, el('code', {}, gap.command ?? ''), ` ${gap.advice ?? ''}`))));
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

function pointAt(index) {
  const cells = byId('shards').children;
  cells[pointedAt]?.removeAttribute('aria-current');
  pointedAt = Math.min(Math.max(index, 0), cells.length - 1);
  cells[pointedAt].setAttribute('aria-current', 'true');
  showShardDetail();
}

function showShardDetail() {
  const hint = 'Point at a shard, or choose one with the arrow keys, for its copies. Busier ones have a stronger colour, and the last cell is the catalog.';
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
  update(byId('node-count'), `${whole(nodes.filter(n => n.up).length)} of ${whole(nodes.length)} up`);
  update(byId('nodes'), ...sorted.map(n => withId(n.name, nodeRow(
    el('td', {className: n.zone ? 'quiet' : 'quiet no-zone'}, n.zone ?? '–'),
    el('td', {}, el('span', {className: 'name'}, n.name)),
    el('td', {className: 'quiet detail'}, n.addr),
    el('td', {className: stateOf(n).tone}, stateOf(n).words),
    number(n.primaries),
    number(n.copies),
    ...[whole(n.reads_per_s), whole(n.updates_per_s), millis(n.read_p99_ms), millis(n.write_p99_ms)].map(text => number(n.up ? text : '–')),
    el('td', {}, ...n.up ? [memoryBar(n), `${bytes(n.memory_used)} of ${bytes(n.memory_budget)}`] : ['–']),
  ))));
}

// A meter whose optimum lies below low is green up to low, amber up to high, and red beyond. It turns amber when LatelyMemoryHigh would
// warn. The node's own word moves the limits down, to just above the optimum.
function memoryBar(n) {
  const atOnce = 1e-9, refusesFrom = n.memory_refuses_from ?? n.memory_budget * 7 / 8;
  const low = n.memory_short || n.memory_full ? atOnce : 0.9 * refusesFrom / n.memory_budget || 0, high = n.memory_full ? atOnce : 1;
  const title = `Some events are refused from ${bytes(refusesFrom)}`;
  return el('meter', {value: n.memory_used / n.memory_budget || 0, optimum: 0, low, high, title});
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

byId('shards').onpointerover = event => {
  if (event.target.parentNode !== byId('shards')) return;
  pointAt([...byId('shards').children].indexOf(event.target));
};
byId('shards').onfocus = () => pointAt(pointedAt ?? 0);
byId('shards').onkeydown = event => {
  const cells = [...byId('shards').children], row = cells.filter(cell => cell.offsetTop === cells[0].offsetTop).length;
  const step = {ArrowLeft: -1, ArrowRight: 1, ArrowUp: -row, ArrowDown: row, Home: -Infinity, End: Infinity}[event.key];
  if (!step || event.altKey || event.metaKey) return;
  event.preventDefault();
  pointAt(pointedAt + step);
};
