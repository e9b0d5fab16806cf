// A haul whose records are under two stations.
import { test } from 'node:test';
import { laptop, press, shows } from './fleet.js';
import { put, shore, skip } from './scenes.js';

test('a split haul is told of by a search for one of its stations, and is a flaw', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a', { eventID: 'H1', parentEventID: 'S1' }), put('b', { eventID: 'H1', parentEventID: 'S2' }));
  await station.serve();
  const page = await open(station.url, laptop);
  await shows(page, '#summary', /^2 records/);
  await page.fill('#event', 'S2');
  await press(page, 'Search');
  await shows(page, '#summary', /^1 record.*1 event may be split.*“Flaws”.*"H1"/s);
  await page.selectOption('#reports', 'flaws');
  await shows(page, '#panel tr', /b\s*parentEventID\s*S2\s*puts event "H1" under "S2".*under "S1"/);
});
