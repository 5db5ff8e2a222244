// What the page's parts share: making elements, and calling the node.

export const byId = id => document.getElementById(id);

// el makes an element. A child that is not an element becomes text, never markup.
export function el(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const whole = n => Math.round(n).toLocaleString('en-US');
export const number = text => el('td', {className: 'number'}, text);

// update makes an element's children like the given ones, and touches only what differs. So a refresh keeps the focus,
// a selection and a click in progress. Children with a data-id are matched by it, and others by their position.
export function update(parent, ...wanted) {
  const identity = (node, i) => node.dataset?.id ?? `${node.nodeName} at ${i}`;
  const present = new Map([...parent.childNodes].map((node, i) => [identity(node, i), node]));
  const children = wanted.map(node => node instanceof Node ? node : new Text(node)).map((node, i) => {
    const old = present.get(identity(node, i));
    present.delete(identity(node, i));
    return old ? patch(old, node) : node;
  });
  const kept = new Set(children);
  [...parent.childNodes].filter(node => !kept.has(node)).forEach(node => node.remove());
  if (children.every((node, i) => parent.childNodes[i] === node)) return;
  // Moving an element takes its focus and selection away, so the others move round the one that has them.
  const inUse = children.findIndex(node => node.contains(document.activeElement) || node.contains(getSelection().anchorNode));
  children.forEach((node, i) => {
    if (i === inUse) {
      while (parent.childNodes[i] !== node) parent.append(parent.childNodes[i]);
    } else if (parent.childNodes[i] !== node) {
      parent.insertBefore(node, parent.childNodes[i] ?? null);
    }
  });
}

function patch(old, model) {
  if (old instanceof Text) {
    if (old.data !== model.data) old.data = model.data;
    return old;
  }
  for (const name of old.getAttributeNames()) {
    if (!model.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const {name, value} of model.attributes) {
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  update(old, ...model.childNodes);
  return old;
}

// withId gives an element the identity by which update follows it.
export function withId(id, element) {
  element.dataset.id = JSON.stringify(id);
  return element;
}

// Text that would be invisible, or that an input field would drop, is written as a JSON string.
export function quoteIfNeeded(text) {
  return /[\p{C}\p{Zl}\p{Zp}]|^["\s]|\s$/u.test(text) ? quote(text) : text;
}

function quote(text) {
  const escape = character => character.split('').map(unit => `\\u${unit.charCodeAt(0).toString(16).padStart(4, '0')}`).join('');
  return JSON.stringify(text).replace(/[\p{C}\p{Zl}\p{Zp}]/gu, escape);
}

const jsonMark = 'json:';

// asTyped returns what to put in an input field so that unquote gives the text.
export function asTyped(text) {
  return quoteIfNeeded(text) !== text || text.startsWith(`${jsonMark}"`) ? jsonMark + quote(text) : text;
}

// unquote takes text as it is typed, unless it is a JSON string after jsonMark. It refuses text that is also how the
// page shows another text.
export function unquote(typed) {
  const marked = typed.startsWith(`${jsonMark}"`);
  const meant = stringOf(marked ? typed.slice(jsonMark.length) : typed);
  if (marked && meant === undefined) throw new Error(`Text that starts with ${jsonMark}" is read as a JSON string, and this is not one`);
  if (marked) return meant;
  if (meant !== undefined && quoteIfNeeded(meant) === typed) {
    throw new Error(`This has two readings: type ${asTyped(meant)} if the quotes only enclose the text, or ${asTyped(typed)} if they are part of it`);
  }
  return typed;
}

function stringOf(json) {
  try {
    return json.startsWith('"') ? JSON.parse(json) : undefined;
  } catch {
    return undefined;
  }
}

// A text field turns a pasted line break into a space, which would ask about another key.
export function pasteExactly(event) {
  const pasted = event.clipboardData.getData('text');
  if (!/[\r\n]/.test(pasted) || !event.target.matches('input')) return;
  event.preventDefault();
  event.target.value = asTyped(pasted);
  event.target.dispatchEvent(new Event('input', {bubbles: true}));
}

export function tableOf(items) {
  const columns = [...new Set(items.flatMap(Object.keys))];
  const cell = (item, name) => el('td', {className: 'key'}, Object.hasOwn(item, name) ? quoteIfNeeded(String(item[name])) : '');
  return el('table', {},
    el('tr', {}, ...columns.map(name => el('th', {}, name))),
    ...items.map(item => el('tr', {}, ...columns.map(name => cell(item, name)))));
}

// setChoices sets a list's choices, and reports whether the chosen one is still among them.
export function setChoices(id, options) {
  const list = byId(id), chosen = list.value, kept = options.some(option => option.value === chosen);
  list.replaceChildren(...options);
  if (kept) list.value = chosen;
  return kept;
}

// The token lasts as long as the tab, and is sent only in a header.
export const token = {
  get: () => sessionStorage.getItem('token'),
  set: value => sessionStorage.setItem('token', value),
  forget: () => sessionStorage.removeItem('token'),
};

// A 64-bit or decimal sum may not fit a JavaScript number, so an answer's numbers keep their digits as text.
function keepDigits(_, value, context) {
  if (typeof value !== 'number') return value;
  return context?.source ?? (Number.isSafeInteger(value) ? value : `about ${value}`);
}

const timeoutMs = 10_000;

// call returns the reply. Its errors are fit to show, and have a code if the node refused.
export async function call(path, body) {
  let response, text;
  try {
    response = await fetch(path, {
      method: body ? 'POST' : 'GET',
      body: body && JSON.stringify(body),
      headers: token.get() ? {Authorization: `Bearer ${token.get()}`} : {},
      signal: AbortSignal.timeout(timeoutMs),
    });
    text = await response.text();
  } catch {
    throw new Error('This node does not answer');
  }
  let reply;
  try {
    reply = JSON.parse(text, body ? keepDigits : undefined);
  } catch {
    reply = {};
  }
  if (reply.error) throw Object.assign(new Error(reply.error.message), {code: reply.error.code});
  if (!response.ok || !Object.keys(reply).length) throw new Error(`Something other than a node answered, with HTTP status ${response.status}`);
  return reply;
}

// warningsOf says why even a complete answer may lack events.
export function warningsOf({refusing_writes: refusing, may_miss_concurrent: racing, stream_lag_ms: lag}) {
  return [
    refusing && 'A shard is refusing writes, so events that were sent may be missing.',
    racing && 'Attempts that raced with this question may be missing.',
    lag && `A stream is ${lag / 1000} s behind.`,
  ].filter(Boolean).map(text => el('p', {className: 'warn'}, text));
}

// fieldsOf returns a schema's fields, with the derived ones.
export const fieldsOf = schema => [...schema.fields ?? [], ...schema.derived?.fields ?? []];
