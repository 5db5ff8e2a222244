// What the page's parts share: making elements, and calling the node.

export const byId = id => document.getElementById(id);

// el makes an element. A child that is not an element becomes text, never markup.
export function el(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// The token lasts as long as the tab, and is sent only in a header.
export const token = {
  get: () => sessionStorage.getItem('token'),
  set: value => sessionStorage.setItem('token', value),
  forget: () => sessionStorage.removeItem('token'),
};

// A 64-bit sum may not fit a JavaScript number, so it keeps its digits as text.
function exactly(_, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) ? context?.source ?? `about ${value}` : value;
}

// call returns the reply, or throws an error that has the refusal's code.
export async function call(path, body) {
  const response = await fetch(path, {
    method: body ? 'POST' : 'GET',
    body: body && JSON.stringify(body),
    headers: token.get() ? {Authorization: `Bearer ${token.get()}`} : {},
    signal: AbortSignal.timeout(10_000),
  });
  const reply = JSON.parse(await response.text(), exactly);
  if (!response.ok) throw Object.assign(new Error(reply.error.message), {code: reply.error.code});
  return reply;
}
