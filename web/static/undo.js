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
    const { root: before } = await api.get('status');
    const result = await api
      .askingFirst('Undo anyway', options => api.post('revert', { ...what, ...options }))
      .catch(error => what.root ? this.#refused(what.root, error) : Promise.reject(error));
    if (!result) return;
    this.onUndone();
    const row = left => [
      link(left.id, () => this.onRecord(left.id)),
      (left.fields ?? []).slice(isCorrectedRow(left) ? 1 : 0).map(name => reasons.get(name) ?? name).join(', '),
    ];
    const whole = !result.left_alone_count || undoneBefore(result.left_alone);
    await panel(whole ? 'Undone' : result.edits ? 'Partly undone' : 'Not undone', async () => [
      ...describe(result).map(text => el('p', {}, text)),
      unshown(before, result),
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

/** A paragraph that comes to tell of the records in which an undoing shows no difference. */
function unshown(before, { root, edits }) {
  const paragraph = el('p', { className: 'advice', role: 'status' });
  const tell = ({ added, removed, changed, unseen }) => {
    const n = edits - added - removed - changed;
    if (n <= 0 || unseen) return;
    paragraph.textContent = `In ${count(n, 'record')} that makes no difference to what is shown, as another commit wrote those values, and it stands. “Changes” can undo that one too.`;
  };
  if (edits) api.changesOf({}, before, root).then(tell, () => {}); // the account is right without it
  return paragraph;
}

const undoneBefore = listed => listed?.every(({ fields }) => fields?.includes('_undone'));

/** A row that was added at sea and corrected since has those fields after its reason. */
const isCorrectedRow = ({ fields }) => fields?.[0] === '_out_of_reach' && fields.length > 1 && fields[1] !== '_undone';

function describe({ edits, left_alone: listed, left_alone_count: left, unjudged = [], breaches }) {
  const corrected = listed?.filter(isCorrectedRow).length ?? 0;
  const written = left > 0 && !undoneBefore(listed);
  return [
    edits
      ? `That is undone by a new commit, which changes ${count(edits, 'record')}.`
      : left
        ? 'No record was changed.'
        : 'Nothing was left to undo.',
    written && `In ${count(left, 'record')}, what was written since was left alone.`,
    corrected && 'If the stations turn out to have records with the same ids, the same Undo may do more in port.',
    left > (listed?.length ?? 0) && `The first ${count(listed.length, 'record')} are listed.`,
    breached({ breaches }).trim(),
    ...unjudged.map(({ message }) => inPageTerms(message)),
  ].filter(Boolean);
}
