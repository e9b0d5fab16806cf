// Finding a data set by its title, which is in none of its records.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { cod, shore, skip } from './scenes.js';

test('a data set is found by its title', { skip }, async t => {
  const { station, open } = await shore(t);
  const sets = [
    ['Argos <i>tracks', { institutionCode: 'BAS', collectionCode: 'Say "when" or x=1' }],
    ['Krill', { institutionCode: 'BAS' }],
    ['Numbered', { datasetID: 12 }],
    ['Nameless', {}],
  ];
  sets.forEach(([title, fields], n) => station.run(['import', '-', '--title', title],
    Array.from({ length: n + 2 }, (_, i) => JSON.stringify({ occurrenceID: `${n}-${i}`, ...cod, ...fields })).join('\n')));
  await station.serve();
  const choose = (page, title) => page.locator('#panel tr', { hasText: title }).getByRole('button').click();

  for (const [n, [title]] of sets.entries()) {
    await t.test(`that is searched for: ${title}`, async () => {
      const page = await open(`${station.url}#${new URLSearchParams({ dataset: title })}`, laptop);
      await press(page, 'List the data sets');
      await picture(page, 'datasets');
      await choose(page, title);
      await shows(page, '#summary', new RegExp(`^${n + 2} records`));
      assert.equal(await page.locator(`#rows [data-id^="${n}-"]`).count(), n + 2);
    });
  }

  await t.test('that is typed, with its count', async () => {
    const page = await open(`${station.url}#dataset=krill`, laptop);
    await shows(page, '#advice p', 'The data set with that title: 3 records');
    await press(page, 'The data set with that title');
    await shows(page, '#summary', /^3 records/);
    assert.equal(await page.locator('#rows [data-id^="1-"]').count(), 3);
  });

  await t.test('that Reports shows', async () => {
    const page = await open(station.url, laptop);
    await shows(page, '#summary', /^14 records/);
    await page.selectOption('#reports', 'credits');
    await press(page, 'Search for one of these…');
    await choose(page, 'Krill');
    await shows(page, '#summary', /^3 records/);
  });
});
