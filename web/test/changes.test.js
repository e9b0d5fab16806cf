// The reports that follow a search over time, and add it up.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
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

  await t.test('list the records that have changed since a snapshot, whose name is offered', async () => {
    await page.selectOption('#reports', 'changes');
    assert.deepEqual(await values('#question option'), ['spring']);
    await page.getByLabel('Snapshot').fill('spring');
    await press(page, 'Compare');
    await shows(page, '#panel tr', /^aGadus morhuaCount: 1 → 2; locality: empty → <b>Minch$/);
    await shows(page, '#panel tr', /^bGadus morhuaRemoved$/);
    await picture(page, 'changes-since');
    await page.locator('#panel').getByText('Show more').click();
    await shows(page, '#panel tr', /^r99Gadus morhuaAdded$/);
    await press(page, 'Close');
  });

  await t.test('go on from where those ended', async () => {
    station.commit(put('late'));
    await page.reload();
    await shows(page, '#summary', /^152 records/);
    await page.selectOption('#reports', 'changes');
    await press(page, 'Compare');
    await shows(page, '#panel', '1 record added, 0 removed and 0 changed');
    await press(page, 'late');
    await shows(page, '#editor-id', 'late');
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
