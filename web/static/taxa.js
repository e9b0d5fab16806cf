// Importing a classification, by which a search for a group finds all that lies under it.
import * as api from './api.js';
import { $, action, el, panel } from './dom.js';

export function offerTaxaImport(onImported) {
  $('#import-taxa').onclick = () => {
    $('#importer').close();
    panel('Import a classification', async () => {
      const input = el('input', { type: 'file', ariaLabel: 'Taxon table or archive' });
      const outcome = el('p', { role: 'status' });
      const send = async () => {
        const [file] = input.files;
        if (!file) throw new Error('Choose a file first.');
        outcome.textContent = 'Importing…';
        const { taxa } = await api.upload('taxa/import', { name: file.name }, file).finally(() => { outcome.textContent = ''; });
        outcome.textContent = `Taxa imported: ${taxa.toLocaleString('en')}.`;
        onImported();
      };
      return [el('p', {}, 'A search for a group then finds all that lies under it, and synonyms. This replaces the classification for every member. ',
        'Give a Darwin Core Taxon table or archive, with taxonID, parentNameUsageID, acceptedNameUsageID and scientificName.'),
      el('p', {}, input), action('Import these taxa', send), outcome];
    });
  };
}
