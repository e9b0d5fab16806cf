// What has become of a search's records since a snapshot.
import * as api from './api.js';
import { basis } from './caveats.js';
import { ask, count, el, panel, table, unseen } from './dom.js';

/** Asks for a snapshot, offering the named ones. Resolves to false if it is declined. */
export function askForSnapshot(verb, value) {
  const names = api.snapshots();
  const hint = names.length ? `The names include ${names.slice(-5).join(', ')}.` : 'None has a name yet. “Changes” lists the roots, and can name one.';
  return ask(`Since which snapshot? Give its name, or its root.\n${hint}`, verb, { input: 'Snapshot', choices: names, value });
}

export async function showChanges({ root, ...search }, overview) {
  const since = await askForSnapshot('Compare');
  if (!since) return;
  await panel(`Changes since ${since}`, async () => {
    const stat = await api.changesOf(search, since, root);
    return [...basis(search, overview, stat), unseen(stat),
      el('p', {}, `${count(stat.added, 'record')} added, ${stat.removed} removed and ${stat.changed} changed.`),
      table(['Field', 'Records changed'], Object.entries(stat.fields))];
  });
}
