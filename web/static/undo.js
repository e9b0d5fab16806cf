// Undoing a commit or an import, and the account of what that left alone.
import * as api from './api.js';
import { count, el, link, panel } from './dom.js';
import { pagedTable, pagesOf } from './pages.js';
import { inPageTerms } from './wording.js';
import { writeBack } from './writeback.js';
import { breached } from './rules.js';

const reasons = new Map([
  ['_deleted', 'Deleted or written whole since'],
  ['_out_of_reach', 'Not aboard'],
  ['_carried', 'Carried for another member'],
  ['_rescued', 'the rescued edits stand too'],
  ['_undone', 'undone before'],
]);

export class Undo {
  onUndone = () => {};
  onRecord = () => {};

  /** Takes a root, or an author and the root since which. */
  async revert(target) {
    const what = typeof target === 'string' ? { root: target, anyway: true } : target;
    const result = await api
      .askingFirst('Undo anyway', options => api.post('revert', { ...what, ...options }))
      .catch(error => what.root ? this.#refused(what.root, error) : Promise.reject(error));
    if (!result) return;
    this.onUndone();
    const row = ({ id, fields }) => [
      link(id, () => this.onRecord(id)),
      (fields ?? []).map(name => reasons.get(name) ?? name).join(', '),
    ];
    const whole = !result.left_alone_count || undoneBefore(result.left_alone);
    await panel(whole ? 'Undone' : result.edits ? 'Partly undone' : 'Not undone', async () => [
      ...describe(result).map(text => el('p', {}, text)),
      ...(await pagedTable(['Record', 'Left alone'], pagesOf(result.left_alone ?? [], 200), row)),
    ]);
  }

  async #refused(root, error) {
    const done = error.code === 'unreachable' && (await writeBack(root));
    // The peer's own words say what else can be done at sea.
    if (!done) throw new Error(inPageTerms((error.description ?? error.message).replace(root, 'that commit')));
    this.onUndone();
    await panel('Undone at sea', () => [el('p', {}, done)]);
  }
}

const undoneBefore = listed => listed?.every(({ fields }) => fields?.includes('_undone'));

function describe({ edits, left_alone: listed, left_alone_count: left, out_of_reach: waiting = 0, unjudged = [], breaches }) {
  const written = left > waiting && !undoneBefore(listed);
  return [
    edits
      ? `That is undone by a new commit, which changes ${count(edits, 'record')}.`
      : left
        ? 'No record was changed.'
        : 'Nothing was left to undo.',
    written && `In ${count(left - waiting, 'record')}, what was written since was left alone.`,
    waiting &&
      `${count(waiting, 'record')} can't be undone at sea. Press the same Undo again when a station is in reach.`,
    left > (listed?.length ?? 0) && `The first ${count(listed.length, 'record')} are listed.`,
    breached({ breaches }).trim(),
    ...unjudged.map(({ message }) => inPageTerms(message)),
  ].filter(Boolean);
}
