// Reading, adding and correcting a record. The open record follows the head, and is read again before it is saved.
// A correction sends only the fields that were changed, on the root of that last reading. So it replaces only what
// the user has seen, and what someone else wrote meanwhile merges, or becomes a conflict.
import * as api from './api.js';
import { $, ask, busy, complainIn, notify } from './dom.js';
import { differences, Draft } from './draft.js';
import { plain, stringify } from './exact.js';
import { coordinates, labelOf } from './fields.js';
import { closeHistory, drawHistory } from './history.js';
import { RecordForm } from './recordform.js';
import { Stored } from './stored.js';
import { describeChange, describeConflict, overtaken, replaced, shortcomings } from './warnings.js';

const drafts = new Stored('draft'); // by id
const complain = complainIn('#editor-error');

async function read(id) {
  const { doc, root, conflicted } = await api.get('record', { id, timeout: '5s' });
  const { conflicts } = conflicted ? await api.get('conflicts', { id, root, partial: true }) : { conflicts: [] };
  return { doc, root, conflicts };
}

export class Editor {
  onSaved = () => {};
  #draft; // of the open record, if there is one
  #editing = false;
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
    addEventListener('beforeunload', event => this.#draft?.dirty && !this.#store() && event.preventDefault());
  }

  async open(id) {
    if (this.#editing && !this.#writing && id === this.#draft.id) return $('#panel').close();
    if (!(await this.#mayLeave())) return;
    const turn = ++this.#turn;
    try {
      const reading = await read(id);
      if (turn !== this.#turn) return;
      $('#panel').close();
      if (drafts.get(id)) return this.resume(drafts.get(id));
      this.#show(new Draft(reading), false);
    } catch (error) {
      notify(error.code === 'not_found' ? `The record ${id} has been deleted.` : error.message, true);
    }
  }

  /** Opens a draft that an earlier page left unsaved, if there is one. */
  resume(stored = drafts.all()[0]?.[1]) {
    if (!stored) return;
    this.#show(new Draft(stored), true);
    [this.#news, this.#typedPosition] = ['This draft has not been saved yet.', true];
    this.#note();
    this.follow();
  }

  /** Reads the open record again. If that fails, a save is still safe, as it names the root that was read. */
  follow() {
    const draft = this.#draft;
    return (this.#following = this.#following
      .catch(() => {})
      .then(async () => {
        if (draft !== this.#draft || !draft?.root) return;
        const reading = await read(draft.id).catch(error => ({ error }));
        if (draft === this.#draft) this.#take(reading);
      }));
  }

  #take({ error, ...reading }) {
    const draft = this.#draft;
    const gone = error?.code === 'not_found';
    this.#doubt = error && !gone ? `This record may have changed, and can't be read again. ${error.message}` : '';
    if (gone) Object.assign(draft, { deleted: true, conflicts: [] });
    else if (!error) this.#redraw(draft.rebase(reading));
    if (this.#editing) this.#store();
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
    const notes = [this.#doubt, ...(late.length ? late : [this.#news]), ...draft.conflicts.map(describeConflict)];
    $('#editor-note').textContent = notes.filter(Boolean).join('\n');
    $('#edit').hidden = draft.deleted;
    $('#delete').hidden = draft.adds;
  }

  /** Returns whether the draft would outlive the page. */
  #store() {
    if (this.#draft.dirty) return drafts.set(this.#draft.id, this.#draft.stored);
    drafts.delete(this.#draft.id);
    return true;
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
      occurrenceID: `tidewater:${random}`,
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
    if (turn !== this.#turn || this.#draft.deleted) return;
    this.#editing = true;
    this.#draw();
  }

  #show(draft, editing) {
    this.#turn++;
    [this.#draft, this.#editing, this.#news, this.#doubt, this.#typedPosition] = [draft, editing, '', '', false];
    this.chart.pickWith(draft.root ? undefined : (lon, lat) => this.#pick(lon, lat));
    $('#editor-id').textContent = draft.id;
    $('#editor-error').textContent = '';
    closeHistory();
    [$('#history').hidden, $('#editor').hidden, $('#finder').hidden] = [!draft.root, false, true];
    this.#draw();
    $('#editor-body').scrollTop = 0;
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
    if (this.#editing) drafts.delete(this.#draft.id);
    [this.#draft, this.#editing, $('#editor').hidden, $('#finder').hidden] = [undefined, false, true, false];
    closeHistory();
    this.chart.pickWith(undefined);
    this.chart.show({ selected: undefined });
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
    if (idle()) return this.#close();
    if (draft.adds) return this.#commit(draft, { edits: [draft.edit], message: 'Added on the map', add: true });
    return this.#commit(draft, { edits: [draft.edit], message: 'Corrected on the map', parent: draft.root });
  }

  async #delete(draft) {
    const seen = draft.doc;
    const changed = () => differences(seen, draft.doc).map(name => describeChange(draft, name));
    const question = () =>
      draft.deleted
        ? []
        : ['Delete this record? Its history stays.', ...changed(), ...draft.conflicts.map(describeConflict)];
    if (!(await this.#agreed(draft, question, 'Delete'))) return;
    if (draft.deleted) return this.#close();
    await this.#commit(draft, {
      edits: [{ op: 'delete', id: draft.id }],
      message: 'Deleted on the map',
      parent: draft.root,
    });
  }

  async #commit(draft, request) {
    const { root } = await api.post('commit', request);
    if (draft === this.#draft) this.#close();
    notify(`Saved, as commit ${root.slice(0, 10)}.`);
    this.onSaved();
  }
}
