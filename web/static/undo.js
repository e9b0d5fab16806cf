// Undoing a commit or an import, and the account of what that left alone.
import * as api from './api.js';
import { $, ask, count, el, link, panel } from './dom.js';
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
   * Takes { root }, or { author, since }. All figures are a dry run's, and the peer refuses the undoing if they have
   * ceased to be true. A `question` is asked first, with those.
   */
  async revert(target, question) {
    const what = target.root ? { ...target, anyway: true } : { ...target };
    const agrees = preview => !question || ask(`${question}\n${describePreview(preview)} What was written since stays.`, 'Undo');
    const dry = await api.post('revert', { ...what, dry_run: true }).catch(error => this.#refused(what.root, error, agrees));
    if (dry?.preview.empty) return this.#account(dry, dry.preview);
    if (!dry || !await agrees(dry.preview)) return;
    what.previewed = dry.preview;
    const result = await api.askingFirst('Undo anyway', options => api.post('revert', { ...what, ...options }))
      .catch(error => this.#refused(what.root, error, () => true));
    if (!result) return;
    if ($('#notice').textContent.includes('breaks the rules')) $('#notice').hidden = true; // that may be undone now
    this.onUndone();
    await this.#account(result, what.previewed);
  }

  async #account(result, preview) {
    const row = left => [
      link(left.id, () => this.onRecord(left.id)),
      (left.fields ?? []).slice(isCorrectedRow(left) ? 1 : 0).map(name => reasons.get(name) ?? name).join(', '),
    ];
    const whole = !result.left_alone_count || !preview.partial || undoneBefore(result.left_alone);
    await panel(whole ? result.root ? 'Undone' : 'Nothing to undo' : result.edits ? 'Partly undone' : 'Not undone', async () => [
      ...describe(result, preview).map(text => el('p', {}, text)),
      el('p', { className: 'advice' }, describeUnshown(preview)),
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

function describePreview({ records, removed, restored, unshown, taxa }) {
  const parts = [[removed, 'will go'], [restored, 'will come back'], [records - removed - restored, 'will be edited']].filter(([n]) => n);
  const ofRecords = parts.map(([n, fate]) => `${count(n, 'record')} ${fate}.`).join(' ') || 'No record will change.';
  const same = unshown ? ` In ${count(unshown, records ? 'other record' : 'record')}, another commit’s values stand.` : '';
  return ofRecords + same + (taxa ? ' The classification of taxa will change, for every member.' : '');
}

const describeUnshown = ({ records, unshown }) => unshown
  ? `In ${count(unshown, records ? 'other record' : 'record')} that makes no difference to what is shown, as another commit wrote those values, and it stands. “Changes” can undo that one too.`
  : '';

const undoneBefore = listed => listed?.every(({ fields }) => fields?.includes('_undone'));

/** A row that was added at sea and corrected since has those fields after its reason. */
const isCorrectedRow = ({ fields }) => fields?.[0] === '_out_of_reach' && fields.length > 1 && fields[1] !== '_undone';

function describe({ edits, left_alone: listed, left_alone_count: left, unjudged = [], breaches }, { records, taxa }) {
  const corrected = listed?.filter(isCorrectedRow).length ?? 0;
  const written = left > 0 && !undoneBefore(listed);
  return [
    edits
      ? `That is undone by a new commit, which changes ${taxa ? 'the classification, and ' : ''}${records ? count(records, 'record') : 'no record'}.`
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
