// Importing a file. Every change to the form runs a dry run, and only what has been previewed can be imported.
import * as api from './api.js';
import { $, busy, count, el, link, notify, table } from './dom.js';
import { plain } from './exact.js';

const previewed = ['occurrenceID', 'scientificName', 'eventDate', 'decimalLatitude', 'decimalLongitude', 'individualCount'];

export class Importer {
  onImported = () => {};
  #form = $('#importer form');
  #go = $('#importer .primary');
  #run = new AbortController();

  constructor() {
    $('#import').onclick = () => {
      this.#form.reset();
      this.#preview();
      $('#importer').showModal();
    };
    this.#form.onchange = () => this.#preview();
    this.#form.onsubmit = event => event.preventDefault();
    $('#importer .close').onclick = () => $('#importer').close();
    this.#go.onclick = busy(this.#go, () => this.#import());
  }

  /** Returns a function that sends the form as it is now. */
  #sender() {
    const { file, map, ...rest } = Object.fromEntries(new FormData(this.#form));
    const given = Object.fromEntries(Object.entries(rest).filter(([, value]) => value.trim()));
    return (params, signal) => api.upload('import', { ...given, map: map.split('\n').map(line => line.trim()).filter(Boolean), name: file.name, ...params }, file, signal);
  }

  async #preview() {
    this.#run.abort();
    const { signal } = this.#run = new AbortController();
    const chosen = this.#form.file.files.length;
    this.#go.hidden = true;
    $('#preview').replaceChildren(chosen ? 'Checking the file…' : '');
    if (!chosen) return;
    try {
      const result = await this.#sender()({ dry_run: true }, signal);
      const { sample = [], notes = [], credit, suggested_map: suggested } = result.summary;
      $('#preview').replaceChildren(el('h3', {}, describe(result)), this.#suggest(suggested),
        el('div', { className: 'wide-table' }, table(['Id', 'Species', 'Date', 'Latitude', 'Longitude', 'Count'], sample.map(r => previewed.map(name => plain(r[name]))))),
        ...notes.map(note => el('details', { open: note.kind === 'flaw' }, el('summary', {}, `${withoutFlags(note.meaning)}: ${note.count.toLocaleString('en')}`),
          ...note.examples.map(example => el('p', { className: 'id' }, example)))),
        credit ? el('p', { className: 'id' }, `Downloads will credit: ${Object.values(credit).join(' · ')}`) : '');
      this.#go.hidden = !result.records;
    } catch (error) {
      if (!signal.aborted) this.#complain(error);
    }
  }

  #complain(error) {
    const message = error.message.replace(/--(dataset|licence|corrects)( NAME)?/g, (_, name) => `“${this.#form[name].labels[0].textContent}”`);
    if (message !== error.message) $('#importer details').open = true;
    $('#preview').replaceChildren(el('p', { className: 'error', role: 'alert' }, message), this.#suggest(error.suggested_map));
  }

  #suggest(mapping = {}) {
    const pairs = Object.entries(mapping);
    const use = () => {
      this.#form.map.value = [this.#form.map.value, ...pairs.map(pair => pair.join('='))].join('\n').trim();
      this.#preview();
    };
    return pairs.length ? el('p', { className: 'advice' }, pairs.map(([from, to]) => `“${from}” looks like ${to}. `).join(''), link('Use these columns', use)) : '';
  }

  async #import() {
    const message = `Import ${this.#form.file.files[0].name}`;
    const [send, run] = [this.#sender(), this.#run];
    const stillShown = () => run === this.#run && $('#importer').open;
    const result = await api.askingFirst('Import anyway', options => send({ message, ...options }))
      .catch(error => stillShown() ? this.#complain(error) : notify(`“${message}” did not finish: ${error.message}`, true));
    if (!result) return;
    if (stillShown()) $('#importer').close();
    notify(`Imported ${describe(result)} “Changes” can undo it.`);
    this.onImported();
  }
}

// The summary is also the command's, and says in brackets which of its flags would help.
const withoutFlags = text => text.replace(/ \([-`][^)]*\)|, unless --.*/g, '');

function describe(r) {
  const parts = r.unchecked ? [`${r.unchecked} can't be compared with the atlas until a station is in reach`] : [`${r.new} new`, `${r.changed} changed`, `${r.unchanged} unchanged`];
  if (r.contested) parts.push(`${r.contested} that you have edited or others have written to, where differences become conflicts`);
  if (r.removed) parts.push(`and ${r.removed} deleted, as the file has fewer copies of them`);
  return `${count(r.records, 'record')}: ${parts.join(', ')}.`;
}
