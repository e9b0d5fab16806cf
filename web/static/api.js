// The peer's HTTP API, as /api/openapi.json describes it.
import { ask } from './dom.js';
import { parse, stringify } from './exact.js';
import { inPageTerms } from './wording.js';

let asking; // the one question for a token, however many requests want it
let atlas; // that first answered this page. The peer refuses a request for another than its own

/** How many requests have got no answer. */
export let unanswered = 0;

export function queryString(params) {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(params)) {
    for (const one of [value ?? []].flat()) query.append(name, one);
  }
  return query.toString();
}

async function send(path, params, init) {
  const token = localStorage.getItem('token');
  const headers = { ...init.headers, ...token && { Authorization: `Bearer ${String.fromCharCode(...new TextEncoder().encode(token))}` } }; // a header is bytes
  if (atlas && path !== 'status') headers['Tidewater-Atlas'] = atlas; // the status tells the page to reload
  const response = await fetch(`api/${path}?${queryString(params)}`, { ...init, headers }).catch(error => {
    if (error.name === 'AbortError') throw error;
    unanswered++;
    throw new Error('Tidewater is not answering. Is "tidewater serve" still running?');
  });
  atlas ??= response.headers.get('Tidewater-Atlas');
  if (response.status === 401 && await (asking ??= askForToken(token))) {
    return send(path, params, init);
  }
  if (!response.ok) {
    const failure = await response.json().catch(() => ({ description: response.statusText }));
    // Being out of reach is normal, and the peer's account of what it dialled is for its operator.
    throw Object.assign(new Error(failure.code === 'unreachable' ? 'That needs records which are not aboard, and no station that has them is in reach.' : inPageTerms(failure.description)), failure);
  }
  return response;
}

async function askForToken(refused) {
  const token = await ask(refused ? 'That token was refused. Enter the one that this peer was started with.' : 'This peer needs its access token.',
    'Continue', { input: 'Token', secret: true });
  if (token) {
    localStorage.setItem('token', token);
    asking = undefined;
  }
  return token;
}

export const get = async (path, params = {}, signal) => parse(await (await send(path, params, { signal })).text());

export async function post(path, body = {}) {
  const init = { method: 'POST', headers: { 'Content-Type': 'application/json' }, body: stringify(body) };
  return parse(await (await send(path, {}, init)).text());
}

/**
 * Calls write({ ask: true }), and write({}) if the peer says that it would replace much of others' work and the user agrees.
 * If that has become more or less while the question waited, it asks again. Resolves to undefined if the user declines.
 */
export const askingFirst = (verb, write, agreed) => write({ ask: true }).catch(async error => {
  if (error.code !== 'confirm') throw error;
  if (error.message === agreed) return write({});
  if (!await ask(`Careful: ${error.message}.`, verb)) return undefined;
  return error.parent ? write({ parent: error.parent }) : askingFirst(verb, write, error.message);
});

export async function upload(path, params, body, signal) {
  return parse(await (await send(path, params, { method: 'POST', headers: { 'Content-Type': 'application/octet-stream' }, body, signal })).text());
}

/** Fetches an export. It resolves only once every byte has arrived. */
export async function file(params, path = 'query') {
  const response = await send(path, params, {});
  return { name: response.headers.get('Content-Disposition')?.match(/filename="(.*)"/)[1], blob: await response.blob() };
}
