// The data sets of a search, each with a search that finds it. A title is in no record, but in the credit of an import.
// So the records are grouped by the fields that say whose they are, and each group's credits are read.
import { affordable, costsLittle } from './advice.js';
import * as api from './api.js';
import { basis } from './caveats.js';
import { $, el, link, panel } from './dom.js';
import { plain } from './exact.js';
import { describeFilter } from './filter.js';
import { pagedTable, pagesOf } from './pages.js';

const naming = ['datasetName', 'datasetID', 'datasetKey', 'collectionCode', 'institutionCode'];

/** Returns the conditions that tell a group from all others: on its first name, and on as few more fields as that takes. */
function conditionsFor(group, groups) {
  const has = name => group[name] !== null;
  const fields = [];
  let alike = groups;
  for (const name of [...naming.filter(has), ...naming.filter(name => !has(name))]) {
    const fewer = alike.filter(other => other[name] === group[name]);
    if (fewer.length < alike.length || has(name) && !fields.length) fields.push(name);
    alike = fewer;
  }
  return fields.map(name => has(name) ? `${name}="${group[name]}"` : `_missing=${name}`);
}

/** A summary tells apart some values that no condition does: a blank one from none, and 7 from "7". Those are joined. */
async function groupsOf(search, root) {
  const answer = await api.get('summary', { ...search, root, by: naming.join(',') });
  const joined = new Map();
  for (const group of answer.groups) {
    const names = naming.map(name => [name, group[name]?.length === 0 || !plain(group[name]).trim() ? null : plain(group[name])]);
    const key = JSON.stringify(names);
    joined.set(key, { ...Object.fromEntries(names), records: group.records + (joined.get(key)?.records ?? 0) });
  }
  return { ...answer, groups: [...joined.values()] };
}

const creditsOf = async (filter, root) => (await api.get('credits', { ...filter, root, partial: true })).datasets;
const narrowed = (search, conditions) => ({ ...search, where: [...search.where ?? [], ...conditions] });

/** Resolves to the { filter, records } of the data set with a title, if it is just one group of a search, and cheap to find. */
export async function dataSetTitled(title, search, root) {
  if (!await costsLittle(search)) return;
  const titled = async filter => (await creditsOf(filter, root))
    .reduce((n, d) => d.title?.trim().toLowerCase() === title.toLowerCase() ? n + d.records : n, 0);
  const records = await titled(search);
  const groups = records ? (await groupsOf(search, root)).groups : [];
  for (const group of groups.filter(group => group.records === records)) {
    const filter = narrowed(search, conditionsFor(group, groups));
    if (await titled(filter) === records) return { filter, records };
  }
}

export async function listDataSets(search, root, onSearch) {
  if (!await affordable(search)) return;
  await panel('Data sets', async () => {
    const answer = await groupsOf(search, root);
    const { groups } = answer;
    const row = async group => {
      const conditions = conditionsFor(group, groups);
      const filter = narrowed(search, conditions);
      const datasets = await creditsOf(filter, root);
      const show = () => {
        $('#panel').close();
        onSearch(filter);
      };
      return [datasets.map(d => d.title ?? 'No title').join(' · ') || 'No title', link(describeFilter({ where: conditions }), show), group.records.toLocaleString('en')];
    };
    const nextGroups = pagesOf(groups.toSorted((a, b) => b.records - a.records), 20);
    let page; // that is to come, even after a failure
    const nextRows = async () => {
      const { items, more } = page ??= await nextGroups();
      const rows = await Promise.all(items.map(row));
      page = undefined;
      return { items: rows, more };
    };
    return [...basis(search, answer), el('p', {}, groups.length ? 'Choose one to search for its records.' : 'The rest of this search finds no record either.'),
      ...await pagedTable(['Title', 'Search', 'Records'], nextRows, cells => cells)];
  });
}
