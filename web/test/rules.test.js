// The atlas's rules on the page.
import { test } from 'node:test';
import { laptop, press, shows } from './fleet.js';
import { put, shore, skip } from './scenes.js';

test('the rules are shown, and their breaches are flaws', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a', { sex: 'both' }));
  station.run(['rules', '-'], 'values: {sex: [male, female]}');
  await station.serve();
  const page = await open(station.url, laptop);
  await shows(page, '#summary', /^1 record/);
  await page.selectOption('#reports', 'rules');
  await shows(page, '#panel', /have serial 1/);
  await press(page, 'Close');
  await page.selectOption('#reports', 'flaws');
  await shows(page, '#panel tr', /a\s*sex\s*both\s*is not one of/);
  await press(page, 'Close');
  await page.selectOption('#download', 'dwca');
  await shows(page, 'body', /lacks terms that OBIS requires: scientificNameID in 1 record/);
});
