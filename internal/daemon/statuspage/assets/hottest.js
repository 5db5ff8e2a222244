// The list of the entities that get the most updates.

import {askAbout} from './ask.js';
import {byId, el, number, quoteIfNeeded, update, whole, withId} from './common.js';

const fewShown = 10, manyShown = 100;
const aimingMs = 3000;

let hottest = [];
let limit = fewShown;
let aimedAt = 0; // when the pointer last moved over the list

export function showHottest(nodes) {
  hottest = nodes.flatMap(n => n.hottest ?? []).sort((a, b) => b.updates_per_s - a.updates_per_s);
  showList();
}

// While the user aims at the list, rows keep their places, or a click could land on another key.
function showList() {
  const list = byId('hottest'), type = byId('hot-type').value;
  const matching = hottest.filter(e => !type || e.entity === type);
  byId('hot-more').hidden = matching.length <= fewShown;
  update(byId('hot-more'), `Show ${limit === fewShown ? Math.min(matching.length, manyShown) : fewShown}`);
  let rows = matching.slice(0, limit).map(hotRow);
  const paused = (list.matches(':active') || Date.now() - aimedAt < aimingMs) && list.querySelector('button');
  byId('paused').style.visibility = paused ? 'visible' : 'hidden'; // it keeps its room, so the list doesn't move
  if (paused) {
    rows = [...list.rows].map(old => rows.find(row => row.dataset.id === old.dataset.id) ?? withoutRate(old));
  }
  update(list, ...rows.length ? rows : [el('tr', {}, el('td', {className: 'quiet', colSpan: 4}, 'None stands out.'))]);
}

function showChoice() {
  aimedAt = 0;
  showList();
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
byId('hot-type').onchange = showChoice;
byId('hot-more').onclick = () => {
  limit = limit === fewShown ? manyShown : fewShown;
  showChoice();
};
