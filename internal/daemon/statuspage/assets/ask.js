// The box that asks one question. Its choices come from the schema.

import {forgetValues, showChecks} from './check.js';
import {asTyped, byId, call, el, fieldsOf, setChoices, pasteExactly, tableOf, unquote, update, warningsOf} from './common.js';

const unitsMs = {d: 864e5, h: 36e5, m: 6e4, s: 1e3, ms: 1};

let schema;
let schemaOf; // the cluster and version that it came from
let asked = 0;
let offeredWindow; // what the page last put in the window's field

const entity = () => schema.entities.find(e => e.name === byId('entity').value);
const object = () => entity().objects?.find(o => o.name === byId('object').value);
const keyInputs = () => [...byId('keys').querySelectorAll('input')];

// followSchema keeps as much of the question being typed as the new schema allows.
export async function followSchema(cluster, version) {
  if (schemaOf?.cluster === cluster && schemaOf.version >= version) return;
  schema = await call('v1/schema');
  if (schemaOf?.cluster !== cluster) forgetAnswer();
  schemaOf = {cluster, version: schema.version};
  showChecks(schema);
  if (setChoices('entity', schema.entities.map(e => new Option(e.name, e.name)))) {
    showKeys();
    if (showObjectChoices()) showOptionalFields();
    else showObject();
    followAgo();
  } else {
    showEntity();
  }
}

// askAbout asks about an entity from the list of the hottest. A member or an end left by the last question would give 0.
export function askAbout(name, key) {
  if (!schema.entities.some(e => e.name === name)) return; // it has just been dropped
  if (byId('entity').value !== name) {
    byId('entity').value = name;
    showEntity();
  }
  keyInputs().forEach((input, i) => input.value = asTyped(key[i]));
  byId('member').value = byId('ago').value = '';
  followAgo();
  byId('ask').requestSubmit();
  byId('ask').scrollIntoView({block: 'center'});
}

function showEntity() {
  byId('keys').replaceChildren();
  byId('object').replaceChildren();
  showKeys();
  showObjectChoices();
  showObject();
}

function showKeys() {
  const fieldName = id => fieldsOf(schema).find(f => f.id === id).name;
  update(byId('keys'), ...entity().key.map(id => el('label', {}, fieldName(id), el('input', {required: true, size: 16}))));
}

function showObjectChoices() {
  const {objects, seen_keep_ms: seen} = entity();
  return setChoices('object', [
    ...(objects ?? []).map(o => new Option(o.name, o.name)),
    ...(seen ? ['first', 'last'].map(moment => new Option(`(${moment} seen)`, `seen ${moment}`)) : []),
  ]);
}

function showObject() {
  byId('member').value = byId('ago').value = '';
  byId('window').value = offeredWindow = longestWindow();
  showOptionalFields();
  forgetAnswer();
}

// longestWindow reaches from the window's end back to the oldest data that is kept. The node checks the end's syntax.
function longestWindow() {
  const parts = [...byId('ago').value.matchAll(/([\d.]+)(ms|[smhd])/g)];
  const ago = parts.reduce((total, [, count, unit]) => total + (Math.ceil(count * unitsMs[unit]) || 0), 0);
  const length = Math.max((object()?.keep_ms ?? entity().seen_keep_ms) - ago, object()?.bucket_ms ?? 1);
  const [unit, size] = Object.entries(unitsMs).find(([, size]) => length % size === 0);
  return length / size + unit;
}

// followAgo fits the window to a new end or keep, unless the user has typed a window.
function followAgo() {
  if (byId('window').value === offeredWindow) byId('window').value = offeredWindow = longestWindow();
}

function showOptionalFields() {
  byId('member-label').hidden = object()?.kind !== 'distinct';
  if (byId('member-label').hidden) byId('member').value = '';
  byId('ago-label').hidden = !object() || object().kind === 'distinct';
  if (byId('ago-label').hidden) byId('ago').value = '';
}

// An answer stands only under the question that it answers, so any edit removes it, and any reply still on its way.
function forgetAnswer() {
  byId('answer').replaceChildren();
  asked++;
}

// forgetAnswers removes what the last token was allowed to see.
export function forgetAnswers() {
  forgetAnswer();
  forgetValues();
}

async function ask(event) {
  event.preventDefault();
  const turn = ++asked;
  byId('answer').replaceChildren(el('p', {className: 'quiet'}, 'Asking…'));
  let shown;
  try {
    const question = typedQuestion();
    const listing = object()?.list && !question.member ? [{...question, last: object().list}] : [];
    const [answer, members] = (await call('v1/check', {questions: [question, ...listing]})).answers;
    shown = [...describe(answer), members?.items.length ? tableOf(members.items) : ''];
  } catch (error) {
    shown = [el('p', {className: 'bad'}, `${error.message.replace(/^questions\[0\][.:] ?/, '')}.`)];
  }
  if (turn === asked) byId('answer').replaceChildren(...shown);
}

function typedQuestion() {
  return {
    entity: entity().name,
    key: keyInputs().map(input => unquote(input.value)),
    window: byId('window').value.trim() || longestWindow(),
    ago: byId('ago').value.trim() || undefined,
    member: unquote(byId('member').value) || undefined,
    ...(object() ? {object: object().name} : {seen: byId('object').value.split(' ')[1]}),
  };
}

function describe({value, time, items, from, until, complete, reason, served}) {
  return [
    el('span', {className: 'value'}, items ? `${items.length} ${items.length === 1 ? 'item' : 'items'}` : value ?? time ?? 'none'),
    complete ? '' : el('p', {className: 'warn'}, `Incomplete: ${reason}.`),
    ...warningsOf(served),
    el('p', {className: 'quiet'}, `From ${from}${until ? ` until ${until}` : ''}. Answered at ${new Date().toISOString()} by ${served.node}, as ${served.role} of shard ${served.shard}.`),
    items?.length ? tableOf(items) : '',
  ];
}

byId('entity').onchange = showEntity;
byId('object').onchange = showObject;
byId('ago').oninput = followAgo;
byId('ask').oninput = forgetAnswer;
byId('ask').onpaste = pasteExactly;
byId('ask').onsubmit = ask;
