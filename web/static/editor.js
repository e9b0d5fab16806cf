// Reading, adding and correcting a record. The open record follows the head, and is read again before it is saved.
// A correction sends only the fields that were changed, on the root of that last reading. So it replaces only what
// the user has seen, and what someone else wrote meanwhile merges, or becomes a conflict.
import * as api from './api.js';
import { $, ask, busy, complainIn, count, notify } from './dom.js';
import { differences, Draft } from './draft.js';
import { plain, stringify } from './exact.js';
import { addedPrefix, coordinates, labelOf } from './fields.js';
import { restoreFocus } from './focus.js';
import { closeHistory, drawHistory } from './history.js';
import { RecordForm } from './recordform.js';
import { Stored } from './stored.js';
import { describeChange, describeConflicts, overtaken, replaced, shortcomings } from './warnings.js';

const complain = complainIn('#editor-error');

const aboardWithin = 300; // ms, in which a record that needs no station has mostly come

/** With no station, the peer can't say that an id has no record, and waits. That its row was deleted here is known at once. */
async function recordOf(id, timeout) {
  const record = api.get('record', { id, timeout });
  const late = new Promise(resolve => setTimeout(resolve, aboardWithin, true));
  if (await Promise.race([late, record.then(() => false, error => error.code === 'unreachable')])) {
    const deleted = api.get('pending', { id_from: id, id_to: `${id}\0`, limit: 1 })
      .then(({ pending: [edit] }) => edit?.unchecked && !edit.doc, () => false);
    if (await Promise.race([deleted, record.then(() => false, () => deleted)])) throw Object.assign(new Error('It was deleted.'), { code: 'not_found' });
  }
  return record;
}

async function read(id, timeout) {
  const { doc, root, conflicted, conflicts_unknown: unknown } = await recordOf(id, timeout);
  const { conflicts = [], unseen } = conflicted ? await api.get('conflicts', { id, root, partial: true }) : {};
  const drawnAtRandom = id.startsWith(addedPrefix); // so no other record has it
  return { doc, root, conflicts, unlisted: unknown && !drawnAtRandom ? 'spared' : unseen && 'replaced' };
}

export class Editor {
  onSaved = () => {};
  #draft; // of the open record, if there is one
  #drafts; // of this atlas, by id. Tabs that edit the same record share its draft
  #unstored = false; // the browser had no room for its last change
  #editing = false;
  #maybeSaved = false; // the record is new, but another page or a request whose answer was lost may have saved it
  #sent; // the draft that was last sent, whose answer may have been lost
  #news = ''; // what the last readings of it have found
  #doubt = ''; // why the last one failed
  #typedPosition = false;
  #turn = 0; // counts what the user has begun here. A record that was asked for in an earlier turn is no longer wanted
  #following = Promise.resolve(); // Readings take turns, so that an older one never follows a newer.
  #writing; // a save or a delete that is under way. The form stays on its record until that has ended

  constructor(chart) {
    [this.chart, this.form] = [chart, new RecordForm(chart)];
    this.form.onChange = name => {
      this.#typedPosition ||= coordinates.includes(name);
      this.#changed();
    };
    $('#add').onclick = async () => (await this.#mayLeave()) && this.#add();
    $('#edit').onclick = () => this.#beginEdit();
    $('#cancel').onclick = $('#close').onclick = () => this.#close();
    $('#editor').onsubmit = busy($('#save'), () => this.#write(draft => this.#save(draft)), complain);
    $('#delete').onclick = busy($('#delete'), () => this.#write(draft => this.#delete(draft)), complain);
    $('#history').ontoggle = () =>
      $('#history').open &&
      drawHistory(this.#draft.id).then(() => $('#history').scrollIntoView({ block: 'nearest' }), complain);
    addEventListener('keydown', async event => {
      if (event.key !== 'Escape' || event.repeat || event.isComposing || !this.#draft || this.#writing || $('dialog[open]')) return;
      event.preventDefault(); // or it would also close the question
      if (await this.#mayLeave()) this.#close();
    });
    addEventListener('beforeunload', event => this.#atRisk() && event.preventDefault());
  }

  /** Opens a draft of this atlas that another page has left unsaved, if there is one. */
  start(atlas) {
    this.#drafts = new Stored(`draft:${atlas}`);
    this.#drafts.watch(id => this.#editing && id === this.#draft.id && this.#followOtherTab());
    if (this.#draft) return this.#draft.dirty && this.#store();
    const ids = this.#drafts.all().flatMap(([id, { changes }]) => (changes.length ? [id] : []));
    const own = sessionStorage.getItem('draft'); // which this tab had before a reload
    if (!ids.length || !this.#resume(ids.includes(own) ? own : ids[0]) || ids.length === 1) return;
    notify(`This browser has ${count(ids.length, 'unsaved draft')}. Save or cancel this one, and reload for the next.`, true);
  }

  async open(id) {
    if (this.#editing && !this.#writing && id === this.#draft.id) return $('#panel').close();
    if (!(await this.#mayLeave())) return;
    const turn = ++this.#turn;
    try {
      const reading = await read(id);
      if (turn !== this.#turn) return;
      $('#panel').close();
      if (!this.#resume(id)) this.#show(new Draft(reading), false);
    } catch (error) {
      notify(error.code === 'not_found' ? `The record ${id} has been deleted.` : error.message, true);
    }
  }

  /** Closes the record, and forgets one that is on its way. What has been typed is of no search, and stays. */
  leave() {
    if (!this.#draft?.dirty && !this.#writing) this.#close();
  }

  /** Opens the stored draft of a record, and returns whether there is one. */
  #resume(id) {
    const stored = this.#drafts?.get(id);
    if (!stored?.changes.length) {
      this.#drafts?.delete(id);
      return false;
    }
    this.#showStored(stored);
    return true;
  }

  #showStored(stored) {
    this.#show(new Draft(stored), true);
    this.#news = this.#draft.dirty ? 'This draft has not been saved yet.' : '';
    this.#typedPosition = this.#maybeSaved = true;
    this.#note();
    this.follow();
  }

  /** Takes what another tab has typed. If that has closed the draft, this one keeps whatever was not saved there. */
  async #followOtherTab() {
    const [draft, stored] = [this.#draft, this.#drafts.get(this.#draft.id)];
    if (stored) return this.#writing || this.#unstored || this.#showStored(stored);
    this.#maybeSaved = true;
    await this.follow();
    if (draft === this.#draft && draft.dirty && !this.#drafts.get(draft.id)) this.#store();
  }

  /** Reads the open record again. If that fails, a save is still safe, as it names the root that was read. */
  follow() {
    const draft = this.#draft;
    return (this.#following = this.#following
      .catch(() => {})
      .then(async () => {
        if (!draft || draft !== this.#draft || !(draft.root || this.#maybeSaved)) return;
        // At sea, to look for a record that was never saved takes the whole timeout.
        const reading = await read(draft.id, draft.root ? '5s' : '1s').catch(error => ({ error }));
        if (draft !== this.#draft) return;
        const wasDirty = draft.dirty;
        if (draft.root) this.#take(reading);
        else this.#takeAdded(reading);
        if (wasDirty && !draft.dirty) this.#drafts?.delete(draft.id);
      }));
  }

  /** A new record that turns out to be saved goes on as any other. */
  #takeAdded({ error, ...reading }) {
    if (error) return void (this.#maybeSaved = !['not_found', 'unreachable'].includes(error.code));
    this.#draft.rebase(reading);
    this.#show(this.#draft, this.#draft.dirty);
    this.#news = `This record has been saved${this.#draft.dirty ? ', but not your later changes' : ''}.`;
    this.#note();
  }

  #take({ error, ...reading }) {
    const draft = this.#draft;
    const gone = error?.code === 'not_found';
    this.#doubt = error && !gone ? `This record may have changed, and can't be read again. ${error.message}` : '';
    if (gone) Object.assign(draft, { deleted: true, conflicts: [] });
    else if (!error) this.#redraw(draft.rebase(reading));
    this.#note();
  }

  #redraw(changed) {
    if (!changed.length) return;
    this.#news = `Changed since you opened it: ${changed.map(labelOf).join(', ')}.`;
    if (this.#editing) this.form.update(changed);
    else this.#draw();
    if ($('#history').open) drawHistory(this.#draft.id).catch(complain);
  }

  #note() {
    const draft = this.#draft;
    const late =
      draft.deleted && !this.#editing ? ['This record has been deleted since you opened it.'] : overtaken(draft);
    const notes = [this.#doubt, ...(late.length ? late : [this.#news]), ...describeConflicts(draft)];
    $('#editor-note').textContent = notes.filter(Boolean).join('\n');
    $('#edit').hidden = draft.deleted;
    $('#delete').hidden = draft.adds;
  }

  /** Returns whether the draft would outlive the page. One with no changes left is stored too, for other tabs to follow. */
  #store() {
    this.#unstored = !this.#drafts?.set(this.#draft.id, this.#draft.stored);
    if (!this.#unstored) sessionStorage.setItem('draft', this.#draft.id);
    return !this.#unstored;
  }

  #atRisk() {
    return this.#draft?.dirty && (this.#unstored || !this.#drafts?.get(this.#draft.id)) && !this.#store();
  }

  async #mayLeave() {
    // If a write fails or is called off, the form stays, with what was typed.
    if (this.#writing)
      return this.#writing.then(
        () => !this.#draft,
        () => false,
      );
    if (!this.#draft?.dirty) return true;
    if (
      !(await ask('The record that you are editing has not been saved.', 'Discard my changes', {
        decline: 'Keep editing',
      }))
    )
      return false;
    this.#close();
    return true;
  }

  #add() {
    const random = [...crypto.getRandomValues(new Uint8Array(16))].map(b => b.toString(16).padStart(2, '0')).join('');
    const doc = {
      occurrenceID: addedPrefix + random,
      eventDate: `${new Date().toISOString().slice(0, 19)}Z`,
      basisOfRecord: 'HumanObservation',
      occurrenceStatus: 'present',
    };
    this.#show(new Draft({ doc }), true);
    this.form.focus('scientificName');
  }

  async #pick(lon, lat) {
    const draft = this.#draft;
    const typed = this.#typedPosition && coordinates.some(name => draft.text(name));
    if (
      this.#writing ||
      (typed && !(await ask(`Replace the position that you typed with ${lat}, ${lon}?`, 'Replace it')))
    )
      return;
    draft.type('decimalLongitude', lon);
    draft.type('decimalLatitude', lat);
    this.#typedPosition = false;
    this.form.update(coordinates);
    this.#changed();
  }

  #changed() {
    this.#turn++;
    this.#store();
    this.#note();
  }

  async #beginEdit() {
    const turn = ++this.#turn;
    await this.follow();
    if (turn !== this.#turn || this.#draft.deleted || this.#resume(this.#draft.id)) return;
    this.#editing = true;
    this.#draw();
    restoreFocus($('#editor-fields input'));
  }

  #show(draft, editing) {
    this.#turn++;
    [this.#draft, this.#editing, this.#news, this.#doubt, this.#typedPosition] = [draft, editing, '', '', false];
    this.#maybeSaved = this.#unstored = false;
    this.chart.pickWith(draft.root ? undefined : (lon, lat) => this.#pick(lon, lat));
    $('#editor-id').textContent = draft.id;
    $('#editor-error').textContent = '';
    closeHistory();
    const opens = $('#editor').hidden || $('#editor').dataset.id !== draft.id;
    $('#editor').dataset.id = draft.id;
    [$('#history').hidden, $('#editor').hidden, $('#finder').hidden] = [!draft.root, false, true];
    this.#draw();
    if (opens && $('#editor').getBoundingClientRect().top < 0) $('#editor').scrollIntoView(); // as on a phone
    $('#editor-body').scrollTop = 0;
    if (opens) $('#editor h2').focus({ preventScroll: true });
  }

  #draw() {
    const draft = this.#draft;
    $('#editor').className = this.#editing ? 'editing' : 'reading';
    $('#editor h2').textContent = !this.#editing
      ? plain(draft.old('scientificName')) || 'Record'
      : draft.root
        ? 'Correct this record'
        : 'Add a record';
    this.form[this.#editing ? 'edit' : 'read'](draft);
    this.#note();
  }

  #close() {
    this.#turn++;
    if (this.#editing) this.#drafts?.delete(this.#draft.id);
    [this.#draft, this.#editing, $('#editor').hidden, $('#finder').hidden] = [undefined, false, true, false];
    closeHistory();
    this.chart.pickWith(undefined);
    this.chart.show({ selected: undefined });
    restoreFocus();
  }

  async #write(work) {
    if (this.#writing || !this.#editing) return;
    this.#turn++;
    $('#editor-error').textContent = '';
    $('#editor-body').inert = true; // what was typed from now on would not be saved
    await (this.#writing = work(this.#draft).finally(() => {
      [this.#writing, $('#editor-body').inert] = [undefined, false];
    }));
  }

  /**
   * Has the user agree to `question`'s sentences about the record as it is now, and again if it changes meanwhile.
   * Resolves to whether the draft may then be written.
   */
  async #agreed(draft, question, verb) {
    const state = () =>
      stringify([draft.doc, draft.deleted, draft.conflicts.map(({ field, values }) => [field, values])]);
    for (let agreed, shown; ;) {
      await this.follow();
      if (draft !== this.#draft || shown === state()) return draft === this.#draft;
      shown = state();
      const text = (await question()).join('\n');
      if (text && text !== agreed && !(await ask(text, verb))) return false;
      agreed = text;
    }
  }

  async #save(draft) {
    const idle = () => draft.root && !draft.dirty;
    const question = async () => (idle() ? [] : [...replaced(draft), ...(await shortcomings(draft))]);
    if (!(await this.#agreed(draft, question, 'Save anyway'))) return;
    if (idle()) return this.#nothingToSend(draft);
    if (draft.adds) return this.#commit(draft, { edits: [draft.edit], message: 'Added on the map', add: true });
    return this.#commit(draft, { edits: [draft.edit], message: 'Corrected on the map', parent: draft.root });
  }

  async #delete(draft) {
    const seen = draft.doc;
    const changed = () => differences(seen, draft.doc).map(name => describeChange(draft, name));
    const question = () =>
      draft.deleted
        ? []
        : ['Delete this record? Its history stays.', ...changed(), ...describeConflicts(draft)];
    if (!(await this.#agreed(draft, question, 'Delete'))) return;
    if (draft.deleted) return this.#nothingToSend(draft);
    await this.#commit(draft, {
      edits: [{ op: 'delete', id: draft.id }],
      message: 'Deleted on the map',
      parent: draft.root,
    });
  }

  /** Closes the form. If an earlier try got no answer, that takes a reading which shows what became of it. */
  #nothingToSend(draft) {
    if (draft !== this.#sent) return draft.deleted ? this.#saved(draft, 'The record had been deleted already.') : this.#close();
    if (this.#doubt) throw new Error(this.#doubt);
    this.#saved(draft, draft.deleted ? 'The record has been deleted.' : 'Saved.');
  }

  async #commit(draft, request) {
    [this.#maybeSaved, this.#sent] = [true, draft];
    $('#cancel').disabled = true; // a write that has been sent can't be called back
    try {
      const { root } = await api.post('commit', request);
      this.#saved(draft, `Saved, as commit ${root.slice(0, 10)}.`);
    } catch (error) {
      for (const name of draft.changes.keys()) draft.unsure.add(name);
      if (draft === this.#draft && draft.dirty) this.#store();
      throw error;
    } finally {
      $('#cancel').disabled = false;
    }
  }

  #saved(draft, notice) {
    if (draft === this.#draft) this.#close();
    notify(notice);
    this.onSaved();
  }
}
