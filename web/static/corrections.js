// Changing or deleting all the records of a search. Only what has been previewed can be written, and on the root
// that the preview read.
import * as api from './api.js';
import { basis } from './caveats.js';
import { $, busy, count, el, holdingOpen, notify, table } from './dom.js';
import { Exact, isNumeral, plain, stringify } from './exact.js';
import { labelOf, oneField, takenFor, valueOf } from './fields.js';
import { newFlaws } from './warnings.js';
import { breached } from './rules.js';

export class Corrections {
  onCorrected = () => {};
  #form = $('#corrector form');
  #go = $('#corrector .primary');
  #search;
  #overview; // its answer
  #previewed; // [path, body, how many records it changes]

  constructor() {
    const complain = error => $('#correction').replaceChildren(el('p', { className: 'error', role: 'alert' }, error.message));
    this.#form.oninput = () => this.#forget();
    this.#form.onsubmit = busy($('#corrector [type=submit]'), () => this.#preview(), complain);
    this.#go.onclick = busy(this.#go, () => this.#write(), complain);
    $('#corrector .close').onclick = () => $('#corrector').close();
  }

  open(search, overview) {
    [this.#search, this.#overview] = [search, overview];
    this.#form.reset();
    this.#forget();
    $('#corrected').replaceChildren(...basis(search, overview));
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
    const [path, body] = [how === 'delete' ? 'delete' : 'update', { filter: filterOf(this.#search) }];
    if (how === 'set' && !value.trim()) throw new Error('The value is only spaces. To empty the field, choose “Remove a field”.');
    if (how !== 'delete' && !field.trim()) throw new Error('Name the field.');
    $('#correction').replaceChildren(api.waitingFor('the preview'));
    const [first] = how === 'delete' ? [] : (await api.get('query', { ...this.#search, limit: 1 })).records;
    const name = oneField(field, Object.keys(first ?? {}));
    if (how === 'unset') body.unset = [name];
    if (how === 'set') body.set = { [name]: typed(name, value.trim(), first) };
    const answer = await api.post(path, { ...body, dry_run: true });
    const { root, records, changed, conflicted, sample } = answer;
    $('#corrected').replaceChildren(...basis(this.#search, this.#overview, answer));
    const flaws = sample?.[0]?.after ? await newFlaws(sample[0].before, sample[0].after) : [];
    if (request !== this.#previewed) return; // the form has changed meanwhile
    request.push(path, { ...body, parent: root, at_least: changed, message: how === 'delete' ? 'Delete a search' : `Correct ${name}` }, changed);
    $('#correction').replaceChildren(
      el('h3', {}, `${count(records, 'record')} found, of which this changes ${changed.toLocaleString('en')}.`),
      el('p', { className: 'advice' }, takenFor(field, name)),
      ...[...flaws, ...leftInConflict(path, conflicted)].map(flaw => el('p', { className: 'error', role: 'alert' }, flaw)),
      changesTable(sample),
    );
    this.#go.textContent = `${how === 'delete' ? 'Delete' : 'Change'} ${count(changed, 'record')}`;
    this.#go.hidden = !changed;
  }

  /** Tells whether a correction would now do less than its preview said. A delete would spare each record that has been edited. */
  async #isOutdated(path, body, changed) {
    const now = await api.post(path, { ...body, parent: undefined, dry_run: true });
    if (now.changed < changed) return true;
    if (path !== 'delete' || now.root === body.parent) return false;
    const since = await api.changesOf(this.#search, body.parent, now.root);
    return since.changed + since.removed > 0;
  }

  #send(path, body, changed) {
    const startAgain = why => {
      this.#forget();
      this.onCorrected();
      throw new Error(`${why} Preview again to see what is left.`);
    };
    return api.askingFirst(path === 'delete' ? 'Delete anyway' : 'Change anyway', options => oneTabAtATime(async () => {
      if (await this.#isOutdated(path, body, changed)) startAgain('The records have changed since the preview, so nothing was written.');
      return api.post(path, { ...body, ...options }).catch(error => {
        if (error.code) throw error;
        startAgain(`${error.message} The change may have been saved.`);
      });
    }));
  }

  async #write() {
    const [path] = this.#previewed;
    const writing = $('#correction').appendChild(el('p', { className: 'advice' }, 'Writing… This can\'t be cancelled, but “Changes” can undo it.'));
    const done = await holdingOpen($('#corrector'), () => this.#send(...this.#previewed)).finally(() => writing.remove());
    if (!done) return;
    $('#corrector').close();
    const [n, verb] = path === 'delete' ? [done.changed - (done.conflicted ?? 0), 'deleted'] : [done.changed, 'changed'];
    const what = `${count(n, 'record')} ${verb}. “Changes” can undo it.`;
    notify([what, ...leftInConflict(path, done.conflicted)].join(' ') + breached(done), Boolean(done.breaches?.count));
    this.onCorrected();
  }
}

/** So that of two tabs with one correction, the second sees the first's. A browser has locks only for localhost and HTTPS. */
const oneTabAtATime = work => navigator.locks ? navigator.locks.request('correction', work) : work();

/** Reads a value as the kind that a record of the search has in that field. */
const typed = (name, text, record) =>
  valueOf(name, text, record?.[name] ?? (isNumeral(text) && !/(ID|Number)$/.test(name) ? new Exact(text) : undefined));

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
