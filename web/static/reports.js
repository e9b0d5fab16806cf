// What else can be asked of the search that is shown: its checklist, a summary, its flaws, its changes and its credits.
import * as api from './api.js';
import { basis, noRecordHas } from './caveats.js';
import { showChanges } from './changes.js';
import { listDataSets } from './datasets.js';
import { action, count, el, link, options, panel, save } from './dom.js';
import { isNumeral, plain } from './exact.js';
import { oneField, takenFor } from './fields.js';
import { isMeasurements } from './measurements.js';
import { pagedTable, pagesOf, windows } from './pages.js';
import { showRules } from './rules.js';

const pageSize = 1000;

// A spreadsheet would run a name that starts like a formula, even in quotes.
const csvCell = value => isNumeral(value) ? `"${value}"` : `"${String(value).replace(/^\s*[-=+@]/, "'$&").replaceAll('"', '""')}"`;
const saveAsCSV = (name, rows) => link('Save as CSV', () => save(name, new Blob([rows.map(row => `${row.map(csvCell).join(',')}\n`).join('')])));

/** Each takes the search with its root, the answer that is on the map, and what opens a record and another search. */
export const reports = {
  checklist: (search, overview) => checklist(search, overview, false),
  years: (search, overview) => checklist(search, overview, true),
  summary: (search, overview) => summary(search, overview, { by: 'year' }),

  flaws: (shown, overview, onRecord) => panel('Flaws', async () => {
    const search = { ...shown, absences: 'include' };
    const { first, pages } = await windows('flaws', { ...search, limit: pageSize });
    const total = first.count;
    return [...basis(search, overview, first),
      el('p', {}, total ? `${count(total, 'value')} can't be right, or ${total === 1 ? 'breaks' : 'break'} the atlas's rules. ` : 'This search has no flawed values. ',
      'No search by area or date finds a record whose position or date is impossible.'),
    ...await pagedTable(['Record', 'Field', 'Value', 'Problem'], pages, f => [link(f.id, () => onRecord(f.id)), f.field, f.value, f.problem])];
  }),

  rules: showRules,

  changes: showChanges,

  credits: ({ root, ...search }, overview, _, onSearch) => panel('Data sets and licences', async () => {
    const answer = await api.get('credits', { ...search, root, partial: true });
    const { datasets, incomplete } = answer;
    return [...basis(search, overview, answer), el('p', {}, datasets.length ? 'Every download of this search carries these.' : 'No record of this search is known to have been imported with a credit.',
      incomplete ? ' Some may be missing, as no station is in reach.' : ''),
    ...datasets.map(d => el('section', { className: 'conflict' }, el('h3', {}, d.title ?? 'No title'), el('p', { className: 'id' }, count(d.records, 'record')),
      el('p', {}, d.licence ?? 'No licence is given.'), el('p', {}, d.citation ? `Cite as: ${d.citation}` : ''))),
    el('p', { hidden: !datasets.length }, action('Search for one of these…', () => listDataSets(search, root, onSearch)))];
  }),
};

const checklist = (search, overview, byYear) => panel(byYear ? 'Checklist by year' : 'Checklist', async () => {
  const answer = await api.get('checklist', { ...search, by_year: byYear });
  const { checklist: lines, unnamed } = answer;
  const hasAbsences = search.absences !== 'exclude'; // else a column of noughts would say that there are none
  const headings = ['Species', ...byYear ? ['Year'] : [], ...hasAbsences ? ['Records', 'Of which absences'] : ['Records, without absences']];
  const rows = lines.map(line => [line.scientificName, ...byYear ? [line.year ?? 'No date'] : [], line.records, ...hasAbsences ? [line.absences ?? 0] : []]);
  return [...basis(search, overview, answer),
    el('p', {}, count(new Set(lines.map(line => line.scientificName)).size, 'name'), unnamed ? `, and ${count(unnamed, 'record')} with none. ` : '. ',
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

/** Splits a list of names at its commas, but for those in quotes, in an `own` name and in the table's heading “Depth, m”. */
function namesIn(text, own) {
  const listed = own.filter(name => name.includes(',')).sort((a, b) => b.length - a.length);
  const whole = ['"[^"]*"', '“[^”]*”', ...listed.map(name => name.replace(/\W/g, '\\$&')), 'depth,\\s*m'];
  return text.match(new RegExp(`\\s*(?:${whole.join('|')})\\s*(?=,|$)|[^,]+`, 'gi')) ?? [];
}

/** Resolves to the answer for what was typed in each input. Its `readings` say how the names were taken. */
async function summaryOf(search, asked, own) {
  const readings = [];
  const read = typed => {
    const field = oneField(typed, [...own, 'year', 'month']);
    readings.push(takenFor(typed, field));
    return `"${field.replaceAll('"', '""')}"`;
  };
  const lists = Object.entries(asked).map(([name, text]) => [name, namesIn(text, own).map(read).join(',') || text]);
  return { ...await api.get('summary', { ...search, ...Object.fromEntries(lists) }), readings };
}

const summary = (search, overview, asked) => panel('Summary', async () => {
  const own = await fieldsIn(search).catch(() => []); // they can be typed without
  const fields = el('datalist', { id: 'summed-fields' }, ...options(own));
  const input = (name, label, placeholder = '') => {
    const control = el('input', { name, value: asked[name] ?? '', placeholder, autocapitalize: 'off', spellcheck: false });
    control.setAttribute('list', fields.id);
    return el('label', { className: 'field' }, el('span', { className: 'label' }, label), control);
  };
  const onsubmit = event => {
    event.preventDefault();
    summary(search, overview, Object.fromEntries([...new FormData(event.target)].map(([name, text]) => [name, text.trim()]).filter(([, text]) => text)));
  };
  const chooser = el('form', { onsubmit }, input('by', 'Count by year, month, cell:DEGREES or fields, such as datasetName, year'),
    el('div', { className: 'row' }, input('sum', figures.sum, 'A field'), input('mean', figures.mean)),
    el('div', { className: 'row' }, input('min', figures.min), input('max', figures.max)),
    el('p', { className: 'id' }, 'Name a field, such as individualCount, or a measurement, such as measurement:length.'),
    el('p', {}, el('button', { className: 'primary' }, 'Show counts')), fields);
  const answer = await summaryOf(search, asked, own).catch(error => ({ error }));
  if (answer.error) return [chooser, el('p', { className: 'error' }, answer.error.message)];
  const columns = columnsOf(answer.groups, asked);
  const headings = columns.map(({ heading }) => heading);
  const rows = answer.groups.map(group => columns.map(({ read }) => read(group)));
  const [table, more] = await pagedTable(headings.map(heading => heading.replace('measurement:', 'measured ')), pagesOf(rows, pageSize),
    row => row.map((cell, i) => columns[i].show(cell)));
  const unknown = columns.filter(({ isLacked }) => answer.count && answer.groups.every(isLacked)).map(({ field }) => noRecordHas(field));
  return [chooser, ...basis(search, overview, answer), ...[...new Set([...answer.readings, ...unknown])].map(text => el('p', { className: 'advice' }, text)),
    el('p', {}, `${count(answer.count, 'record')} in ${count(rows.length, 'group')}. `, saveAsCSV('summary.csv', [headings, ...rows])),
    el('div', { className: 'figures' }, table), more];
});

const sixDigits = new Intl.NumberFormat('en', { maximumSignificantDigits: 6, maximumFractionDigits: 0, roundingPriority: 'morePrecision', useGrouping: false });
const showMean = mean => el('span', { title: mean }, mean && sixDigits.format(mean));
const showKey = key => key || el('span', { className: 'id' }, 'none given');
const spell = (name, value) => name === '_unit' && Array.isArray(value) ? `mixed: ${value.map(unit => unit || 'none').join(', ')}` : plain(value);

/** The keys and the count, and then each field's figures, with their unit and what went into them. */
function columnsOf(groups, asked) {
  const words = new Map([...Object.entries(figures).filter(([name]) => asked[name]), ...Object.entries(besides)]);
  const membersOf = part => [...new Set(groups.flatMap(group => Object.keys(part(group) ?? {})))];
  const keys = membersOf(group => group).filter(name => !words.has(name))
    .map(field => ({ field, heading: field, read: g => plain(g[field]), show: showKey, isLacked: g => g[field] === null }));
  const ofFields = [...words].flatMap(([name, text]) => membersOf(g => g[name]).map(field => ({
    field,
    heading: `${text} ${field}`,
    read: g => spell(name, g[name]?.[field]),
    show: name === 'mean' ? showMean : String,
    isLacked: g => !g._n[field] && !g._not_numbers?.[field],
  })));
  const fields = [...new Set(ofFields.map(({ field }) => field))];
  return [...keys, ...ofFields.sort((a, b) => fields.indexOf(a.field) - fields.indexOf(b.field))];
}
