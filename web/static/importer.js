// Importing a file. Every change to the form runs a dry run, and only what has been previewed can be imported.
import * as api from './api.js';
import { changesTable } from './corrections.js';
import { $, ask, busy, count, el, link, notify, table } from './dom.js';
import { plain } from './exact.js';
import { Upload } from './upload.js';
import { inPageTerms } from './wording.js';
import { breached } from './rules.js';

const previewed = [
  'occurrenceID',
  'scientificName',
  'eventDate',
  'decimalLatitude',
  'decimalLongitude',
  'individualCount',
];

const openNotes = ['flaw', 'not_data', 'unwritten', 'event_differs', 'point_elsewhere', 'gone', 'replaced_id', 'missing_code'];

const joiningTables = 'Or put one table of occurrences in a zip with its events and measurements, and import that here.';

const outdated = 'The records have changed since the preview, so nothing was imported. This is what it would do now.';

export class Importer {
  onImported = () => {};
  onUndo = () => {};
  #form = $('#importer form');
  #go = $('#importer .primary');
  #run = new AbortController();
  #previewed; // the parameters that hold an import to its preview
  #upload; // the import that is under way

  constructor() {
    $('#import').onclick = () => {
      this.#form.reset();
      this.#preview();
      $('#importer').showModal();
    };
    this.#form.onchange = () => this.#preview();
    this.#form.onsubmit = event => event.preventDefault();
    $('#importer .close').onclick = () => $('#importer').close();
    $('#importer').onclose = () => {
      if (!$('#importer').open) this.#run.abort();
      if (this.#upload) notify('Stopping the import…');
      this.#upload?.cancel();
    };
    this.#go.onclick = busy(this.#go, () => this.#import());
    addEventListener('beforeunload', event => this.#upload && event.preventDefault());
  }

  /** Says what became of the imports whose page was closed before they ended. */
  async resume() {
    for (const upload of Upload.unfinished()) await this.#account(upload, 'was begun in an earlier page');
  }

  /** Returns a function that sends the form as it is now. */
  #sender() {
    const { file, map, ...rest } = Object.fromEntries(new FormData(this.#form));
    const given = Object.fromEntries(Object.entries(rest).filter(([, value]) => value.trim()));
    return (params, signal) =>
      api.upload(
        'import',
        {
          ...given,
          map: map
            .split('\n')
            .map(line => line.trim())
            .filter(Boolean),
          name: file.name,
          ...params,
        },
        file,
        signal,
      );
  }

  async #preview(why = '') {
    this.#run.abort();
    const { signal } = (this.#run = new AbortController());
    const chosen = this.#form.file.files.length;
    this.#go.hidden = true;
    $('#preview').replaceChildren(chosen ? 'Checking the file…' : '');
    if (!chosen) return;
    try {
      const result = await this.#sender()({ dry_run: true }, signal);
      const { sample = [], notes = [], credit, suggested_map: suggested } = result.summary;
      $('#preview').replaceChildren(
        why && el('p', { className: 'error', role: 'alert' }, why),
        el('h3', {}, describe(result)),
        result.breaches ? el('p', { className: 'error', role: 'alert' }, breached(result, false)) : '',
        this.#suggest(suggested),
        changesTable(result.preview?.sample),
        el(
          'div',
          { className: 'wide-table', hidden: Boolean(result.preview) },
          table(
            ['Id', 'Species', 'Date', 'Latitude', 'Longitude', 'Count'],
            sample.map(r => previewed.map(name => plain(r[name]))),
          ),
        ),
        ...notes.map(note =>
          el(
            'details',
            { open: openNotes.includes(note.kind) },
            el('summary', {}, `${inPageTerms(withoutFlags(note.meaning))}: ${note.count.toLocaleString('en')}`),
            ...note.examples.map(example => el('p', { className: 'id' }, example)),
          ),
        ),
        credit ? el('p', { className: 'id' }, `Downloads will credit: ${Object.values(credit).join(' · ')}`) : '',
      );
      this.#previewed = result.preview ? { parent: result.preview.root } : { previewed: mostOf(result) };
      this.#go.hidden = !result.records;
    } catch (error) {
      if (!signal.aborted) this.#complain(error);
    }
  }

  #complain(error) {
    if (error.code === 'bad_input' && error.message !== error.description) $('#importer details').open = true;
    if (error.code === 'file_changed') [this.#form.file.value, this.#go.hidden] = ['', true]; // so that the same name counts as a change
    $('#preview').replaceChildren(
      el('p', { className: 'error', role: 'alert' }, error.message),
      /--events/.test(error.description) ? el('p', { className: 'advice' }, joiningTables) : '',
      this.#suggest(error.suggested_map),
    );
    $('#preview').scrollIntoView({ block: 'nearest' });
  }

  #suggest(mapping = {}) {
    const pairs = Object.entries(mapping);
    const use = () => {
      this.#form.map.value = [this.#form.map.value, ...pairs.map(pair => pair.join('='))].join('\n').trim();
      this.#preview();
    };
    return pairs.length
      ? el(
          'p',
          { className: 'advice' },
          pairs.map(([from, to]) => `“${from}” looks like ${to}. `).join(''),
          link('Use these columns', use),
        )
      : '';
  }

  async #import() {
    const { name } = this.#form.file.files[0];
    const [send, run, held] = [this.#sender(), this.#run, this.#previewed];
    const stillShown = () => run === this.#run && $('#importer').open;
    const upload = (this.#upload = new Upload(name));
    $('#importing').textContent = `Importing ${name}…`;
    const [result, error] = await api
      .askingFirst('Import anyway', options => upload.send(send, { message: `Import ${name}`, ...held, ...options }))
      .then(
        result => [result],
        error => [undefined, error],
      );
    [this.#upload, $('#importing').textContent] = [undefined, ''];
    if (upload.cancelled) return void this.#account(upload, 'was cancelled');
    if (error && !['bad_input', 'unreachable', 'file_changed'].includes(error.code))
      return void this.#account(upload, `did not finish (${error.message})`, true);
    upload.forget();
    if (stillShown() && /changed since the preview/.test(error?.description)) return void this.#preview(outdated);
    if (error)
      return stillShown()
        ? this.#complain(error)
        : notify(`The import of ${name} did not finish: ${error.message}`, true);
    if (!result) return;
    if (stillShown()) $('#importer').close();
    notify(`Imported ${describe(result)}${breached(result)} “Changes” can undo it.`, Boolean(result.breaches?.count));
    this.onImported();
  }

  /** Asks the peer what became of an import whose answer doesn't tell, says so, and offers to undo it if it was saved. */
  async #account(upload, what, failed = false) {
    const told = `The import of ${upload.name} ${what}`;
    let outcome;
    try {
      outcome = await upload.outcome();
    } catch (error) {
      return notify(
        `${told}, and whether it was saved can't be told: look for it under “Changes”. ${error.code ? '' : error.message}`,
        true,
      );
    }
    if (!outcome.imported) return notify(`${told}. Nothing was imported.`, failed);
    $('#notice').hidden = true;
    this.onImported();
    const saved = `${told}${upload.cancelled ? ' too late' : ''}. It has been saved, with ${count(outcome.records, 'record')}.`;
    if (await ask(saved, 'Undo the import', { decline: 'Keep the import' })) {
      await this.onUndo({ root: outcome.root }).catch(error =>
        notify(`The import of ${upload.name} was not undone: ${error.message}`, true),
      );
    }
  }
}

/** The most records that a preview allows of each fate. One that could not be compared may meet any. */
const mostOf = r =>
  JSON.stringify(Object.fromEntries(['new', 'changed', 'unchanged', 'contested'].map(fate => [fate, r[fate] + (r.unchecked ?? 0)])));

// The summary is also the command's, and says in brackets which of its flags would help.
const withoutFlags = text => text.replace(/ \([-`][^)]*\)|, unless --.*/g, '');

function describe(r) {
  // Beside rows that are not compared, "0 changed" would say more than is known.
  const parts = ['new', 'changed', 'unchanged'].filter(fate => r[fate] || !r.unchecked).map(fate => `${r[fate]} ${fate}`);
  if (r.contested)
    parts.push(`${r.contested} that you have edited or others have written to, where differences become conflicts`);
  if (r.unchecked) parts.push(`${r.unchecked} can't be compared with the atlas until a station is in reach`);
  if (r.removed) parts.push(`and ${r.removed} deleted, as the file has fewer copies of them`);
  if (r.not_mended) parts.push(`${r.not_mended} that are edited or out of reach stay as an earlier version read them`);
  if (r.not_removed) parts.push(`and ${r.not_removed} spare copies stay until the file is imported again in port`);
  if (r.numbered) parts.push(`${count(r.numbered.count, 'line')} numbered, as an earlier one has the same id`);
  if (r.gone) parts.push(`${count(r.gone.count, 'record')} gone from the file but kept, such as “${r.gone.ids[0]}”`);
  const doubt = r.taken_as_corrected
    ? ` The file is taken for a correction: it replaces ${count(r.taken_as_corrected, 'record')} that you imported` +
      ' with the same ids. If it is another table, it needs a prefix for its ids.'
    : r.unchecked && r.replaced ? ` It replaces ${count(r.replaced.count, 'record')} that you imported.` : '';
  return `${count(r.records, 'record')}: ${parts.join(', ')}.${doubt}${(r.unjudged ?? []).map(({ message }) => ` ${message}`).join('')}`;
}
