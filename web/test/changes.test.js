// The reports that follow a search over time, and add it up.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, press, shows } from './fleet.js';
import { put, shore, skip, survey } from './scenes.js';

test('reports', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a', { individualCount: 1, measurements: [{ measurementType: '<b>length', measurementValue: 3 }] }), put('b'));
  await station.serve();
  station.run(['sync']);
  station.run(['tag', 'spring']);
  station.commit({ op: 'patch', id: 'a', set: { individualCount: 2, locality: '<b>Minch' } }, { op: 'delete', id: 'b' }, ...survey(150));
  const page = await open(station.url, laptop);
  await shows(page, '#summary', /^151 records/);
  const values = selector => page.locator(selector).evaluateAll(options => options.map(option => option.value));

  await t.test('count the records that have changed since a snapshot, whose name is offered', async () => {
    await page.selectOption('#reports', 'changes');
    assert.deepEqual(await values('#question option'), ['spring']);
    await page.getByLabel('Snapshot').fill('spring');
    await press(page, 'Compare');
    await shows(page, '#panel', '150 records added, 1 removed and 1 changed');
    await press(page, 'Close');
  });

  await t.test('offer the fields and measurements to add up', async () => {
    const measured = await open(`${station.url}#where=individualCount>0`, laptop);
    await shows(measured, '#summary', /^1 record/);
    await measured.selectOption('#reports', 'summary');
    await measured.locator('#summed-fields option[value="measurement:<b>length"]').waitFor({ state: 'attached' });
    await measured.getByLabel('Sum of').fill('measurement:<b>length');
    await press(measured, 'Show counts');
    await shows(measured, '#panel tbody', /^202013/);
  });
});
