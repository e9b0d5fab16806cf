// What stands in for an undo at sea, where the peer can't revert an edit of a record that was added there. For all that
// it knows, the edit replaced a value ashore under the same id, which only a revert in port can bring back.
// No such value has an id that this page drew at random, so there it is enough to write the earlier values again.
import * as api from './api.js';
import { differences, Draft } from './draft.js';
import { addedPrefix } from './fields.js';

const timeout = '1s'; // all that is needed is aboard

/** Resolves to { id, before, after } if a commit edited one added record, to which only this member has written. */
async function ownChange(root) {
  const [commit, previous] = (await api.get('log', { root, limit: 2, partial: true })).commits;
  if (commit?.root !== root || commit.kind !== 'edit' || commit.edits !== 1 || !previous) return;
  const { changes, count } = await api.get('diff', { from: previous.root, to: root, limit: 1 });
  if (count !== 1 || !changes[0].before || !changes[0].id.startsWith(addedPrefix)) return;
  const { changes: history } = await api.get('history', { id: changes[0].id, partial: true });
  if (history.every(edit => edit.yours) && history.some(edit => edit.root === root)) return changes[0];
}

/** Resolves to the record as it is now, which has no doc if it is deleted. At sea, an id that was deleted is out of reach. */
const current = id =>
  api.get('record', { id, timeout }).catch(error => (['not_found', 'unreachable'].includes(error.code) ? {} : Promise.reject(error)));

const alike = (a, b) => (a && b ? !differences(a, b).length : !a && !b);

function restoring(before, now) {
  if (!now.doc) return { edits: [{ op: 'put', doc: before }], add: true };
  const draft = new Draft(now);
  differences(before, now.doc).forEach(name => draft.set(name, before[name] ?? null));
  return { edits: [draft.edit], parent: now.root };
}

/**
 * Resolves to the { commit } that writes back what another replaced, if its record is as that left it. There is none if
 * the record is as it was before. Resolves to undefined if it can't be done.
 */
export async function planWriteBack(root) {
  const change = await ownChange(root).catch(() => {});
  const now = change && (await current(change.id).catch(() => {}));
  if (!now || now.conflicted) return;
  if (alike(now.doc, change.before)) return {};
  if (alike(now.doc, change.after)) return { commit: { ...restoring(change.before, now), message: `Wrote back what ${root.slice(0, 12)} replaced` } };
}
