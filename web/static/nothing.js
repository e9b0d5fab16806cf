// Why a search may have found nothing, and what to try in its place.
import { alternatives, without } from './advice.js';
import { count, el, link } from './dom.js';
import { isNumeral } from './exact.js';
import { depth, depthFields, fieldCalled } from './fields.js';
import { describeDepths } from './filter.js';
import { summary } from './reports.js';
import { inPageTerms } from './wording.js';

const ends = { '>': ['min_depth'], '<': ['max_depth'], '=': ['min_depth', 'max_depth'] };

/** Yields paragraphs about an empty answer. Their links search with `form`. */
export async function* explainNothing({ filter, root, overview: { doubts = [] }, signal }, form) {
  yield el('p', {}, 'No record meets every part of this search.',
    filter.species ? ' A species must be spelled exactly, with its author if the records give one.' : '');
  for (const doubt of doubts) yield el('p', { className: 'advice' }, `${doubt[0].toUpperCase()}${inPageTerms(doubt).slice(1)}.`);
  const [words, meant] = reworded(filter);
  if (words) yield el('p', {}, 'A condition names one field, and not a column of the table. Try ', link(words, () => form.search(meant)));
  if (filter.dataset) {
    yield el('p', { className: 'advice' }, 'A data set is found by the exact datasetName, datasetID or datasetKey in its records. ',
      'The title in its credit, and the start of its ids, may differ from those, and some records have none. ',
      link('List the data sets', () => summary({ ...without(filter, 'dataset'), root }, 'datasetName,datasetID,datasetKey')));
  }
  for await (const [text, other, n] of alternatives(filter, form.names, signal)) {
    yield el('p', {}, link(text, () => form.search(other)), `: ${count(n, 'record')}`);
  }
}

/** Returns what conditions that start with a heading of the table, or with a depth, may have meant: in words, and as a filter. */
function reworded(filter) {
  const [where, depths, words] = [[], {}, []];
  for (const condition of filter.where ?? []) {
    const [, name = '', operator, value] = condition.match(/^\s*([^<>=!"']+?)\s*([<>!]?=|[<>])(.*)/) ?? [];
    const field = fieldCalled(name) ?? name;
    if (field !== depth && !depthFields.includes(field)) {
      where.push(condition.replace(name, field));
      if (field !== name) words.push(where.at(-1));
    } else if (operator === '!=' || !isNumeral(value.trim())) where.push(condition);
    else for (const end of ends[operator[0]]) depths[end] = value.trim();
  }
  const meant = { ...filter, ...depths, where };
  return [[...words, Object.keys(depths).length && describeDepths(meant)].filter(Boolean).join(' and '), meant];
}
