// Saving a search's records as a file.
import * as api from './api.js';
import { ask, notify, save, saying } from './dom.js';
import { describeFilter } from './filter.js';
import { publish } from './publish.js';
import { lacksForOBIS } from './rules.js';

export const download = (search, format) =>
  format === 'publish' ? publish(metadata => saveAs(search, { ...metadata, format: 'dwca' })) : saveAs(search, { format });

async function saveAs({ filter, root }, options) {
  const read = more => saying(api.waitingFor('the download'), () => api.file({ ...filter, root, ...options, ...more }));
  const file = await read().catch(async error => {
    if (error.code !== 'unreachable') throw error;
    const uncredited = await read({ partial: true }); // which fails too if records are out of reach
    return await ask('No station is in reach, so the file may lack a data set\'s licence and citation.', 'Download anyway') && uncredited;
  });
  if (!file) return;
  save(file.name, file.blob);
  notify(`Downloaded: ${describeFilter(filter)}.${file.lacks ? ` ${lacksForOBIS(file.lacks)}` : ''}`); // another search may be on show by now
}
