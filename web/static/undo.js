// Undoing a commit or an import, and the account of what that left alone.
import * as api from './api.js';
import { ask, count, el, link, panel } from './dom.js';
import { pagedTable, pagesOf } from './pages.js';
import { inPageTerms } from './wording.js';
import { planWriteBack } from './writeback.js';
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

  /**
   * Takes { root }, or { author, since }. A `question` is asked first, with what a dry run says, and the peer refuses
   * the undoing if that has ceased to be true.
   */
  async revert(target, question) {
    const what = target.root ? { ...target, anyway: true } : { ...target };
    const agrees = preview => !question || ask(`${question}\n${describePreview(preview)} What was written since stays.`, 'Undo');
    if (question) {
      const dry = await api.post('revert', { ...what, dry_run: true }).catch(error => this.#refused(what.root, error, agrees));
      if (dry?.preview.empty) return this.#account(dry, dry.preview);
      if (!dry || !await agrees(dry.preview)) return;
      what.previewed = dry.preview;
    }
    const { root: before } = await api.get('status');
    const result = await api.askingFirst('Undo anyway', options => api.post('revert', { ...what, ...options }))
      .catch(error => this.#refused(what.root, error, () => true));
    if (!result) return;
    this.onUndone();
    await this.#account(result, what.previewed, before);
  }

  async #account(result, preview, before) {
    const row = left => [
      link(left.id, () => this.onRecord(left.id)),
      (left.fields ?? []).slice(isCorrectedRow(left) ? 1 : 0).map(name => reasons.get(name) ?? name).join(', '),
    ];
    const whole = !result.left_alone_count || (preview && !preview.partial) || undoneBefore(result.left_alone);
    await panel(whole ? result.root ? 'Undone' : 'Nothing to undo' : result.edits ? 'Partly undone' : 'Not undone', async () => [
      ...describe(result).map(text => el('p', {}, text)),
      unshown(before, result),
      ...(await pagedTable(['Record', 'Left alone'], pagesOf(result.left_alone ?? [], 200), row)),
    ]);
  }

  async #refused(root, error, agrees) {
    if (!root) throw error;
    const plan = error.code === 'unreachable' && await planWriteBack(root);
    // The peer's own words say what else can be done at sea.
    if (!plan) throw new Error(inPageTerms((error.description ?? error.message).replace(root, 'that commit')));
    if (!plan.commit) return void await panel('Nothing to undo', () => [el('p', {}, 'The record already shows its earlier values, so nothing was changed.')]);
    if (!await agrees({ records: 1, removed: 0, restored: plan.commit.add ? 1 : 0 })) return;
    await api.post('commit', plan.commit);
    this.onUndone();
    await panel('Undone at sea', () => [el('p', {}, 'No station is in reach, so the values that the record showed before were written back, as a new edit.')]);
  }
}

function describePreview({ records, removed, restored }) {
  const parts = [[removed, 'will go'], [restored, 'will come back'], [records - removed - restored, 'will be edited']].filter(([n]) => n);
  return parts.map(([n, fate]) => `${count(n, 'record')} ${fate}.`).join(' ') || 'No record will change.';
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
