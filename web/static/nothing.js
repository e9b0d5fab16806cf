// Why a search may have found nothing, and what to try in its place.
import { alternatives, without } from './advice.js';
import { dataSetTitled, listDataSets } from './datasets.js';
import { count, el, link, notify } from './dom.js';
import { depth, depthFields, fieldMeant } from './fields.js';

/** Yields paragraphs about an empty answer. Their links search with `form`. */
export async function* explainNothing({ filter, root, overview: { doubts = [] }, signal }, form) {
  yield el('p', {}, 'No record meets every part of this search.',
    filter.species ? ' A species must be spelled exactly, with its author if the records give one.' : '');
  for (const doubt of doubts) yield el('p', { className: 'advice' }, `${doubt[0].toUpperCase()}${doubt.slice(1)}.`);
  const where = filter.where?.map(withField);
  if (String(where) !== String(filter.where)) {
    yield el('p', {}, 'The table\'s headings are not the names of its fields. Try ',
      link(where.join(' and '), () => form.search({ ...filter, where })));
  }
  if (filter.dataset) {
    yield el('p', { className: 'advice' }, 'A data set is found by the exact datasetName, datasetID or datasetKey in its records. ',
      'Its title may differ from those, and some records have none. To find one by its title: ',
      link('List the data sets', () => listDataSets(without(filter, 'dataset'), root, other => form.search(other, { asked: true }))
        .catch(error => notify(error.message, true))));
    const titled = filter.dataset.length === 1 && await dataSetTitled(filter.dataset[0], without(filter, 'dataset'), root).catch(() => {}); // the list remains
    if (titled) yield el('p', {}, link('The data set with that title', () => form.search(titled.filter)), `: ${count(titled.records, 'record')}`);
  }
  for await (const [text, other, n] of alternatives(filter, form.names, signal)) {
    yield el('p', {}, link(text, () => form.search(other)), `: ${count(n, 'record')}`);
  }
}

/** Puts the field in the place of a heading of the table, with which a condition starts, and all depths in the place of one. */
const withField = condition => condition.replace(/^[^<>=!"']*[^<>=!"'\s](?=\s*(!?)[<>=])/, (name, not) => {
  const field = fieldMeant(name);
  return [depth, ...depthFields].includes(field) ? not ? name : depth : field;
});
