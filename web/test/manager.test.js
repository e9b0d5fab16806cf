// What a data manager and an operator do on the page: corrections in bulk, files of commits, and watching the fleet.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { put, shore, skip } from './scenes.js';

const download = async (page, button) => (await Promise.all([page.waitForEvent('download'), press(page, button)]))[0].path();

test('Correct all', { skip }, async t => {
  const { station, open } = await shore(t);
  const before = station.commit(
    put('a', { individualCount: 1 }),
    put('b', { individualCount: 2 }),
    put('absent', { individualCount: 0 }),
    put('ling', { scientificName: 'Molva molva' }),
  );
  await station.serve();
  const page = await open(`${station.url}#species=Gadus+morhua`, laptop);
  const counts = () => station.run(['query', '--scan']).split('\n').map(line => JSON.parse(line).individualCount);

  await t.test("points out a value that can't be right", async () => {
    await press(page, 'Correct all');
    await page.getByLabel('Which field').fill('decimalLatitude');
    await page.getByLabel('Set it to').fill('555');
    await press(page, 'Preview');
    await shows(page, '#correction .error', 'Latitude “555”');
    await page.keyboard.press('Escape');
  });

  await t.test('changes the records that it previewed, and no later one', async () => {
    await press(page, 'Correct all');
    await page.getByLabel('Which field').fill('individualCount');
    await page.getByLabel('Set it to').fill('7');
    await press(page, 'Preview');
    await shows(page, '#correction tr', 'bCount27');
    await picture(page, 'correct');
    station.commit(put('later', { individualCount: 3 }));
    await press(page, 'Change 2 records');
    await shows(page, '#notice', '2 records changed');
    assert.deepEqual(counts(), [7, 0, 7, 3, undefined]);
  });

  await t.test('is counted among the changes since a snapshot', async () => {
    await shows(page, '#summary', /^3 records/);
    await page.getByLabel('Reports').selectOption('changes');
    await page.getByLabel('Snapshot').fill(before);
    await press(page, 'Compare');
    await shows(page, '#panel', '1 record added, 0 removed and 2 changed');
    await press(page, 'Close');
  });

  await t.test('deletes only after a preview of that', async () => {
    await press(page, 'Correct all');
    await page.getByLabel('What to do').selectOption('unset');
    await page.getByLabel('Which field').fill('eventDate');
    await press(page, 'Preview');
    await shows(page, '#corrector .primary', 'Change 3 records');
    await page.getByLabel('What to do').selectOption('delete');
    assert.ok(await page.locator('#corrector .primary').isHidden());
    await press(page, 'Preview');
    await press(page, 'Delete 3 records');
    await shows(page, '#notice', '3 records deleted');
    assert.deepEqual(counts(), [0, undefined]);
  });
});

test('a sheet corrects a column, and an archive gets its title', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a', { sex: 'male' }));
  await station.serve();
  const page = await open(station.url, laptop);
  await press(page, 'Import');
  await page.getByText('Options').click();
  await page.getByLabel('Only update these columns').check();
  const buffer = Buffer.from('occurrenceID,sex\na,female\n');
  await page.locator('#importer [type=file]').setInputFiles({ name: 'sex.csv', mimeType: '', buffer });
  await shows(page, '#preview tr', 'asexmalefemale');
  await press(page, 'Import these records');
  await shows(page, '#notice', '1 changed');
  assert.deepEqual(JSON.parse(station.run(['get', 'a'])), put('a', { sex: 'female' }).doc);

  await page.getByLabel('Download').selectOption('publish');
  await page.locator('#panel').getByLabel('Title').fill('Cod of 2020');
  assert.match(station.run(['import', '--dry-run', await download(page, 'Download the archive')]), /credit: Cod of 2020/);
});

test('a rounded export is settled in the dialog, and a later edit stays', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a', { sex: 'male', decimalLatitude: 55.1234 }));
  const { root } = JSON.parse(station.run(['status', '--json']));
  station.run(['patch', 'a', 'sex=female']);
  await station.serve();
  const page = await open(station.url, laptop);
  await press(page, 'Import');
  await page.getByText('Options').click();
  await page.getByLabel('Only update these columns').check();
  const buffer = Buffer.from(`occurrenceID,sex,decimalLatitude,_root\na,male,55.1,${root}\n`);
  await page.locator('#importer [type=file]').setInputFiles({ name: 'a.csv', mimeType: '', buffer });
  await shows(page, '#preview .error', '“Columns changed on purpose” decimalLatitude');
  await page.getByLabel('Columns changed on purpose').fill('decimalLatitude');
  await page.getByLabel('Columns changed on purpose').blur();
  await press(page, 'Import these records');
  await shows(page, '#notice', '1 changed');
  assert.deepEqual(JSON.parse(station.run(['get', 'a'])), put('a', { sex: 'female', decimalLatitude: 55.1 }).doc);
});

test('a boat with no station', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  await station.serve();
  const skua = await boat('Skua');
  const [aboard, ashore] = [await open(skua.url, laptop), await open(station.url, laptop)];

  await t.test('hands over by file', async () => {
    skua.commit(put('a'));
    await press(aboard, 'By file');
    const buffer = readFileSync(await download(aboard, 'Save my commits'));
    await press(aboard, 'Close');
    await press(ashore, 'By file');
    const give = buffer => ashore.getByLabel("Take in another member's file").setInputFiles({ name: 'f', mimeType: '', buffer });
    await give(buffer.subarray(0, -1));
    await shows(ashore, '#panel .error', 'cut short or damaged');
    await give(buffer);
    await shows(ashore, '#notice', 'Took in 1 commit');
    assert.match(station.run(['history', 'a']), /Skua/);
  });

  await t.test('is told to keep its folder once it is revoked, and can save its edits', async () => {
    skua.commit(put('b'));
    station.run(['revoke', 'Skua']);
    await shows(aboard, '#link', 'Shut out');
    await shows(aboard, '#refused', "Keep this computer's Tidewater folder");
    await picture(aboard, 'revoked');
    station.run(['commit', await download(aboard, 'Save the pending edits')]);
    assert.equal(JSON.parse(station.run(['get', 'b'])).occurrenceID, 'b');
    await press(aboard, 'Sync now');
    await shows(aboard, '#notice', 'The stations refuse this member');
  });
});

test('Fleet', { skip }, async t => {
  const { station, open, another } = await shore(t);
  await station.serve();
  const [, bergen] = [await another('Oban'), await another('Bergen')];
  const page = await open(station.url, laptop);
  await press(page, 'Fleet');

  await t.test("shows the others' disks", () => shows(page, '#fleet tr', /Oban.*up.* used, .* free/));

  await t.test('follows a station that goes down', async () => {
    await shows(page, '#fleet', 'Everything has all its copies');
    await bergen.stop();
    await shows(page, '#link', '1 of 3 stations down');
    await shows(page, '#fleet tr', /Bergendown/);
    await shows(page, '#fleet', 'Some copies are missing');
    await picture(page, 'fleet');
  });

  await t.test('shows any state that the peer names', async () => {
    await page.route('**/api/status?*', async route => {
      const json = await (await route.fetch()).json();
      Object.assign(json.peers[1], { state: 'slow', calls: 41 });
      await route.fulfill({ json });
    });
    await shows(page, '#link', '1 of 3 stations slow');
    await shows(page, '#fleet tr', /slow.*41/);
    await page.unrouteAll({ behavior: 'wait' });
  });
});

test("errors name the page's own controls", { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a'));
  await station.serve();
  const page = await open(station.url, laptop);
  const description = 'record "run sync --sheet" is in doubt; run sync, or find it with log';
  await page.route('**/api/revert?*', route => route.fulfill({ status: 400, json: { code: 'bad_input', description } }));
  await press(page, 'Changes');
  await press(page, 'Undo');
  await shows(page, '#panel .error', 'record "run sync --sheet" is in doubt; press “Sync now”, or find it under “Changes”');
});

test('Members without a token offers neither to invite nor to revoke', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  await station.serve();
  await boat('Tern');
  const page = await open(station.url, laptop);
  await shows(page, '#role', 'station');
  await press(page, 'Members');
  await shows(page, '#panel tr', 'Tern');
  assert.equal(await page.getByRole('button', { name: /Revoke|Invite/ }).count(), 0);
  await shows(page, '#panel', '--api-token-file');
});
