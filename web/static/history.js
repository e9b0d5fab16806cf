// The history of the open record.
import * as api from './api.js';
import { $, age, author, el, unseen, when } from './dom.js';
import { plain } from './exact.js';
import { isMeasurements } from './measurements.js';

let latest = 0; // of the requests, which may be answered out of order

export function closeHistory() {
  latest++;
  $('#history').open = false;
  $('#history ol').replaceChildren();
}

export async function drawHistory(id) {
  const request = ++latest;
  const answer = await api.get('history', { id, partial: true });
  if (request !== latest) return;
  const item = change =>
    el(
      'li',
      {},
      el('div', { className: 'id' }, `${author(change)}, ${when(change.time)}`),
      describeEdit(change),
      change.message ? ` (${change.message.split('\n')[0]})` : '',
    );
  $('#history ol').replaceChildren(...answer.changes.map(item), el('li', {}, unseen(answer), age(answer)));
}

function describeEdit({ root, withdrawn, edit: { op, set = {}, unset = [] } }) {
  if (withdrawn) return op === 'delete' ? 'Took back a row' : 'Took back an edit';
  if (!root && Object.keys(set).length > 3) return `Wrote ${Object.keys(set).length} of its fields`;
  if (op !== 'patch') return op === 'put' ? 'Wrote the whole record' : 'Deleted it';
  const describe = ([name, value]) => (isMeasurements(value) ? `Changed ${name}` : `Set ${name} to ${plain(value)}`);
  return [...Object.entries(set).map(describe), ...unset.map(name => `Cleared ${name}`)].join('; ') || 'Kept it';
}
