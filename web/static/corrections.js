// Changing or deleting all the records of a search. Only what has been previewed can be written, and on the root
// that the preview read.
import * as api from './api.js';
import { $, busy, count, el, notify, table } from './dom.js';
import { Exact, isNumeral, plain, stringify } from './exact.js';
import { labelOf, labels, valueOf } from './fields.js';
import { describeFilter } from './filter.js';
import { newFlaws } from './warnings.js';

export class Corrections {
  onCorrected = () => {};
  #form = $('#corrector form');
  #go = $('#corrector .primary');
  #cancel = $('#corrector .close');
  #search;
  #previewed; // [path, body]

  constructor() {
    const complain = error => $('#correction').replaceChildren(el('p', { className: 'error', role: 'alert' }, error.message));
    this.#form.oninput = () => this.#forget();
    this.#form.onsubmit = busy($('#corrector [type=submit]'), () => this.#preview(), complain);
    this.#go.onclick = busy(this.#go, () => this.#write(), complain);
    this.#cancel.onclick = () => $('#corrector').close();
    $('#corrector').addEventListener('cancel', event => this.#cancel.disabled && event.preventDefault());
  }

  open(search) {
    this.#search = search;
    this.#form.reset();
    this.#forget();
    $('#corrector .id').textContent = describeFilter(search);
    $('#corrector').showModal();
  }

  #forget() {
    const { how, field, value } = this.#form.elements;
    field.closest('label').hidden = field.disabled = how.value === 'delete';
    value.closest('label').hidden = value.disabled = how.value !== 'set';
    [this.#previewed, this.#go.hidden] = [undefined, true];
    $('#correction').replaceChildren();
  }

  async #preview() {
    this.#forget();
    const request = (this.#previewed = []);
    const { how, field = '', value = '' } = Object.fromEntries(new FormData(this.#form));
    const name = [...labels].find(([, label]) => label === field.trim())?.[0] ?? field.trim();
    const [path, body] = [how === 'delete' ? 'delete' : 'update', { filter: filterOf(this.#search) }];
    if (how === 'unset') body.unset = [name];
    if (how === 'set' && !value.trim()) throw new Error('The value is only spaces. To empty the field, choose “Remove a field”.');
    if (how !== 'delete' && !name) throw new Error('Name the field.');
    $('#correction').replaceChildren(api.waitingFor('the preview'));
    if (how === 'set') body.set = { [name]: await this.#typed(name, value.trim()) };
    const { root, records, changed, conflicted, sample } = await api.post(path, { ...body, dry_run: true });
    const flaws = sample?.[0]?.after ? await newFlaws(sample[0].before, sample[0].after) : [];
    if (request !== this.#previewed) return; // the form has changed meanwhile
    request.push(path, { ...body, parent: root, message: how === 'delete' ? 'Delete a search' : `Correct ${name}` });
    $('#correction').replaceChildren(
      el('h3', {}, `${count(records, 'record')} found, of which this changes ${changed.toLocaleString('en')}.`),
      ...[...flaws, ...leftInConflict(path, conflicted)].map(flaw => el('p', { className: 'error', role: 'alert' }, flaw)),
      changesTable(sample),
    );
    this.#go.textContent = `${how === 'delete' ? 'Delete' : 'Change'} ${count(changed, 'record')}`;
    this.#go.hidden = !changed;
  }

  /** Reads a value as the kind that the first record of the search has in that field. */
  async #typed(name, text) {
    const { records } = await api.get('query', { ...this.#search, limit: 1 });
    return valueOf(name, text, records[0]?.[name] ?? (isNumeral(text) && !/(ID|Number)$/.test(name) ? new Exact(text) : undefined));
  }

  /** Sends a previewed correction, unless another tab or an earlier try has made it. */
  async #send(path, body) {
    const left = await api.post(path, { ...body, parent: undefined, dry_run: true });
    if (!left.changed) {
      this.#forget();
      throw new Error('This has been done since the preview, so nothing was written.');
    }
    return api.askingFirst('Delete anyway', options => api.post(path, { ...body, ...options })).catch(error => {
      if (error.code) throw error;
      this.#forget();
      this.onCorrected();
      throw new Error(`${error.message} The change may have been saved. Preview again to see what is left.`);
    });
  }

  async #write() {
    const [path, body] = this.#previewed;
    this.#cancel.disabled = true; // a write that has been sent can't be called back
    const done = await this.#send(path, body).finally(() => (this.#cancel.disabled = false));
    if (!done) return;
    $('#corrector').close();
    const [n, verb] = path === 'delete' ? [done.changed - (done.conflicted ?? 0), 'deleted'] : [done.changed, 'changed'];
    const what = `${count(n, 'record')} ${verb}. “Changes” can undo it.`;
    notify([what, ...leftInConflict(path, done.conflicted)].join(' '));
    this.onCorrected();
  }
}

function leftInConflict(path, n) {
  const why =
    path === 'delete'
      ? 'and not deleted, as only one side of a conflict matches'
      : 'as only the value that is shown is replaced';
  return n ? [`Left in conflict, ${why}: ${count(n, 'record')}.`] : [];
}

// In a body, a filter has a condition in the place of the parameter absences.
function filterOf({ absences, ...filter }) {
  if (!Object.keys(filter).length) throw new Error('This search has no limits. Search for the records to correct first.');
  const condition = { exclude: '_absent=false', only: '_absent=true' }[absences];
  return condition ? { ...filter, where: [...(filter.where ?? []), condition] } : filter;
}

/** Lists a sample of changes, a field to a row. */
export function changesTable(sample = []) {
  const rows = ({ id, before, after }) =>
    after
      ? Object.keys({ ...before, ...after })
          .filter(name => stringify(before[name]) !== stringify(after[name]))
          .map(name => [id, labelOf(name), plain(before[name]), plain(after[name])])
      : [[id, '', plain(before.scientificName), 'Deleted']];
  const conflicts = ({ id, before, unshown = {} }) =>
    Object.entries(unshown).map(([name, values]) => {
      const sides = [before[name], ...values].map(value => plain(value) || 'empty');
      return [id, labelOf(name), `In conflict: ${sides.join(' or ')}`, ''];
    });
  const all = sample.flatMap(change => [...rows(change), ...conflicts(change)]);
  return el('div', { className: 'wide-table' }, table(['Record', 'Field', 'Before', 'After'], all));
}
