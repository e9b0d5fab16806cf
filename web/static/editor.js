// Adding and correcting a record. A correction sends only the fields that were
// changed, on the root that the record was read at. So what someone else wrote
// meanwhile merges, or becomes a conflict, and is never overwritten unseen.
import * as api from './api.js';
import { $, ask, busy, el, notify, when } from './dom.js';
import { Exact, parse, plain } from './exact.js';

const labels = new Map([
  ['scientificName', 'Species'], ['eventDate', 'Date and time (UTC)'], ['decimalLatitude', 'Latitude'],
  ['decimalLongitude', 'Longitude'], ['individualCount', 'Count'], ['occurrenceRemarks', 'Remarks'],
]);
const numericName = /^(decimalL|individualCount$|year$|month$|day$)|InMeters$/;
const limits = new Map([['decimalLatitude', 90], ['decimalLongitude', 180]]);
const isNumber = value => typeof value === 'number' || value instanceof Exact;

export class Editor {
  onSaved = () => {};
  #doc;
  #root; // undefined for a new record
  #inputs = new Map();

  constructor(chart) {
    this.chart = chart;
    const complain = error => { $('#editor-error').textContent = error.message; };
    $('#add').onclick = () => this.#add();
    $('#cancel').onclick = () => this.#close();
    $('#editor').onsubmit = busy($('#editor .primary'), () => this.#save(), complain);
    $('#delete').onclick = busy($('#delete'), () => this.#delete(), complain);
    $('#history').ontoggle = () => $('#history').open && this.#showHistory().catch(complain);
    $('#add-field').onclick = () => {
      const name = $('#new-field').value.trim();
      $('#new-field').value = '';
      if (name && name !== 'occurrenceID') (this.#inputs.get(name) ?? this.#addInput(name)).focus();
    };
  }

  async open(id) {
    try {
      const { doc, root } = await api.get('record', { id, timeout: '5s' });
      this.#show('Correct this record', doc, root);
    } catch (error) {
      notify(error.message, true);
    }
  }

  #add() {
    const random = [...crypto.getRandomValues(new Uint8Array(16))].map(b => b.toString(16).padStart(2, '0')).join('');
    this.#show('Add a record', {
      occurrenceID: `tidewater:${random}`, eventDate: `${new Date().toISOString().slice(0, 19)}Z`,
      basisOfRecord: 'HumanObservation', occurrenceStatus: 'present',
    });
    this.chart.pickWith((lon, lat) => {
      this.#inputs.get('decimalLongitude').value = lon;
      this.#inputs.get('decimalLatitude').value = lat;
      this.#markPosition();
    });
    this.#inputs.get('scientificName').focus();
  }

  #show(title, doc, root) {
    [this.#doc, this.#root] = [doc, root];
    this.#inputs.clear();
    this.chart.pickWith(undefined);
    $('#editor h2').textContent = title;
    $('#editor-id').textContent = doc.occurrenceID;
    $('#editor-error').textContent = '';
    $('#editor-fields').replaceChildren();
    $('#history').open = false;
    $('#delete').hidden = $('#history').hidden = !root;
    for (const name of new Set([...labels.keys(), ...Object.keys(doc).sort()])) {
      if (name !== 'occurrenceID') this.#addInput(name);
    }
    [$('#editor').hidden, $('#finder').hidden] = [false, true];
    $('#editor-body').scrollTop = 0;
    this.#markPosition();
  }

  #old(name) { return Object.hasOwn(this.#doc, name) ? this.#doc[name] : undefined; }

  #addInput(name) {
    const old = this.#old(name);
    const text = plain(old);
    const long = text.includes('\n') || typeof old === 'object' && !isNumber(old);
    const input = el(long ? 'textarea' : 'input', { name, value: text, rows: 5, spellcheck: false, oninput: () => this.#markPosition() });
    input.dataset.was = input.value; // as the browser holds it, which may have changed line ends
    if (name === 'scientificName') input.setAttribute('list', 'known-species');
    const narrow = name.length < 17 && (isNumber(old) || numericName.test(name));
    $('#editor-fields').append(el('label', { className: narrow ? 'field' : 'field wide' },
      el('span', { className: 'label', title: name }, labels.get(name) ?? name), input));
    this.#inputs.set(name, input);
    return input;
  }

  #markPosition() {
    const position = ['decimalLongitude', 'decimalLatitude'].map(name => parseFloat(this.#inputs.get(name).value));
    this.chart.show({ selected: position.every(Number.isFinite) ? position : undefined });
  }

  #close() {
    [$('#editor').hidden, $('#finder').hidden] = [true, false];
    this.chart.pickWith(undefined);
    this.chart.show({ selected: undefined });
  }

  async #save() {
    const id = this.#doc.occurrenceID;
    const changed = [...this.#inputs].filter(([, input]) => !this.#root || input.value !== input.dataset.was);
    const set = Object.fromEntries(changed.filter(([, input]) => input.value.trim())
      .map(([name, input]) => [name, valueOf(name, input.value.trim(), this.#old(name))]));
    if (!this.#root) {
      if (!set.scientificName) throw new Error('Name the species, or the closest group that you are sure of.');
      return this.#commit({ op: 'put', doc: { occurrenceID: id, ...set } }, 'Added on the map');
    }
    if (!changed.length) return this.#close();
    const unset = changed.map(([name]) => name).filter(name => !Object.hasOwn(set, name));
    return this.#commit({ op: 'patch', id, set, unset }, 'Corrected on the map');
  }

  async #delete() {
    if (await ask('Delete this record? Its history stays.', 'Delete')) {
      await this.#commit({ op: 'delete', id: this.#doc.occurrenceID }, 'Deleted on the map');
    }
  }

  async #commit(edit, message) {
    const { root } = await api.post('commit', { edits: [edit], message, parent: this.#root });
    this.#close();
    notify(`Saved, as commit ${root.slice(0, 10)}.`);
    this.onSaved();
  }

  async #showHistory() {
    $('#history ol').replaceChildren();
    const { changes, truncated } = await api.get('history', { id: this.#doc.occurrenceID, timeout: '5s' });
    $('#history ol').replaceChildren(...changes.map(({ time, peer, message, edit }) =>
      el('li', {}, el('div', { className: 'id' }, `${when(time)}, peer ${peer}`), describeEdit(edit), message ? ` (${message})` : '')));
    if (truncated) $('#history ol').append(el('li', {}, 'Older changes may be left out.'));
    $('#history').scrollIntoView({ block: 'nearest' });
  }
}

function describeEdit({ op, set = {}, unset = [] }) {
  if (op !== 'patch') return op === 'put' ? 'Wrote the whole record' : 'Deleted it';
  return [...Object.entries(set).map(([name, value]) => `Set ${name} to ${plain(value)}`), ...unset.map(name => `Cleared ${name}`)].join('; ');
}

// valueOf reads what was typed as the kind of value that the field holds.
function valueOf(name, text, old) {
  const label = labels.get(name) ?? name;
  const decimal = limits.has(name) ? text.replace(',', '.') : text;
  if ((numericName.test(name) || isNumber(old)) && /^-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?$/.test(decimal)) {
    if (Math.abs(decimal) > limits.get(name)) throw new Error(`${label} must be between -${limits.get(name)} and ${limits.get(name)}.`);
    return new Exact(decimal);
  }
  if (numericName.test(name)) throw new Error(`${label} must be a plain number${limits.has(name) ? ' of degrees, such as -3.25' : ''}.`);
  if (name === 'eventDate' && !/^\d{4}(-(0[1-9]|1[0-2])(-(0[1-9]|[12]\d|3[01])([T ]\d\d.*)?)?)?(\/\d{4}.*)?$/.test(text)) {
    throw new Error('Write the date year first, such as 2025-06-30 or 2025-06-30T14:05Z.');
  }
  if (old === undefined || typeof old === 'string' || isNumber(old)) return text;
  try {
    return parse(text);
  } catch {
    throw new Error(`${label} must be JSON, as it was before.`);
  }
}
