// The fields of the open record, to read or to fill in. What is typed goes straight into the draft.
import { degrees } from './degrees.js';
import { $, complainIn, el, onEnter } from './dom.js';
import { plain } from './exact.js';
import { hemispheres, isNumber, isNumeric, labelOf, labels, oneField } from './fields.js';
import { isMeasurements, MeasurementEditor, measurementTable } from './measurements.js';

export class RecordForm {
  onChange = () => {};
  #draft;
  #inputs = new Map();
  #measurements;

  constructor(chart) {
    this.chart = chart;
    $('#add-field').onclick = () => this.#addField().catch(complainIn('#editor-error'));
    onEnter($('#new-field'), $('#add-field').onclick);
  }

  read(draft) {
    this.#begin(draft);
    const field = name =>
      name === 'measurements' && isMeasurements(draft.old(name))
        ? el('div', { className: 'field wide' }, measurementTable(draft.old(name)))
        : this.#field(name, el('span', {}, plain(draft.old(name))));
    $('#editor-fields').append(
      ...this.#names()
        .filter(name => name !== 'scientificName' && draft.old(name) !== undefined)
        .map(field),
    );
  }

  edit(draft) {
    this.#begin(draft);
    this.update(this.#names());
  }

  /** Draws some fields as the draft has them, and leaves the others, and the cursor, where they are. */
  update(names) {
    for (const name of names) {
      const [input, text] = [this.#inputs.get(name), this.#draft.text(name)];
      if (name === 'measurements' && this.#isTable()) this.#drawMeasurements();
      else if (!input || (input.tagName === 'INPUT' && text.includes('\n')) || name === 'measurements')
        this.#drawInput(name);
      else if (input.value !== text) input.value = text;
    }
    this.#markPosition();
  }

  focus(name) {
    this.#inputs.get(name).focus();
  }

  #begin(draft) {
    [this.#draft, this.#measurements, $('#new-field').value] = [draft, undefined, ''];
    this.#inputs.clear();
    $('#editor-fields').replaceChildren();
    this.#markPosition();
  }

  #names() {
    const { doc, changes } = this.#draft;
    return [...new Set([...labels.keys(), 'measurements', ...Object.keys(doc).sort(), ...changes.keys()])].filter(
      name => name !== 'occurrenceID',
    );
  }

  #isTable() {
    return (
      this.#draft.changes.get('measurements')?.text === undefined &&
      isMeasurements(this.#draft.value('measurements') ?? [])
    );
  }

  #field(name, content) {
    const narrow = name.length < 17 && (isNumber(this.#draft.old(name)) || isNumeric(name));
    return el(
      'label',
      { className: narrow ? 'field' : 'field wide' },
      el('span', { className: 'label', title: name }, labelOf(name)),
      content,
    );
  }

  // Puts an element in the place of the one that the field has, or else at the end.
  #place(name, element) {
    const old = this.#inputs.get(name)?.parentElement ?? (name === 'measurements' && this.#measurements?.element);
    if (old) old.replaceWith(element);
    else $('#editor-fields').append(element);
  }

  #drawMeasurements() {
    const draft = this.#draft;
    const editor = new MeasurementEditor(draft.value('measurements') ?? [], () => {
      const old = draft.old('measurements');
      draft.set('measurements', editor.value.length ? editor.value : old?.length === 0 ? old : null);
      this.onChange();
    });
    this.#place('measurements', editor.element);
    this.#inputs.delete('measurements');
    this.#measurements = editor;
  }

  #drawInput(name) {
    const [old, text] = [this.#draft.old(name), this.#draft.text(name)];
    const long = text.includes('\n') || (typeof old === 'object' && !isNumber(old));
    const input = el(long ? 'textarea' : 'input', { name, value: text, rows: 5, spellcheck: false });
    input.oninput = () => {
      this.#draft.type(name, input.value);
      this.#markPosition();
      this.onChange(name);
    };
    if (name === 'scientificName') input.setAttribute('list', 'known-species');
    if (hemispheres.has(name)) input.placeholder = `55.5 or 55°30'${hemispheres.get(name)[0]}`;
    this.#place(name, this.#field(name, input));
    this.#inputs.set(name, input);
  }

  async #addField() {
    const name = oneField($('#new-field').value, Object.keys(this.#draft.doc));
    if (name === 'occurrenceID' || name.startsWith('_'))
      throw new Error(`A field can't be called “${name}”: the id, and names that start with _, are reserved.`);
    $('#editor-error').textContent = '';
    if (!name) return;
    $('#new-field').value = '';
    if (name === 'measurements' && this.#isTable())
      return this.#measurements.element.querySelector('input, button').focus();
    if (!this.#inputs.has(name)) this.#drawInput(name);
    this.focus(name);
  }

  #markPosition() {
    const position = ['decimalLongitude', 'decimalLatitude'].map(name =>
      parseFloat(degrees(this.#draft.text(name), hemispheres.get(name))),
    );
    this.chart.show({ selected: position.every(Number.isFinite) ? position : undefined });
  }
}
