// A record as it was last read, and the user's changes to it. It knows nothing of the page or of the peer.
import { plain, stringify } from './exact.js';
import { coordinates, valueOf } from './fields.js';

/** The fields that change together. Half of one position and half of another is a place that nobody reported. */
const unitOf = name => (coordinates.includes(name) ? coordinates : [name]);
const own = (object, name) => (Object.hasOwn(object, name) ? object[name] : undefined);
const same = (a, b) => stringify(a ?? null) === stringify(b ?? null);
const asInput = value => plain(value).replace(/\r\n?/g, '\n'); // as a browser holds it

/** The names of the fields in which two records differ. */
export const differences = (a, b) =>
  [...new Set([...Object.keys(a), ...Object.keys(b)])].filter(name => !same(own(a, name), own(b, name)));

export class Draft {
  /**
   * `doc` and its `conflicts` were read at `root`, which a new record lacks. If it may have others, `unlisted` says
   * whether an edit has those 'spared' or 'replaced'. The rest is as `stored` gives it.
   */
  constructor({ doc, root, conflicts = [], unlisted, deleted = false, changes = [], overtaken = [], unsure = [] }) {
    Object.assign(this, { doc, root, conflicts, unlisted, deleted });
    /** By field, { text } for what was typed, or { value } for what needs no reading. A value of null unsets. */
    this.changes = new Map(changes);
    /** The changed fields that have got another value since the user began. */
    this.overtaken = new Set(overtaken);
    /** The fields that a save with no answer may have written since the reading. Their old value is then a change too. */
    this.unsure = new Set(unsure);
  }

  get stored() {
    return {
      doc: this.doc,
      root: this.root,
      deleted: this.deleted,
      changes: [...this.changes],
      overtaken: [...this.overtaken],
      unsure: [...this.unsure],
    };
  }
  get id() {
    return this.doc.occurrenceID;
  }
  get dirty() {
    return this.changes.size > 0;
  }
  /** Whether to save it makes a record, as it is new or has been deleted since it was read. */
  get adds() {
    return !this.root || this.deleted;
  }

  old(name) {
    return own(this.doc, name);
  }

  /** What a field would hold, where that needs no reading. */
  value(name) {
    return this.changes.has(name) ? (this.changes.get(name).value ?? undefined) : this.old(name);
  }
  text(name) {
    return this.changes.get(name)?.text ?? asInput(this.value(name));
  }

  type(name, text) {
    this.#change(name, (this.unsure.has(name) || text !== asInput(this.old(name))) && { text });
  }
  set(name, value) {
    this.#change(name, (this.unsure.has(name) || !same(value, this.old(name))) && { value });
  }

  #change(name, change) {
    if (change) this.changes.set(name, change);
    else this.changes.delete(name);
    if (!this.#writes(name)) unitOf(name).forEach(part => this.overtaken.delete(part));
  }

  #writes(name) {
    return unitOf(name).some(part => this.changes.has(part));
  }

  /** Moves to a newer reading of the record. What the user has changed stays, and the rest follows. Returns the fields that differ. */
  rebase({ doc, root, conflicts, unlisted }) {
    const differing = differences(this.doc, doc);
    const kept = differing
      .filter(name => this.#writes(name))
      .map(name => [name, this.changes.get(name) ?? { value: this.old(name) ?? null }]);
    Object.assign(this, { doc, root, conflicts, unlisted, deleted: false });
    kept.forEach(([name, change]) => this.changes.set(name, change));
    for (const [name] of kept) {
      this.overtaken.add(name);
      if (!this.#holds(name)) continue;
      this.overtaken.delete(name);
      this.#change(name, undefined);
    }
    for (const name of this.unsure) if (this.#holds(name)) this.#change(name, undefined);
    this.unsure.clear();
    return differing;
  }

  /** Whether the record has the value that a change would write, however that was typed. */
  #holds(name) {
    try {
      return same(this.#read(name), this.old(name));
    } catch {
      return false;
    }
  }

  #read(name) {
    const text = this.changes.get(name)?.text?.trim();
    return text === undefined ? (this.value(name) ?? null) : text ? valueOf(name, text, this.old(name)) : null;
  }

  /** The values to write, by field, with null to unset. It throws if one can't be read. */
  get written() {
    return new Map([...this.changes.keys()].flatMap(unitOf).map(name => [name, this.#read(name)]));
  }

  /** The record as it would be saved. */
  get result() {
    return Object.fromEntries(
      [...new Map([...Object.entries(this.doc), ...this.written])].filter(([, value]) => value !== null),
    );
  }

  get edit() {
    if (this.adds) return { op: 'put', doc: this.result };
    const written = [...this.written];
    return {
      op: 'patch',
      id: this.id,
      set: Object.fromEntries(written.filter(([, value]) => value !== null)),
      unset: written.filter(([, value]) => value === null).map(([name]) => name),
    };
  }
}
