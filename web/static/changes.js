// What has become of a search's records since a snapshot.
import * as api from './api.js';
import { ask, count, el, link, panel, table, unseen } from './dom.js';
import { differences } from './draft.js';
import { plain } from './exact.js';
import { labelOf } from './fields.js';
import { pagedTable, windows } from './pages.js';
import { Stored } from './stored.js';

const maxShown = 80; // characters of a value

/** Asks for a snapshot, offering the named ones. Resolves to false if it is declined. */
export function askForSnapshot(verb, value) {
  const names = api.snapshots();
  const hint = names.length ? `The names include ${names.slice(-5).join(', ')}.` : 'None has a name yet. “Changes” lists the roots, and can name one.';
  return ask(`Since which snapshot? Give its name, or its root.\n${hint}${value ? '\nThis root is where you last left off.' : ''}`, verb,
    { input: 'Snapshot', choices: names, value });
}

function describe({ before, after }) {
  if (!before || !after) return before ? 'Removed' : 'Added';
  const brief = value => plain(value).length > maxShown ? `${plain(value).slice(0, maxShown)}…` : plain(value) || 'empty';
  return differences(before, after).map(name => `${labelOf(name)}: ${brief(before[name])} → ${brief(after[name])}`).join('; ');
}

/** Each search goes on from the root up to which its changes were last listed. */
export async function showChanges({ root, ...search }, onRecord) {
  const [leftOff, key] = [new Stored(`changes:${api.atlasID()}`), api.queryString(search)];
  const since = await askForSnapshot('Compare', leftOff.get(key));
  if (!since) return;
  await panel(`Changes since ${since.replace(/^([0-9a-f]{10})[0-9a-f]{54}$/, '$1')}`, async () => {
    const stat = await api.changesOf(search, since, root);
    const { pages } = await windows('diff', { ...api.between(search, since, root), limit: 100 }, 'changes');
    const row = change => [change.after ? link(change.id, () => onRecord(change.id)) : change.id,
      plain((change.after ?? change.before).scientificName), describe(change)];
    if (!stat.unseen) leftOff.set(key, root);
    return [unseen(stat), el('p', {}, `${count(stat.added, 'record')} added, ${stat.removed} removed and ${stat.changed} changed, up to root ${root.slice(0, 10)}.`),
      table(['Field', 'Records changed'], Object.entries(stat.fields)), ...await pagedTable(['Record', 'Species', 'Change'], pages, row)];
  });
}
