// Long lists, a page at a time. A source of pages is a function that resolves to the next { items, more }.
// If it fails, it can be called again for the same page.
import * as api from './api.js';
import { action, el, table, tableRow } from './dom.js';

/** Resolves to a table of the first page, and a button that adds the next for as long as there is one. */
export async function pagedTable(headings, nextPage, cellsOf) {
  const first = await nextPage();
  const rows = table(headings, first.items.map(cellsOf));
  const button = action('Show more', async () => {
    const { items, more } = await nextPage();
    rows.tBodies[0].append(...items.map(item => tableRow(headings, cellsOf(item))));
    footer.hidden = !more;
  });
  const footer = el('p', { hidden: !first.more }, button);
  return [rows, footer];
}

/** The pages of a list that is all here. */
export function pagesOf(list, size) {
  let end = 0;
  return async () => ({ items: list.slice(end, (end += size)), more: end < list.length });
}

/** Resolves to the first answer of an endpoint that takes skip, and to its pages. params must name a root. */
export async function windows(path, params, list = path) {
  const first = await api.get(path, params);
  let skip = 0;
  const pages = async () => {
    const answer = skip ? await api.get(path, { ...params, skip }) : first;
    skip += answer[list].length;
    return { items: answer[list], more: skip < answer.count };
  };
  return { first, pages };
}

/** Likewise for the pending records. They are of no one root, so each page goes on from the id at which the last ended. */
export async function pendingPages(limit = 200) {
  const first = await api.get('pending', { limit });
  let after;
  const pages = async () => {
    const { pending, count } = after ? await api.get('pending', { limit, after }) : first;
    after = pending.at(-1)?.id;
    return { items: pending, more: pending.length < count };
  };
  return { first, pages };
}

/**
 * Likewise for the head's commits. A log can only be read from its start, so twice as much is read whenever what is here
 * runs out. The peer downloads no commit twice, and all the reading comes to at most four times what is shown.
 */
export async function commitPages(size = 50) {
  const { root, stale } = await api.get('status');
  const read = limit => api.get('log', { root, limit: limit + 1, partial: true });
  const first = { ...(await read(size)), stale };
  let [{ commits }, limit, end] = [first, size, 0];
  const pages = async () => {
    if (end === limit) [{ commits }, limit] = [await read(2 * limit), 2 * limit];
    return { items: commits.slice(end, (end += size)), more: end < commits.length };
  };
  return { first, pages };
}
