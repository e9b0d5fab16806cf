// A haul's way from the deck to the shore, over a link whose bytes are dear.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { picture, press, shows } from './fleet.js';
import { inView, shore, skip, survey } from './scenes.js';

const phone = { viewport: { width: 390, height: 780 }, hasTouch: true, isMobile: true };
const haul = `occurrenceID,eventID,scientificName,sex\n${['male', 'both', 'female'].map((sex, i) => `h${i},H7,Abra alba,${sex}\n`).join('')}`;

test('a haul, on a phone', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.run(['rules', '-'], 'values: {sex: [male, female]}');
  station.commit(...survey(3000));
  await station.serve();
  station.run(['sync']);
  const tern = await boat('Tern');
  tern.run(['keep', '--bbox=0,50,1,51']);
  await station.stop();
  const page = await open(tern.url, phone, page => page.clock.install());
  await shows(page, '#link', 'Offline');
  await shows(page, '#summary', /^121 records/);

  await t.test('breaks a rule at sea, and word of that stays', async () => {
    await press(page, 'Import');
    await page.locator('[name=file]').setInputFiles({ name: 'haul.csv', mimeType: 'text/csv', buffer: Buffer.from(haul) });
    await press(page, 'Import these records');
    await shows(page, '#notice', 'breaks the rules in 1 value');
    await page.clock.runFor(7000);
    await inView(page, '#notice', 'breaks the rules in 1 value');
    await page.click('#notice');
  });

  await t.test('is found by its event, corrected and downloaded', async () => {
    await press(page, 'Clear');
    await page.fill('#event', 'H7');
    await press(page, 'Search');
    await inView(page, '#summary button', 'Show only the records that are aboard');
    await page.click('#summary button');
    await shows(page, '#summary', /^3 records/);
    await press(page, 'Correct all');
    await page.getByLabel('Which field').fill('sex');
    await page.getByLabel('Set it to').fill('male');
    await press(page, 'Preview');
    await page.click('#corrector .primary');
    await shows(page, '#notice', /records changed/);
    await page.locator('#download:enabled').waitFor();
    const [file] = await Promise.all([page.waitForEvent('download'), page.selectOption('#download', 'csv')]);
    assert.equal((await (await file.createReadStream()).toArray()).join('').match(/,male\b/g).length, 3);
  });

  await t.test('has its cost told at sea, and in full once a station is looked for', async () => {
    await press(page, 'Cost of a sync');
    await shows(page, '#panel', /would send \d edits.*not known/);
    await station.serve();
    await press(page, 'Look for a station');
    await shows(page, '#panel', /would fetch about/);
    await picture(page, 'cost');
  });

  await t.test('goes by a quick sync within a limit, which says what the link carried', async () => {
    await page.getByLabel('Stop after so many kB').fill('500');
    const [request] = await Promise.all([page.waitForRequest(/api\/sync/), press(page, 'Quick sync within it')]);
    assert.deepEqual(request.postDataJSON(), { quick: true, max_bytes: 500_000 });
    await shows(page, '#notice', /edits handed over.*The link carried [\d.]+ (kB|bytes) up and [\d.]+ (kB|bytes) down/);
    station.run(['sync']);
    assert.equal(station.run(['query', '--count', '--event', 'H7', '--where', 'sex=male']), '3');
  });

  for (const button of ['Hand over only', 'Sync now']) {
    await t.test(`is warned by “${button}” of what a sync tells only once`, async () => {
      tern.run(['put', JSON.stringify({ occurrenceID: button })]);
      const json = { edits: 1, settled: true, fresh: true, import_again: ['a'.repeat(64)], revoked_commits: ['b'.repeat(64)] };
      await page.route(/api\/sync/, route => route.fulfill({ json }), { times: 1 });
      await press(page, button);
      await shows(page, '#notice.bad', /1 import may have left out rows.*a{10} .*1 commit of revoked members.*b{10}\./);
      await page.click('#notice');
    });
  }
});
