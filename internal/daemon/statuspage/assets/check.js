// The box that runs a named check. It never saves the event.

import {byId, call, el, fieldsOf, withId, setChoices, pasteExactly, tableOf, unquote, update, warningsOf} from './common.js';

let schema;
let asked = 0;

const check = () => schema.checks?.find(c => c.name === byId('check-name').value);

// showChecks keeps the chosen check, and what has been typed, as far as the new schema allows.
export function showChecks(next) {
  schema = next;
  byId('check-section').hidden = !schema.checks;
  setChoices('check-name', (schema.checks ?? []).map(c => new Option(c.name, c.name)));
  showFields();
}

// showFields offers each field from which the check takes a key or a member, or that one of its expressions reads.
function showFields() {
  const ownKey = name => schema.entities.find(e => e.name === name).key.map(id => fieldsOf(schema).find(f => f.id === id).name);
  const askedWith = value => value.entity ? [...value.over ? [] : value.key ?? ownKey(value.entity), value.member] : [];
  const fields = new Set((check()?.values ?? []).flatMap(value => [...askedWith(value), ...eventFieldsOf(value)]).flatMap(sourcesOf));
  fields.delete(undefined);
  const field = name => withId(name, el('label', {}, name, el('input', {size: 16})));
  update(byId('check-fields'), ...[...fields].map(field));
  forgetValues();
}

// sourcesOf returns the fields that a sender gives for a field. A derived one reads only those that are listed before it.
function sourcesOf(name) {
  const names = new Set([name]);
  for (const {name: derived, derive} of fieldsOf(schema).reverse()) {
    if (!derive || !names.delete(derived)) continue;
    const withoutFunctions = derive.replace(/[\p{L}\p{N}_]+\s*\(/gu, '(');
    const words = [...withoutFunctions.split(/[^\p{L}\p{N}_]+/u), ...derive.split(/['"]/)];
    fieldsOf(schema).filter(f => words.includes(f.name)).forEach(f => names.add(f.name));
  }
  return [...names];
}

function eventFieldsOf({expr, over, reduce = over?.reduce ?? {}}) {
  const sources = [expr, reduce.of, reduce.if, reduce.until].join(' ');
  return [...sources.matchAll(/\bevent\s*(?:\.\s*([\p{L}\p{N}_]+)|\[\s*['"]([^'"]+))/gu)].map(match => match[1] ?? match[2]);
}

export function forgetValues() {
  byId('check-values').replaceChildren();
  asked++;
}

async function run(event) {
  event.preventDefault();
  const turn = ++asked;
  byId('check-values').replaceChildren(el('p', {className: 'quiet'}, 'Asking…'));
  let shown;
  try {
    const labels = [...byId('check-fields').children];
    const fields = Object.fromEntries(labels.map(label => [label.firstChild.data, unquote(label.control.value)]));
    if (fields.time) checkTime(fields.time);
    shown = describe(await call(`v1/checks/${encodeURIComponent(check().name)}`, {event: fields, save: 'no', partial: true}));
  } catch (error) {
    shown = [el('p', {className: 'bad'}, `${error.message}.`)];
  }
  if (turn === asked) byId('check-values').replaceChildren(...shown);
}

// checkTime refuses a mistyped time. A node would run the check, since an event that isn't saved needs no valid time.
function checkTime(typed) {
  const [, day] = /^(\d{4}-\d\d-\d\d)[T ]\d\d:\d\d:\d\d(\.\d+)?(Z|[+-]\d\d(:?\d\d)?)$/i.exec(typed) ?? [];
  const isDay = day && new Date(day).toJSON()?.startsWith(day); // a Date moves February 30 into March
  const ms = isDay ? Date.parse(day) : Number(/^\d+$/.exec(typed));
  if (!(ms >= 1e11 && ms < 1e14)) {
    throw new Error(`time: ${JSON.stringify(typed)} is neither RFC 3339 with an offset, as in 2027-01-05T10:00:00Z, nor Unix milliseconds`);
  }
}

function describe({shadow, schema_version: version, at, ...served}) {
  return [
    ...describeValues(served),
    ...shadow ? [el('p', {className: 'quiet'}, 'Shadow values, which callers don’t rely on:'), ...describeValues(shadow)] : [],
    el('p', {className: 'quiet'}, `By schema version ${version}, at ${at}.`),
  ];
}

function describeValues({values, incomplete, errors = {}, ...flags}) {
  const row = (name, ...cells) => el('tr', {}, el('td', {}, name), el('td', {}, ...cells));
  const note = name => Object.hasOwn(incomplete, name) ? el('span', {className: 'warn'}, ` Incomplete: ${incomplete[name]}.`) : '';
  return [
    el('table', {},
      ...Object.entries(errors).map(([name, error]) => row(name, el('span', {className: 'bad'}, `${error.message}.`))),
      ...Object.entries(values).map(([name, value]) => row(name, describeValue(value), note(name)))),
    ...warningsOf(flags),
  ];
}

function describeValue(value) {
  if (value === null) return el('span', {className: 'quiet'}, 'none');
  if (!Array.isArray(value)) return String(value);
  const count = `${value.length} ${value.length === 1 ? 'item' : 'items'}`;
  return value.length ? el('details', {}, el('summary', {}, count), tableOf(value)) : count;
}

byId('check-name').onchange = showFields;
byId('check').oninput = forgetValues;
byId('check').onpaste = pasteExactly;
byId('check').onsubmit = run;
