// What else can be asked of the search that is shown: its checklist, a summary, its flaws, its changes and its credits.
import * as api from './api.js';
import { ask, count, el, link, panel, save, table, unseen } from './dom.js';
import { isNumeral, plain } from './exact.js';
import { pagedTable, pagesOf, windows } from './pages.js';
import { inPageTerms } from './wording.js';
import { showRules } from './rules.js';

const pageSize = 1000;

// A spreadsheet would run a name that starts like a formula, even in quotes.
const csvCell = value => isNumeral(value) ? `"${value}"` : `"${String(value).replace(/^\s*[-=+@]/, "'$&").replaceAll('"', '""')}"`;
const saveAsCSV = (name, rows) => link('Save as CSV', () => save(name, new Blob([rows.map(row => `${row.map(csvCell).join(',')}\n`).join('')])));

export const reports = {
  checklist: search => checklist(search, false),
  years: search => checklist(search, true),
  summary: search => summary(search, { by: 'year' }),

  flaws: (search, onRecord) => panel('Flaws', async () => {
    const { first: { count: total }, pages } = await windows('flaws', { ...search, absences: 'include', limit: pageSize });
    return [el('p', {}, total ? `${count(total, 'value')} can't be right. ` : 'This search has no flawed values. ',
      'No search by area or date finds a record whose position or date is impossible.'),
    ...await pagedTable(['Record', 'Field', 'Value', 'Problem'], pages, f => [link(f.id, () => onRecord(f.id)), f.field, f.value, f.problem])];
  }),

  rules: showRules,

  changes: async ({ root, ...search }) => {
    const since = await ask('Since which snapshot? Give its name, or its root.', 'Compare', { input: 'Snapshot' });
    if (!since) return;
    await panel(`Changes since ${since}`, async () => {
      const stat = await api.changesOf(search, since, root);
      return [unseen(stat), el('p', {}, `${count(stat.added, 'record')} added, ${stat.removed} removed and ${stat.changed} changed.`),
        table(['Field', 'Records changed'], Object.entries(stat.fields))];
    });
  },

  credits: search => panel('Data sets and licences', async () => {
    const { datasets, incomplete } = await api.get('credits', { ...search, partial: true });
    return [el('p', {}, datasets.length ? 'Every download of this search carries these.' : 'No record of this search is known to have been imported with a credit.',
      incomplete ? ' Some may be missing, as no station is in reach.' : ''),
    ...datasets.map(d => el('section', { className: 'conflict' }, el('h3', {}, d.title ?? 'No title'), el('p', { className: 'id' }, count(d.records, 'record')),
      el('p', {}, d.licence ?? 'No licence is given.'), el('p', {}, d.citation ? `Cite as: ${d.citation}` : '')))];
  }),
};

const checklist = (search, byYear) => panel(byYear ? 'Checklist by year' : 'Checklist', async () => {
  const { checklist: lines, unnamed } = await api.get('checklist', { ...search, by_year: byYear });
  const headings = ['Species', ...byYear ? ['Year'] : [], 'Records', 'Of which absences'];
  const rows = lines.map(line => [line.scientificName, ...byYear ? [line.year ?? 'No date'] : [], line.records, line.absences ?? 0]);
  return [el('p', {}, count(new Set(lines.map(line => line.scientificName)).size, 'name'), unnamed ? `, and ${count(unnamed, 'record')} with none. ` : '. ',
    saveAsCSV('checklist.csv', [headings, ...rows])),
  ...await pagedTable(headings, pagesOf(rows, pageSize), row => row)];
});

const figures = { sum: 'Sum of', mean: 'Mean of', min: 'Least', max: 'Greatest' };
const besides = { _unit: 'Unit of', _n: 'Numbers in', _not_numbers: 'Left out of' };

export const summary = (search, asked) => panel('Summary', async () => {
  const input = (name, label, placeholder = '') => el('label', { className: 'field' }, el('span', { className: 'label' }, label),
    el('input', { name, value: asked[name] ?? '', placeholder, autocapitalize: 'off', spellcheck: false }));
  const onsubmit = event => {
    event.preventDefault();
    summary(search, Object.fromEntries([...new FormData(event.target)].map(([name, text]) => [name, text.trim()]).filter(([, text]) => text)));
  };
  const chooser = el('form', { onsubmit }, input('by', 'Count by year, month, cell:DEGREES or fields, such as datasetName, year'),
    el('div', { className: 'row' }, input('sum', figures.sum, 'individualCount'), input('mean', figures.mean, 'measurement:length')),
    el('div', { className: 'row' }, input('min', figures.min), input('max', figures.max)), el('button', {}, 'Show counts'));
  const answer = await api.get('summary', { ...search, ...asked }).catch(error => ({ error }));
  if (answer.error) return [chooser, el('p', { className: 'error' }, answer.error.message)];
  const columns = new Map(); // what each heading reads of a group
  for (const group of answer.groups) {
    for (const [name, value] of Object.entries(group)) {
      const words = asked[name] && Object.hasOwn(figures, name) ? figures[name] : Object.hasOwn(besides, name) && besides[name];
      if (!words) columns.set(name, g => g[name]);
      else for (const field of Object.keys(value)) columns.set(`${words} ${field}`, g => g[name]?.[field]);
    }
  }
  const headings = [...columns.keys()];
  const rows = answer.groups.map(group => headings.map(name => plain(columns.get(name)(group))));
  return [chooser, el('p', {}, `${count(answer.count, 'record')} in ${count(rows.length, 'group')}. `, saveAsCSV('summary.csv', [headings, ...rows])),
    ...(answer.unjudged ?? []).map(({ message }) => el('p', { className: 'advice' }, inPageTerms(message))),
    ...await pagedTable(headings, pagesOf(rows, pageSize), row => row)];
});
