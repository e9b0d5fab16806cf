// What is said before a write.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { put, shore, skip, survey } from './scenes.js';

const choose = (page, text) => page.locator('[name=file]').setInputFiles({ name: 'haul.csv', mimeType: 'text/csv', buffer: Buffer.from(text) });

test('a write', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.run(['rules', '-'], 'values: {sex: [male, female]}\nrequired: [scientificName]');
  station.commit(put('a'), ...survey(12).map(({ doc }) => put(doc.occurrenceID, { ...doc, gear: 'net' })));
  await station.serve();
  station.run(['sync']);
  const [skua, tern] = [await boat('Skua'), await boat('Tern')];

  await t.test('of a file that breaks a rule is warned of in its preview, by all its rows', async () => {
    const page = await open(tern.url, laptop);
    await press(page, 'Import');
    await choose(page, `occurrenceID,scientificName,sex\n${Array.from({ length: 20 }, (_, i) => `h${i},Abra alba,male\n`).join('')}x,Abra alba,both\ny,,male\n`);
    await shows(page, '#preview .error', /breaks the rules in 2 values. In “x”, sex “both”/);
    await picture(page, 'import-breach');
  });

  await t.test('of some columns is warned only of those', async () => {
    const page = await open(tern.url, laptop);
    await press(page, 'Import');
    await page.getByText('Options').click();
    await page.check('[name=update]');
    await choose(page, 'occurrenceID,sex\nr1,male\nr2,both\n');
    await shows(page, '#preview .error', /breaks the rules in 1 value. In “r2”/);
  });

  await t.test('that ends a conflict with a value that breaks a rule asks first', async () => {
    skua.commit({ op: 'patch', id: 'a', set: { sex: 'male' } });
    tern.commit({ op: 'patch', id: 'a', set: { sex: 'both' } });
    for (const peer of [skua, tern]) peer.run(['sync']);
    const page = await open(tern.url, laptop);
    await press(page, '1 conflict');
    const chooseBoth = () => page.locator('.side', { hasText: /^both/ }).getByRole('button').click();
    await chooseBoth();
    await shows(page, '#question', 'sex “both” is not one of');
    await picture(page, 'conflict-breach');
    await press(page, 'Cancel');
    assert.match(tern.run(['conflicts']), /"male"/);
    await chooseBoth();
    await press(page, 'Choose it anyway');
    await shows(page, '#conflicts', 'No conflicts are left');
  });

  await t.test('that removes a field of others\' records speaks of no delete', async () => {
    const page = await open(`${tern.url}#where=gear%3Dnet`, laptop);
    await press(page, 'Correct all');
    await page.selectOption('#corrector [name=how]', 'unset');
    await page.getByLabel('Which field').fill('gear');
    await press(page, 'Preview');
    await press(page, 'Change 12 records');
    await shows(page, '#question[open] .primary', 'Change anyway');
  });

  await t.test('that got no answer is not called unanswered still, once the peer is back', async () => {
    const page = await open(tern.url, laptop);
    await press(page, 'Import');
    await choose(page, 'occurrenceID,scientificName\nq,Abra alba\n');
    await page.locator('#importer .primary').waitFor();
    await page.route(/api\/(import\?|import\/outcome|status)/, route => route.abort());
    await press(page, 'Import these records');
    await shows(page, '#notice', "can't be told");
    await shows(page, '#link', 'not answering');
    await page.unrouteAll();
    await shows(page, '#notice', 'It is back');
    assert.doesNotMatch(await page.textContent('#notice'), /not answering/);
  });
});
