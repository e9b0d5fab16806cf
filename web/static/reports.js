// What else can be asked of the search that is shown: its checklist, a summary, its flaws, its changes and its credits.
import * as api from './api.js';
import { showChanges } from './changes.js';
import { listDataSets } from './datasets.js';
import { action, count, el, link, options, panel, save } from './dom.js';
import { isNumeral, plain } from './exact.js';
import { isMeasurements } from './measurements.js';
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
    return [el('p', {}, total ? `${count(total, 'value')} can't be right, or ${total === 1 ? 'breaks' : 'break'} the atlas's rules. ` : 'This search has no flawed values. ',
      'No search by area or date finds a record whose position or date is impossible.'),
    ...await pagedTable(['Record', 'Field', 'Value', 'Problem'], pages, f => [link(f.id, () => onRecord(f.id)), f.field, f.value, f.problem])];
  }),

  rules: showRules,

  changes: showChanges,

  credits: ({ root, ...search }, _, onSearch) => panel('Data sets and licences', async () => {
    const { datasets, incomplete } = await api.get('credits', { ...search, root, partial: true });
    return [el('p', {}, datasets.length ? 'Every download of this search carries these.' : 'No record of this search is known to have been imported with a credit.',
      incomplete ? ' Some may be missing, as no station is in reach.' : ''),
    ...datasets.map(d => el('section', { className: 'conflict' }, el('h3', {}, d.title ?? 'No title'), el('p', { className: 'id' }, count(d.records, 'record')),
      el('p', {}, d.licence ?? 'No licence is given.'), el('p', {}, d.citation ? `Cite as: ${d.citation}` : ''))),
    el('p', { hidden: !datasets.length }, action('Search for one of these…', () => listDataSets(search, root, onSearch)))];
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

/** The fields and the measurements that the first records of a search have, to offer while one is typed. */
async function fieldsIn(search) {
  const { records } = await api.get('query', { ...search, limit: 20 });
  const named = ([name, value]) => isMeasurements(value) ? value.flatMap(row => row.measurementType ? `measurement:${plain(row.measurementType)}` : []) : name;
  return [...new Set(records.flatMap(record => Object.entries(record).flatMap(named)))].sort();
}

const summary = (search, asked) => panel('Summary', async () => {
  const fields = el('datalist', { id: 'summed-fields' });
  fieldsIn(search).then(names => fields.append(...options(names)), () => {}); // they can be typed without
  const input = (name, label, placeholder = '') => {
    const control = el('input', { name, value: asked[name] ?? '', placeholder, autocapitalize: 'off', spellcheck: false });
    control.setAttribute('list', fields.id);
    return el('label', { className: 'field' }, el('span', { className: 'label' }, label), control);
  };
  const onsubmit = event => {
    event.preventDefault();
    summary(search, Object.fromEntries([...new FormData(event.target)].map(([name, text]) => [name, text.trim()]).filter(([, text]) => text)));
  };
  const chooser = el('form', { onsubmit }, input('by', 'Count by year, month, cell:DEGREES or fields, such as datasetName, year'),
    el('div', { className: 'row' }, input('sum', figures.sum, 'A field'), input('mean', figures.mean)),
    el('div', { className: 'row' }, input('min', figures.min), input('max', figures.max)),
    el('p', { className: 'id' }, 'Name a field, such as individualCount, or a measurement, such as measurement:length.'),
    el('p', {}, el('button', { className: 'primary' }, 'Show counts')), fields);
  const answer = await api.get('summary', { ...search, ...asked }).catch(error => ({ error }));
  if (answer.error) return [chooser, el('p', { className: 'error' }, answer.error.message)];
  const columns = columnsOf(answer.groups, asked);
  const headings = columns.map(({ heading }) => heading);
  const rows = answer.groups.map(group => columns.map(({ read }) => plain(read(group))));
  const [table, more] = await pagedTable(headings.map(heading => heading.replace('measurement:', 'measured ')), pagesOf(rows, pageSize),
    row => row.map((cell, i) => cell === '' && columns[i].isKey ? el('span', { className: 'id' }, 'none given') : cell));
  return [chooser, el('p', {}, `${count(answer.count, 'record')} in ${count(rows.length, 'group')}. `, saveAsCSV('summary.csv', [headings, ...rows])),
    ...(answer.unjudged ?? []).map(({ message }) => el('p', { className: 'advice' }, inPageTerms(message))),
    el('div', { className: 'figures' }, table), more];
});

/** The keys and the count, and then each field's figures, with their unit and what went into them. */
function columnsOf(groups, asked) {
  const words = new Map([...Object.entries(figures).filter(([name]) => asked[name]), ...Object.entries(besides)]);
  const namesIn = part => [...new Set(groups.flatMap(group => Object.keys(part(group) ?? {})))];
  const keys = namesIn(group => group).filter(name => !words.has(name)).map(name => ({ heading: name, read: g => g[name], isKey: true }));
  const ofFields = [...words].flatMap(([name, text]) => namesIn(g => g[name]).map(field => ({ field, heading: `${text} ${field}`, read: g => g[name]?.[field] })));
  const fields = [...new Set(ofFields.map(({ field }) => field))];
  return [...keys, ...ofFields.sort((a, b) => fields.indexOf(a.field) - fields.indexOf(b.field))];
}
