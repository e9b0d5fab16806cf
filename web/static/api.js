// The peer's HTTP API, as /api/openapi.json describes it.
import { ask } from './dom.js';
import { parse, stringify } from './exact.js';
import { giveUpAfter, Heartbeat } from './heartbeat.js';
import { inPageTerms } from './wording.js';

export const notAnswering = 'Tidewater is not answering. Is "tidewater serve" still running?';
export const notAboard = 'That needs records which are not aboard, and no station that has them is in reach.';
const notInTime = 'That needs records which are not aboard, and they did not come in time: the link is slow, or the stations that have them are down. Try again.';
const shutOut = 'That needs records which are not aboard, and the stations refuse this member.';

// These wait for a station: as long as the peer will while there is a link, however slow, and only briefly at sea.
// Other reads answer from what is aboard, unless they name a timeout.
const readsOfRecords = ['map', 'query', 'record', 'measure', 'checklist', 'summary', 'flaws', 'credits', 'review'];
const writes = ['commit', 'resolve', 'revert', 'tag', 'revoke', 'taxa/import']; // whose callers can't find out what became of them

export const heartbeat = new Heartbeat();
let link = { online: true }; // as the last status had it
let linked = new AbortController(); // aborts when that link is lost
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

export const outOfReach = () => link.refused ? shutOut : link.online && link.role !== 'station' ? notInTime : notAboard;

/** A link that is only slow is not online at first either. */
export const atSea = () => !link.online && !link.connecting;

/** Says what a request for records is waiting for. */
export const waitingFor = what => link.online ? `Preparing ${what}…` : 'No station is in reach. Looking for these records aboard…';

/** Resolves to the headers and the whole body of an answer, unless the peer goes silent or the body stalls. */
const exchange = (url, init) => heartbeat.watch(async silence => {
  const stall = new AbortController();
  let deadline;
  const progress = () => {
    heartbeat.heard();
    clearTimeout(deadline);
    deadline = setTimeout(() => stall.abort(), giveUpAfter);
  };
  const transform = (bytes, out) => {
    progress();
    out.enqueue(bytes);
  };
  try {
    const signal = AbortSignal.any([silence, stall.signal, init.signal].filter(Boolean));
    const { ok, status, statusText, headers, body } = await fetch(url, { ...init, signal, cache: 'no-store' });
    progress();
    return { ok, status, statusText, headers, blob: await new Response(body.pipeThrough(new TransformStream({ transform })), { headers }).blob() };
  } finally {
    clearTimeout(deadline);
  }
});

/** Says why a request got no answer. A browser refuses to read a file that has changed since it was chosen. */
async function failureToSend(path, { body }) {
  if (body instanceof File && await body.slice(0, 1).arrayBuffer().then(() => false, () => true)) {
    return Object.assign(new Error('The file has changed or moved since you chose it. Choose it again.'), { code: 'file_changed' });
  }
  unanswered++;
  return new Error(notAnswering + (writes.includes(path) ? ' The change may have been saved.' : ''));
}

async function refusal(path, { blob, statusText }) {
  const failure = await blob.text().then(JSON.parse).catch(() => ({ description: statusText }));
  if (failure.code === 'unreachable' && link.online && path !== 'status') await status().catch(() => {}); // it may just have been lost
  // Being out of reach is normal, and the peer's account of what it dialled is for its operator.
  const message = failure.code !== 'unreachable' ? inPageTerms(failure.description) : outOfReach();
  return Object.assign(new Error(message), failure);
}

async function send(path, params, init) {
  const token = localStorage.getItem('token');
  const headers = { ...init.headers, ...token && { Authorization: `Bearer ${String.fromCharCode(...new TextEncoder().encode(token))}` } }; // a header is bytes
  if (atlas && path !== 'status') headers['Tidewater-Atlas'] = atlas; // the status tells the page to reload
  const waits = !params.timeout && readsOfRecords.includes(path);
  const timeout = waits && atSea() ? '2s' : params.timeout;
  const lost = waits && !atSea() && linked.signal;
  const signal = AbortSignal.any([init.signal, lost].filter(Boolean));
  const answer = await exchange(`api/${path}?${queryString({ ...params, timeout })}`, { ...init, headers, signal }).catch(async () => {
    init.signal?.throwIfAborted();
    if (!lost.aborted) throw await failureToSend(path, init);
  });
  if (!answer) return send(path, params, init); // this time as at sea
  atlas ??= answer.headers.get('Tidewater-Atlas');
  if (answer.status === 401 && await (asking ??= askForToken(token))) {
    return send(path, params, init);
  }
  if (!answer.ok) throw await refusal(path, answer);
  return answer;
}

async function call(path, params, init) {
  const text = await (await send(path, params, init)).blob.text();
  init.signal?.throwIfAborted();
  return parse(text);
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

export const get = (path, params = {}, signal) => call(path, params, { signal });

export async function status() {
  link = await get('status');
  if (atSea()) {
    linked.abort();
    linked = new AbortController();
  }
  return link;
}

export const atlasID = () => atlas;

export const hasToken = () => Boolean(localStorage.getItem('token'));

/** The names that roots have. */
export const snapshots = () => Object.keys({ ...link.tags, ...link.shared_tags });

/** The parameters of the difference in a search's records between two roots. */
const between = ({ from, to, ...search }, earlier, later) =>
  ({ ...search, from: earlier, to: later, date_from: from, date_to: to, partial: true });

/** Counts that difference. */
export const changesOf = (...what) => get('diff', { ...between(...what), stat: true });

export const post = (path, body = {}, { signal, timeout } = {}) =>
  call(path, { timeout }, { method: 'POST', headers: { 'Content-Type': 'application/json' }, body: stringify(body), signal });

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

export const upload = (path, params, body, signal) =>
  call(path, params, { method: 'POST', headers: { 'Content-Type': 'application/octet-stream' }, body, signal });

/** Fetches an export. It resolves only once every byte has arrived. */
export async function file(params, path = 'query') {
  const { headers, blob } = await send(path, params, {});
  return { name: headers.get('Content-Disposition')?.match(/filename="(.*)"/)[1], blob, lacks: headers.get('Tidewater-Lacks-For-Obis') };
}
