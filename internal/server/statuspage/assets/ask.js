// The box that asks one question. Its choices come from the schema.

import {byId, call, el} from './common.js';

let schema;
let asked = 0;

const entity = () => schema.entities.find(e => e.name === byId('entity').value);
const object = () => entity().objects?.find(o => o.name === byId('object').value);

export async function followSchema(version) {
  if (schema?.version >= version) return;
  schema = await call('v1/schema');
  byId('entity').replaceChildren(...schema.entities.map(e => new Option(e.name)));
  showEntity();
}

// askAbout fills in an entity, as from the list of the hottest.
export function askAbout(name, key) {
  byId('entity').value = name;
  showEntity();
  byId('keys').querySelectorAll('input').forEach((input, i) => input.value = key[i]);
  byId('ask').requestSubmit();
}

function showEntity() {
  const {key, objects, seen_keep_ms: seen} = entity();
  const fieldName = id => schema.fields.find(f => f.id === id).name;
  byId('keys').replaceChildren(...key.map(id => el('label', {}, fieldName(id), el('input', {required: true, size: 16}))));
  byId('object').replaceChildren(
    ...(objects ?? []).map(o => new Option(o.name)),
    ...(seen ? ['first', 'last'].map(moment => new Option(`(${moment} seen)`, `seen ${moment}`)) : []),
  );
  showObject();
}

function showObject() {
  const keep = object()?.keep_ms ?? entity().seen_keep_ms;
  const [unit, size] = Object.entries({d: 864e5, h: 36e5, m: 6e4, s: 1e3, ms: 1}).find(([, size]) => keep % size === 0);
  byId('window').value = keep / size + unit;
  byId('member').value = '';
  byId('member-label').hidden = object()?.kind !== 'distinct';
  byId('answer').replaceChildren();
  asked++;
}

async function ask(event) {
  event.preventDefault();
  const question = {
    entity: entity().name,
    key: [...byId('keys').querySelectorAll('input')].map(input => input.value),
    window: byId('window').value.trim() || undefined,
    member: byId('member').value || undefined,
    ...(object() ? {object: object().name} : {seen: byId('object').value.split(' ')[1]}),
  };
  const turn = ++asked;
  const shown = await call('v1/check', {questions: [question]})
    .then(reply => describe(reply.answers[0]))
    .catch(error => [el('p', {className: 'bad'}, error.message.replace(/^questions\[0\][.:] ?/, ''))]);
  if (turn === asked) byId('answer').replaceChildren(...shown); // a slow reply must not pass for a later question's
}

function describe({value, time, items, from, complete, reason, served}) {
  return [
    el('span', {className: 'value'}, items ? `${items.length} ${items.length === 1 ? 'item' : 'items'}` : value ?? time ?? 'none'),
    complete ? '' : el('p', {className: 'warn'}, `Incomplete: ${reason}.`),
    el('p', {className: 'quiet'}, `From ${from}. Answered by ${served.node}, as ${served.role} of shard ${served.shard}.`),
    items?.length ? tableOf(items) : '',
  ];
}

function tableOf(items) {
  const columns = [...new Set(items.flatMap(Object.keys))];
  const cell = (item, name) => el('td', {className: 'key'}, Object.hasOwn(item, name) ? item[name] : '');
  return el('table', {},
    el('tr', {}, ...columns.map(name => el('th', {}, name))),
    ...items.map(item => el('tr', {}, ...columns.map(name => cell(item, name)))));
}

byId('entity').onchange = showEntity;
byId('object').onchange = showObject;
byId('ask').onsubmit = ask;
