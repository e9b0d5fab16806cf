// Rows that were imported and undone at sea leave no record behind.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { shore, skip, survey } from './scenes.js';

test('a file whose import was undone at sea', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(...survey(3000));
  await station.serve();
  station.run(['sync']);
  const [tern, skua] = [await boat('Tern'), await boat('Skua')];
  tern.run(['keep', '--species', 'Abra alba']);
  await station.stop();
  const lines = Array.from({ length: 30 }, (_, i) => `r${i * 90}x,Abra alba,55,3\n`).join('');
  const buffer = Buffer.from(`occurrenceID,scientificName,decimalLatitude,decimalLongitude\n${lines}`);
  const preview = async page => {
    await press(page, 'Import');
    await page.locator('[name=file]').setInputFiles({ name: 'haul.csv', mimeType: 'text/csv', buffer });
    await page.locator('#preview :is(h3, .error)').waitFor();
    await picture(page, 'undone-preview');
    return page.locator('#preview :is(h3, .error)').textContent();
  };
  const page = await open(`${tern.url}#species=Abra+alba`, laptop);
  await shows(page, '#link', 'Offline');
  await preview(page);
  await press(page, 'Import these records');
  await shows(page, '#summary', /^30 records/);
  await press(page, 'Changes');
  await page.locator('#panel tr', { hasText: 'Import haul.csv' }).getByRole('button').click();
  await page.locator('#question .primary').click();
  await shows(page, '#panel', 'changes 30 records');
  await press(page, 'Close');
  await station.serve();
  for (const peer of [tern, skua]) peer.run(['sync', '--timeout', '60s']);
  await shows(page, '#link', 'Station in reach');
  const allNew = '30 records: 30 new, 0 changed, 0 unchanged.';

  await t.test('is new to its boat after a sync', async () => assert.equal(await preview(page), allNew));

  await t.test('is new to another boat, which imports it with no conflict', async () => {
    const other = await open(`${skua.url}#species=Abra+alba`, laptop);
    await shows(other, '#link', 'Station in reach');
    assert.equal(await preview(other), allNew);
    await press(other, 'Import these records');
    await shows(other, '#summary', /^30 records/);
    skua.run(['sync']);
    assert.equal(skua.run(['conflicts']), '');
  });
});
