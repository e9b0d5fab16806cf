// Reading, adding and correcting a record. A correction sends only the fields that were
// changed, on the root that the record was read at. So what someone else wrote
// meanwhile merges, or becomes a conflict, and is never overwritten unseen.
import * as api from './api.js';
import { degrees } from './degrees.js';
import { $, age, ask, author, busy, el, notify, unseen, when } from './dom.js';
import { Exact, isNumeral, parse, plain } from './exact.js';
import { isMeasurements, MeasurementEditor, measurementTable } from './measurements.js';

const labels = new Map([
  ['scientificName', 'Species'], ['eventDate', 'Date and time (UTC)'], ['decimalLatitude', 'Latitude'],
  ['decimalLongitude', 'Longitude'], ['individualCount', 'Count'], ['occurrenceRemarks', 'Remarks'],
]);
const numericName = /^(decimalL|individualCount$|year$|month$|day$)|InMeters$/;
const hemispheres = new Map([['decimalLatitude', 'NS'], ['decimalLongitude', 'EW']]);
const isNumber = value => typeof value === 'number' || value instanceof Exact;

export class Editor {
  onSaved = () => {};
  #doc;
  #root; // undefined for a new record
  #inputs = new Map();
  #measurements;
  #turn = 0; // counts what the user has begun here. A record that was asked for in an earlier turn is no longer wanted
  #writing; // a save or a delete that is under way. The form stays on its record until that has ended

  constructor(chart) {
    this.chart = chart;
    const complain = error => { $('#editor-error').textContent = error.message; };
    $('#add').onclick = async () => await this.#mayLeave() && this.#add();
    $('#edit').onclick = () => this.#edit('Correct this record');
    $('#cancel').onclick = $('#close').onclick = () => this.#close();
    $('#editor').onsubmit = busy($('#save'), () => this.#write(() => this.#save()), complain);
    $('#delete').onclick = busy($('#delete'), () => this.#write(() => this.#delete()), complain);
    $('#history').ontoggle = () => $('#history').open && this.#showHistory().catch(complain);
    $('#add-field').onclick = () => {
      const name = $('#new-field').value.trim();
      $('#new-field').value = '';
      if (name && name !== 'occurrenceID' && !(name === 'measurements' && this.#measurements)) (this.#inputs.get(name) ?? this.#addInput(name)).focus();
    };
  }

  async open(id) {
    if (!await this.#mayLeave()) return;
    const turn = ++this.#turn;
    try {
      const { doc, root } = await api.get('record', { id, timeout: '5s' });
      if (turn !== this.#turn) return;
      $('#panel').close();
      this.#show(doc, root);
      this.#read();
    } catch (error) {
      notify(error.message, true);
    }
  }

  async #write(work) {
    if (this.#writing) return;
    this.#turn++;
    $('#editor-body').inert = true; // what was typed from now on would not be saved
    await (this.#writing = work().finally(() => { [this.#writing, $('#editor-body').inert] = [undefined, false]; }));
  }

  // If a write fails or is called off, the form stays, with what was typed.
  async #mayLeave() { return !this.#writing || this.#writing.then(() => $('#editor').hidden, () => false); }

  #add() {
    const random = [...crypto.getRandomValues(new Uint8Array(16))].map(b => b.toString(16).padStart(2, '0')).join('');
    this.#show({
      occurrenceID: `tidewater:${random}`, eventDate: `${new Date().toISOString().slice(0, 19)}Z`,
      basisOfRecord: 'HumanObservation', occurrenceStatus: 'present',
    });
    this.#edit('Add a record');
    this.chart.pickWith((lon, lat) => {
      if (this.#writing) return;
      this.#inputs.get('decimalLongitude').value = lon;
      this.#inputs.get('decimalLatitude').value = lat;
      this.#markPosition();
    });
    this.#inputs.get('scientificName').focus();
  }

  #show(doc, root) {
    [this.#doc, this.#root] = [doc, root];
    this.#inputs.clear();
    this.chart.pickWith(undefined);
    $('#editor-id').textContent = doc.occurrenceID;
    $('#editor-error').textContent = '';
    $('#history').open = false;
    $('#delete').hidden = $('#history').hidden = !root;
    [$('#editor').hidden, $('#finder').hidden] = [false, true];
    $('#editor-body').scrollTop = 0;
    this.#markPosition();
  }

  #read() {
    const names = this.#names().filter(name => this.#old(name) !== undefined);
    $('#editor').className = 'reading';
    $('#editor h2').textContent = plain(this.#doc.scientificName) || 'Record';
    const field = name => name === 'measurements' && isMeasurements(this.#old(name))
      ? el('div', { className: 'field wide' }, measurementTable(this.#old(name))) : this.#field(name, el('span', {}, plain(this.#old(name))));
    $('#editor-fields').replaceChildren(...names.filter(name => name !== 'scientificName').map(field));
  }

  #edit(title) {
    this.#turn++;
    $('#editor').className = 'editing';
    $('#editor h2').textContent = title;
    $('#editor-fields').replaceChildren();
    this.#measurements = isMeasurements(this.#old('measurements') ?? []) && new MeasurementEditor(this.#old('measurements'));
    for (const name of this.#names()) {
      if (name === 'measurements' && this.#measurements) $('#editor-fields').append(this.#measurements.element);
      else this.#addInput(name);
    }
  }

  #names() { return [...new Set([...labels.keys(), 'measurements', ...Object.keys(this.#doc).sort()])].filter(name => name !== 'occurrenceID'); }

  #field(name, content) {
    const narrow = name.length < 17 && (isNumber(this.#old(name)) || numericName.test(name));
    return el('label', { className: narrow ? 'field' : 'field wide' }, el('span', { className: 'label', title: name }, labels.get(name) ?? name), content);
  }

  #old(name) { return Object.hasOwn(this.#doc, name) ? this.#doc[name] : undefined; }

  #addInput(name) {
    const old = this.#old(name);
    const text = plain(old);
    const long = text.includes('\n') || typeof old === 'object' && !isNumber(old);
    const input = el(long ? 'textarea' : 'input', { name, value: text, rows: 5, spellcheck: false, oninput: () => this.#markPosition() });
    input.dataset.was = input.value; // as the browser holds it, which may have changed line ends
    if (name === 'scientificName') input.setAttribute('list', 'known-species');
    if (hemispheres.has(name)) input.placeholder = `55.5 or 55°30'${hemispheres.get(name)[0]}`;
    $('#editor-fields').append(this.#field(name, input));
    this.#inputs.set(name, input);
    return input;
  }

  #markPosition() {
    const position = ['decimalLongitude', 'decimalLatitude']
      .map(name => parseFloat(degrees(this.#inputs.get(name)?.value ?? plain(this.#old(name)), hemispheres.get(name))));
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
    const unset = changed.map(([name]) => name).filter(name => !Object.hasOwn(set, name));
    const rows = this.#measurements?.value;
    if (rows && plain(rows) !== plain(this.#old('measurements') ?? [])) {
      if (rows.length) set.measurements = rows;
      else unset.push('measurements');
    }
    if (!this.#root && !set.scientificName) throw new Error('Name the species, or the closest group that you are sure of.');
    if (!Object.keys(set).length && !unset.length) return this.#close();
    if (!await this.#acceptable(set)) return;
    if (!this.#root) return this.#commit({ op: 'put', doc: { occurrenceID: id, ...set } }, 'Added on the map');
    return this.#commit({ op: 'patch', id, set, unset }, 'Corrected on the map');
  }

  // The whole record is checked, as a position or a date may be in several fields. Only new flaws are asked about.
  async #acceptable(set) {
    const flawsOf = async doc => (await api.post('check', { edits: [{ op: 'put', doc }] })).flaws
      .map(({ field, value, problem }) => `${labels.get(field) ?? field} “${value}” ${problem}.`);
    const [before, after] = await Promise.all([this.#doc, { ...this.#doc, ...set }].map(flawsOf));
    const added = after.filter(flaw => !before.includes(flaw));
    return !added.length || ask(added.join('\n'), 'Save anyway');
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
    const doc = this.#doc;
    const answer = await api.get('history', { id: doc.occurrenceID, partial: true });
    if (doc !== this.#doc) return;
    $('#history ol').replaceChildren(...answer.changes.map(change => el('li', {}, el('div', { className: 'id' }, `${author(change)}, ${when(change.time)}`),
      describeEdit(change), change.message ? ` (${change.message.split('\n')[0]})` : '')),
    el('li', {}, unseen(answer), age(answer)));
    $('#history').scrollIntoView({ block: 'nearest' });
  }
}

function describeEdit({ root, edit: { op, set = {}, unset = [] } }) {
  if (!root && Object.keys(set).length > 3) return `Wrote ${Object.keys(set).length} of its fields`;
  if (op !== 'patch') return op === 'put' ? 'Wrote the whole record' : 'Deleted it';
  return [...Object.entries(set).map(([name, value]) => isMeasurements(value) ? `Changed ${name}` : `Set ${name} to ${plain(value)}`), ...unset.map(name => `Cleared ${name}`)].join('; ');
}

// valueOf reads what was typed as the kind of value that the field holds.
function valueOf(name, text, old) {
  const label = labels.get(name) ?? name;
  const decimal = hemispheres.has(name) ? degrees(text, hemispheres.get(name)) ?? text : text;
  if ((numericName.test(name) || isNumber(old)) && isNumeral(decimal)) return new Exact(decimal);
  if (hemispheres.has(name)) throw new Error(`Write the ${label.toLowerCase()} as -3.25, or as 3°15.0'${hemispheres.get(name)[1]}.`);
  if (numericName.test(name)) throw new Error(`${label} must be a plain number.`);
  if (old === undefined || typeof old === 'string' || isNumber(old)) return text;
  try {
    return parse(text);
  } catch {
    throw new Error(`${label} must be JSON, as it was before.`);
  }
}
