// The box that asks one question, or about all of an entity's objects. Its choices come from the schema.

import {forgetValues, showChecks} from './check.js';
import {asTyped, byId, call, el, fieldsOf, setChoices, pasteExactly, tableOf, unquote, update, warningsOf} from './common.js';

const unitsMs = {d: 864e5, h: 36e5, m: 6e4, s: 1e3, ms: 1};
const allObjects = 'all objects'; // no object's name has a space

let schema;
let schemaOf; // the cluster and version that it came from
let asked = 0;
let offeredWindow; // what the page last put in the window's field

const entity = () => schema.entities.find(e => e.name === byId('entity').value);
const object = () => entity().objects?.find(o => o.name === byId('object').value);
const asksAll = () => byId('object').value === allObjects;
const keyInputs = () => [...byId('keys').querySelectorAll('input')];

// followSchema keeps as much of the question being typed as the new schema allows.
export async function followSchema(cluster, version) {
  if (schemaOf?.cluster === cluster && schemaOf.version >= version) return;
  schema = await call('v1/schema');
  forgetAnswer(); // the question may change below
  schemaOf = {cluster, version: schema.version};
  showChecks(schema);
  setChoices('hot-type', [new Option('(all)', ''), ...schema.entities.map(e => new Option(e.name, e.name))]);
  if (setChoices('entity', schema.entities.map(e => new Option(e.name, e.name)))) {
    showKeys();
    if (showObjectChoices()) showOptionalFields();
    else showObject();
    followAgo();
  } else {
    showEntity();
  }
}

// askAbout asks about an entity from the list of the hottest. Any one object might give 0, so it asks about all.
export async function askAbout(name, key) {
  if (!schema.entities.some(e => e.name === name)) return; // it has just been dropped
  byId('answer').style.minHeight = `${byId('answer').offsetHeight}px`; // a shorter page would move the list
  if (byId('entity').value !== name) {
    byId('entity').value = name;
    showEntity();
  }
  keyInputs().forEach((input, i) => input.value = asTyped(key[i]));
  byId('object').value = allObjects;
  showObject();
  const answered = ask();
  bringIntoView();
  await answered;
  bringIntoView(); // the answer has made the page longer
}

// Beside the list, the question is in view already, and a scroll would take the list from under the pointer.
function bringIntoView() {
  const isBelowList = byId('ask').closest('section').offsetTop > byId('hottest').closest('section').offsetTop;
  if (isBelowList) byId('ask').scrollIntoView({block: 'start'});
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
    new Option(`(${allObjects})`, allObjects),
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
  return duration(Math.max((object()?.keep_ms ?? entity().seen_keep_ms ?? 0) - ago, object()?.bucket_ms ?? 1));
}

function duration(length) {
  const [unit, size] = Object.entries(unitsMs).find(([, size]) => length % size === 0);
  return length / size + unit;
}

// followAgo fits the window to a new end or keep, unless the user has typed a window.
function followAgo() {
  if (byId('window').value === offeredWindow) byId('window').value = offeredWindow = longestWindow();
}

function showOptionalFields() {
  byId('window-label').hidden = asksAll();
  byId('member-label').hidden = object()?.kind !== 'distinct';
  if (byId('member-label').hidden) byId('member').value = '';
  byId('ago-label').hidden = !object() || object().kind === 'distinct' || !!object().table;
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
  event?.preventDefault();
  const turn = ++asked;
  byId('answer').replaceChildren(el('p', {className: 'quiet'}, 'Asking…'));
  let shown;
  try {
    shown = await (asksAll() ? askAll() : askOne());
  } catch (error) {
    shown = [el('p', {className: 'bad'}, `${error.message.replace(/^questions\[0\][.:] ?/, '')}.`)];
  }
  if (turn === asked) byId('answer').replaceChildren(...shown);
}

async function askOne() {
  const question = typedQuestion();
  const listing = object()?.list && !question.member ? [{...question, last: object().list}] : [];
  const [answer, members] = (await call('v1/check', {questions: [question, ...listing]})).answers;
  if (!members?.items.length) return describe(answer);
  const table = tableOf(members.items);
  if (members.items.length < answer.value) table.createCaption().append(`The newest ${members.items.length} of ${answer.value} members`);
  return [...describe(answer), table];
}

// askAll asks about each object over all that it keeps, as "lately ask" does without an object.
async function askAll() {
  const {name, objects, seen_keep_ms: seenKeep} = entity(), {key} = typedQuestion();
  const questions = [
    ...(objects ?? []).map(o => ({object: o.name, window: duration(o.keep_ms)})),
    ...(seenKeep ? ['first', 'last'].map(seen => ({seen, window: duration(seenKeep)})) : []),
  ].map(question => ({entity: name, key, ...question}));
  const {answers} = await call('v1/check', {questions, partial: true});
  const describeValue = answer => answer.error ? [el('span', {className: 'bad'}, `${answer.error.message}.`)] : valueOf(answer);
  const rows = questions.map(({object, seen, window}, i) => el('tr', {},
    el('td', {}, object ?? `(${seen} seen)`), el('td', {className: 'quiet'}, window), el('td', {}, ...describeValue(answers[i]))));
  const served = answers.filter(answer => !answer.error).map(answer => answer.served);
  return [
    el('table', {}, el('tr', {}, ...['Object', 'Window', 'Value'].map(heading => el('th', {}, heading))), ...rows),
    ...warningsOf(Object.fromEntries(served.flatMap(Object.entries).filter(([, flag]) => flag))),
    served.length ? el('p', {className: 'quiet'}, describeServer(served[0])) : '',
  ];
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

function valueOf({value, time, items, complete, reason}) {
  return [
    el('span', {className: 'value'}, items ? `${items.length} ${items.length === 1 ? 'item' : 'items'}` : value ?? time ?? 'none'),
    complete ? '' : el('p', {className: 'warn'}, `Incomplete: ${reason}.`),
  ];
}

const describeServer = ({node, role, shard}) => `Answered at ${new Date().toISOString()} by ${node}, as ${role} of shard ${shard}.`;

function describe(answer) {
  const {items, from, until, served} = answer;
  return [
    ...valueOf(answer),
    ...warningsOf(served),
    el('p', {className: 'quiet'}, `From ${from}${until ? ` until ${until}` : ''}. ${describeServer(served)}`),
    items?.length ? tableOf(items) : '',
  ];
}

byId('entity').onchange = showEntity;
byId('object').onchange = showObject;
byId('ago').oninput = followAgo;
byId('ask').oninput = forgetAnswer;
byId('ask').onpaste = pasteExactly;
byId('ask').onsubmit = ask;
