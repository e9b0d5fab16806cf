// A season's daily work on two boats. For the time at sea the station is frozen, so that the boat's packets get no answer at all.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { inRepository, laptop, Peer, picture, press, shows, tablet } from './fleet.js';
import { cod, fill, holding, refusing, row, shore, skip } from './scenes.js';

const measured = (length, weight) => [{ measurementType: 'length', measurementValue: length, measurementUnit: 'cm', measurementMethod: 'board' },
  { measurementType: 'weight', measurementValue: weight, measurementUnit: 'g' }];

test('a season', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.run(['import', inRepository('internal/front/dwc/testdata/dwca-nsbs-v1.6.zip')]);
  station.commit({ op: 'put', doc: { occurrenceID: 'cod', ...cod, individualCount: 1, measurements: measured(41.5, 700) } },
    { op: 'put', doc: { occurrenceID: 'none', ...cod, scientificName: 'Molva molva', occurrenceStatus: 'absent' } });
  await station.serve();
  station.run(['sync']);
  const [skua, tern] = [await boat('Skua'), await boat('Tern')];
  skua.run(['keep', '--bbox=2,54,6,57']);
  const page = await open(skua.url, laptop);
  const search = async (label, text) => {
    await press(page, 'Reset');
    await page.locator('#search').getByLabel(label).fill(text);
    await press(page, 'Search');
  };

  await t.test('completes names, says why it found nothing, and keeps the search in its address', async () => {
    await page.locator('#known-species option[value="Gadus morhua"]').waitFor({ state: 'attached' });
    await search('Species', 'gadus morua');
    await shows(page, '#advice', 'Spelled “Gadus morhua”: 1 record');
    await picture(page, 'nothing-found');
    await search('Group', 'molva');
    await press(page, 'With absences');
    await shows(page, '#summary', /^1 record/);
    await page.reload();
    await shows(page, '#rows', 'Molva molva');
    await page.goBack();
    await shows(page, '#summary', /^0 records/);
  });

  await t.test('sorts all of an answer, and reports on it', async () => {
    await press(page, 'Reset');
    await press(page, 'Latitude');
    await press(page, 'Latitude');
    const north = Math.max(...skua.run(['query', '--bbox=2,54,6,57']).split('\n').map(line => JSON.parse(line).decimalLatitude));
    await shows(page, '#rows tr:first-child', String(north));
    await press(page, 'Show more');
    await page.locator('#rows tr').nth(199).waitFor();
    await page.getByLabel('Reports').selectOption('years');
    await shows(page, '#panel tr', /Gadus morhua\s*2020\s*1/);
    await picture(page, 'checklist');
    await press(page, 'Close');
  });

  await t.test('at sea, reads a record, and edits a measurement in its table', async () => {
    tern.commit({ op: 'patch', id: 'cod', set: { measurements: measured(41.5, 750), individualCount: 2 } });
    tern.run(['sync']);
    station.process.kill('SIGSTOP');
    await search('Species', 'Gadus morhua');
    await shows(page, '#summary', /^1 record/);
    await page.locator('#rows tr').click();
    await shows(page, '#editor-fields tr', /length\s*41.5\s*cm/);
    assert.equal(await page.locator('#editor-fields input').count(), 0);
    await picture(page, 'record');
    await press(page, 'Edit');
    await page.getByLabel('Value of measurement 1').fill('42.50');
    await page.getByLabel('Count', { exact: true }).fill('3');
    await picture(page, 'measurements');
    await press(page, 'Save');
    await shows(page, '#pending', '1 edit pending');
  });

  await t.test('at sea, warns of flaws, takes degrees and minutes, and finds a record outside the kept area again', async () => {
    const pad = await open(skua.url, tablet);
    await press(pad, 'Add a record');
    const values = { Species: 'Orcinus orca', 'Date and time (UTC)': '2025-02-30', Latitude: "65°30.2'N", Longitude: '3 15 W', Count: '-3' };
    for (const [label, text] of Object.entries(values)) await pad.locator('#editor').getByLabel(label, { exact: true }).fill(text);
    await press(pad, 'Save');
    await shows(pad, '#question', /“2025-02-30” is not a date.*“-3” is not a whole number/s);
    await picture(pad, 'tablet-warning');
    await press(pad, 'Save anyway');
    await press(pad, '2 edits pending');
    await shows(pad, '#panel tr', /Orcinus orca.*You/);
    await picture(pad, 'tablet-pending');
    await press(pad, 'Orcinus orca');
    await shows(pad, '#editor-fields', /65.503333.*-3.25/);
    await picture(pad, 'tablet-record');
    await press(pad, 'Edit');
    await pad.getByLabel('Count', { exact: true }).fill('3');
    await press(pad, 'Save');
    await press(pad, '3 edits pending');
    await press(pad, 'Orcinus orca');
    await pad.getByText('History', { exact: true }).click();
    await shows(pad, '#history li', /You.*Set individualCount to 3/);
    await press(pad, 'Changes');
    await shows(pad, '#panel tr', /You.*Corrected on the map/);
    await shows(pad, '#panel .advice', 'No station is in reach');
    await picture(pad, 'tablet-changes');
    assert.doesNotMatch(await pad.locator('body').innerText(), /Syncing|dial |deadline|127\.0\.0\.1/);
    assert.ok(await pad.evaluate(() => document.documentElement.scrollWidth <= innerWidth), 'the page is wider than the tablet');
    await pad.close();
  });

  await t.test('at sea, imports a file after a preview, lists flaws, and downloads with the credits', async () => {
    await press(page, 'Reset');
    await press(page, 'Import');
    const rows = Array.from({ length: 12 }, (_, i) => `Abra nova,55°${i}'N,3,2024-06-01,${i - 1}\n`).join('');
    await page.locator('[type=file]').setInputFiles({ name: 'occurrence.csv', mimeType: 'text/csv', buffer: Buffer.from('id,scientificName\n1,Abra nova\n') });
    await shows(page, '#preview', 'name the data set with “Name for the ids that are made”');
    await page.getByLabel('Name for the ids that are made').fill('skua');
    await page.keyboard.press('Tab');
    await shows(page, '#preview tr', 'skua:1');
    await page.locator('#importer .close').click();
    await press(page, 'Import');
    await page.locator('[type=file]').setInputFiles({ name: 'haul.csv', mimeType: 'text/csv', buffer: Buffer.from(`species,lat,lon,date,count\n${rows}`) });
    await press(page, 'Use these columns');
    await shows(page, '#preview tr', /Abra nova.*55.016667/);
    await shows(page, '#preview', "can't be right");
    assert.equal(JSON.parse(skua.run(['status', '--json'])).pending_edits, 3);
    await picture(page, 'import');
    await press(page, 'Import these records');
    await shows(page, '#pending', '15 edits pending');
    await page.getByLabel('Reports').selectOption('flaws');
    await shows(page, '#panel tr', /haul:.*individualCount\s*-1/);
    await picture(page, 'flaws');
    await press(page, 'Close');
    await page.getByLabel('Reports').selectOption('credits');
    await shows(page, '#panel', /North Sea Benthos Survey.*CC-BY/);
    await picture(page, 'credits');
    await press(page, 'Close');
    const download = page.waitForEvent('download');
    await page.getByLabel('Download').selectOption('csv');
    assert.match(readFileSync(await (await download).path(), 'utf8'), /CC-BY/);

    const uncredited = url => url.searchParams.has('format') && !url.searchParams.has('partial');
    await page.route(uncredited, route => route.fulfill({ status: 503, json: { code: 'unreachable' } }));
    const anyway = page.waitForEvent('download');
    await page.getByLabel('Download').selectOption('csv');
    await shows(page, '#question', 'may lack');
    await press(page, 'Download anyway');
    await anyway;
    await page.unroute(uncredited);
  });

  await t.test('in port, names the sides of a conflict, and combines edits of measurements', async () => {
    station.process.kill('SIGCONT');
    await press(page, 'Sync now');
    await press(page, '2 conflicts');
    await shows(page, '.conflict', /individualCount.*Before: 1.*3\s*Yours.*2\s*Tern/);
    await picture(page, 'combined');
    await press(page, 'Keep both edits');
    await shows(page, '#show-conflicts', '1 conflict');
    await press(page, 'Close');
    assert.deepEqual(JSON.parse(skua.run(['get', 'cod'])).measurements, measured(42.5, 750));
    assert.match(skua.run(['get', 'cod']), /42\.50/);
  });

  await t.test('another boat lists the members, and undoes the import after being asked', async () => {
    tern.run(['sync']);
    const other = await open(tern.url, laptop);
    await press(other, 'Members');
    await shows(other, '#panel', /Skua\s*boat\s*20/);
    await shows(other, '#panel', 'Tern (you)');
    await picture(other, 'members');
    await press(other, 'Close');
    await press(other, 'Changes');
    await picture(other, 'changes');
    await other.locator('#panel tr').filter({ hasText: /Skua.*Import haul.csv/ }).getByRole('button').click();
    await other.locator('#question .primary').click();
    await shows(other, '#question', /12 records/);
    assert.equal(tern.run(['query', '--count', '--species', 'Abra nova']), '12');
    await press(other, 'Undo anyway');
    await shows(other, '#panel', 'changes 12 records');
    assert.equal(tern.run(['query', '--count', '--species', 'Abra nova']), '0');
    await press(other, 'Close');
    await press(other, 'Sync now');
    await shows(other, '#notice', 'Synced');
    await press(other, 'Changes');
    await press(other, 'Name this snapshot');
    await other.getByLabel('Name', { exact: true }).fill('paper');
    await press(other, 'Name it');
    await shows(other, '#notice', 'now called paper');
    assert.equal(station.run(['query', '--root', 'paper', '--count', '--species', 'Gadus morhua']), '1');
  });

  await t.test('ashore, completes a name that no search has met, and invites and revokes by name', async () => {
    await station.stop();
    await station.serve({ TIDEWATER_API_TOKEN: 'a token of some length' });
    const desk = await open(`${station.url}#species=Gadus+morhua`, tablet, p => p.addInitScript(() => localStorage.setItem('token', 'a token of some length')));
    await shows(desk, '#summary', /^1 record/);
    await desk.locator('#search').getByLabel('Species').fill('Amph');
    await desk.locator('#known-species option[value="Amphiura filiformis"]').waitFor({ state: 'attached' });
    await press(desk, 'Members');
    await desk.locator('#panel tr').filter({ hasText: 'Tern' }).getByRole('button').click();
    await press(desk, 'Revoke for good');
    await shows(desk, '#panel', /Tern\s*boat, revoked/);
    await picture(desk, 'members-ashore');
    await press(desk, 'Invite a boat');
    await desk.getByLabel('Name', { exact: true }).fill('Puffin');
    await press(desk, 'Invite');
    await shows(desk, '#panel', 'Give Puffin this token');
    await picture(desk, 'invited');
    const puffin = new Peer(`${tern.dir}-2`);
    puffin.run(['join', await desk.locator('#panel .id').textContent(), '--peer', station.listen]);
    assert.match(puffin.run(['members']), /"name":"Puffin","role":"boat"/);
  });
});

test('a large atlas opens on its newest records, and Reset goes back to them', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  const record = (_, i) => JSON.stringify({ occurrenceID: `r${i}`, ...cod, eventDate: `${1950 + i % 70}`, decimalLatitude: 50 + i % 1000 / 100 });
  station.run(['import', '-'], Array.from({ length: 105_000 }, record).join('\n'));
  await station.serve();
  const page = await open((await boat('Skua')).url, laptop);
  await shows(page, '#summary', /^1?\d,\d00 records.*newest/);
  await page.getByLabel('From').fill('');
  await press(page, 'Search');
  await shows(page, '#summary', /^105,000 records/);
  await page.selectOption('#download', 'csv');
  await shows(page, '#question', /reads up to 105,000 records, and may download \d(\.\d)? MB/);
  await press(page, 'Cancel');
  await press(page, 'Reset');
  await shows(page, '#summary', /^1?\d,\d00 records.*newest/);
});

test('conflicts that are not aboard are unknown, until the link is back', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(...Array.from({ length: 2000 }, (_, i) => ({ op: 'put', doc: { occurrenceID: `r${i}`, ...cod, individualCount: 1 } })));
  await station.serve();
  station.run(['sync']);
  const tern = await boat('Tern');
  [station, tern].forEach((peer, i) => peer.run(['patch', 'r9', `individualCount=${2 + i}`]));
  [station, tern].forEach(peer => peer.run(['sync']));
  const auk = await boat('Auk');
  await station.stop();
  const page = await open(auk.url, laptop);
  await press(page, 'Conflicts unknown');
  await shows(page, '#conflict-list .advice', 'No station is in reach');
  await shows(page, '#conflict-list', 'No record aboard has a conflict.');
  await picture(page, 'conflicts-unknown');
  await press(page, 'Close');
  await station.serve();
  await shows(page, '#show-conflicts', /^1 conflict/);
});

function gate() {
  const ends = {};
  ends.promise = new Promise(resolve => { ends.resolve = resolve; });
  return ends;
}

test('the page does what was asked of it while the peer is slow to answer', { skip }, async t => {
  const { station, open } = await shore(t);
  const docs = ['a', 'b'].map(id => ({ occurrenceID: id, ...cod, measurements: [{}, ...measured(41.5, 700)] }));
  docs.forEach((doc, i) => station.run(['put', JSON.stringify(doc), '-m', `put ${i}`]));
  await station.serve();
  const stored = id => JSON.parse(station.run(['get', id]));

  await t.test('a correction changes only its field, even if the next record is begun before it is saved', async () => {
    const page = await open(station.url, laptop);
    await row(page, 'a');
    await press(page, 'Edit');
    await page.getByLabel('Remarks').fill('thin');
    const release = await holding(page, /api\/check/, () => press(page, 'Save'));
    await press(page, 'Add a record');
    await release();
    await shows(page, '#notice', 'Saved');
    assert.deepEqual(stored('a'), { ...docs[0], occurrenceRemarks: 'thin' });
    await shows(page, '#editor h2', 'Add a record');
  });

  await t.test('a new record is saved, even if another is opened meanwhile', async () => {
    const page = await open(station.url, laptop);
    await press(page, 'Add a record');
    await fill(page, { Species: 'Orcinus orca', Latitude: '65.5', Longitude: '3' });
    const release = await holding(page, /api\/check/, () => press(page, 'Save'));
    await row(page, 'b');
    await page.evaluate(() => fetch('api/record?id=b').then(answer => answer.text()));
    await release();
    await shows(page, '#notice', 'Saved');
    assert.equal(station.run(['query', '--species', 'Orcinus orca', '--count']), '1');
    await shows(page, '#editor-id', /^b$/);
  });

  await t.test('a history that arrives late is not shown under another record', async () => {
    const page = await open(station.url, laptop);
    const history = () => page.getByText('History', { exact: true }).click();
    await row(page, 'a');
    const release = await holding(page, /api\/history\?id=a&/, history);
    await row(page, 'b');
    await shows(page, '#editor-id', /^b$/);
    await history();
    await shows(page, '#history li', 'put 1');
    await release();
    assert.match(await page.locator('#history').innerText(), /put 1/);
  });

  await t.test('one answer is not taken for that of two questions', async () => {
    const page = await open(station.url, laptop);
    await shows(page, '#summary', 'records'); // the page measures the atlas on opening too
    const release = await holding(page, /api\/measure\?$/, () => press(page, 'Keep this search'));
    await row(page, 'b');
    await press(page, 'Edit');
    await press(page, 'Delete');
    await shows(page, '#question p', 'Delete this record'); // which is asked only once the record has been read again
    await release();
    assert.match(await page.locator('#question p').innerText(), /^Delete this record/);
    await page.locator('#question [value=""]').click();
    await press(page, 'Keep');
    await shows(page, '#notice', 'kept for offline use');
    assert.deepEqual(stored('b'), docs[1]);
  });

  await t.test('consent is for the file that was asked about', async () => {
    const page = await open(station.url, laptop);
    await press(page, 'Import');
    const choose = async id => {
      await page.locator('[name=file]').setInputFiles({ name: `${id}.csv`, mimeType: 'text/csv', buffer: Buffer.from(`occurrenceID,scientificName\n${id},Molva\n`) });
      await shows(page, '#preview', id);
    };
    await choose('first');
    await page.route(/ask=true/, route => route.fulfill({ status: 409, json: { code: 'confirm', description: 'this replaces 12 records' } }));
    const release = await holding(page, /ask=true/, () => press(page, 'Import these records'));
    await choose('second');
    await release();
    await press(page, 'Import anyway');
    await shows(page, '#notice', 'Imported');
    assert.equal(station.run(['query', '--species', 'Molva', '--fields', 'occurrenceID']), '{"occurrenceID":"first"}');
  });

  await t.test('a record that arrives late is not deleted in place of the one that was shown', async () => {
    station.run(['put', JSON.stringify({ occurrenceID: 'twice', ...cod })]);
    const page = await open(station.url, laptop);
    const release = await holding(page, /api\/record\?id=a$/, () => row(page, 'a'));
    await row(page, 'twice');
    await press(page, 'Edit');
    await press(page, 'Delete');
    await release();
    await page.locator('#question .primary').click();
    await shows(page, '#notice', 'Saved');
    assert.equal(station.run(['query', '--species', cod.scientificName, '--fields', 'occurrenceID']), '{"occurrenceID":"a"}\n{"occurrenceID":"b"}');
  });
});

test('the page loses nothing to a second click or a late answer', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  const ids = ['a', 'b', 'c', 'd', 'e'];
  const base = station.commit(...ids.map(id => ({ op: 'put', doc: { occurrenceID: id, ...cod, individualCount: 1 } })));
  await station.serve();
  station.run(['sync']);
  const skua = await boat('Skua');
  [station, skua].forEach((peer, i) => peer.commit(...ids.map(id => ({ op: 'patch', id, set: { individualCount: 2 + i } }))));
  [station, skua].forEach(peer => peer.run(['sync']));
  skua.run(['keep']);
  const inConflict = () => skua.run(['conflicts']).split('\n').map(line => JSON.parse(line).id);
  const choice = (page, n) => page.locator('.conflict').nth(n).getByRole('button').first();
  const cards = (page, n) => page.waitForFunction(n => document.querySelectorAll('section.conflict').length === n, n);
  const secondClick = async (page, button) => {
    await button.hover();
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
  };
  const part = (name, run) => t.test(name, async () => {
    const page = await open(skua.url, laptop);
    await shows(page, '#summary', /^\d records/);
    await run(page).finally(() => page.close());
  });

  await part('a double click ends one conflict, and not the next too', async page => {
    await press(page, '5 conflicts');
    await choice(page, 0).click();
    await cards(page, 4);
    await page.route(/api\/resolve/, () => {}); // so that a button that was pressed stays disabled
    await secondClick(page, choice(page, 0));
    assert.ok(await choice(page, 0).isEnabled());
  });

  await part('a double click agrees to one question, and not to the next too', async page => {
    await page.route(/api\/revert/, route => route.request().postDataJSON().dry_run ? route.fallback()
      : route.fulfill({ status: 409, json: { code: 'confirm', description: 'this deletes 12 records' } }));
    await press(page, 'Changes');
    await page.locator('#panel tr button').first().click();
    await page.locator('#question .primary').click();
    await shows(page, '#question', 'this deletes 12 records');
    await secondClick(page, page.locator('#question .primary'));
    assert.equal(await page.locator('#question').getAttribute('open'), '');
    assert.equal(await page.locator('#question').evaluate(dialog => dialog.returnValue), '');
  });

  await part('a double click that closes a question does not set a position on the map under it', async page => {
    await press(page, 'Add a record');
    const values = { Species: 'Orcinus orca', Latitude: '65.5', Longitude: '3', Count: '-3' };
    for (const [label, text] of Object.entries(values)) await page.locator('#editor').getByLabel(label, { exact: true }).fill(text);
    await press(page, 'Save');
    await page.locator('#question [value=""]').click();
    await page.locator('#save:enabled').waitFor();
    await secondClick(page, page.locator('#map'));
    assert.equal(await page.locator('[name=decimalLatitude]').inputValue(), '65.5');
  });

  await part('a list of conflicts that arrives late does not bring back one that has ended', async page => {
    await page.locator('#show-conflicts').click();
    await shows(page, '.conflict', 'Choose this');
    const n = await page.locator('section.conflict').count();
    const [fetched, released] = [gate(), gate()];
    await page.route(/api\/conflicts\?limit=20/, async route => {
      const response = await route.fetch();
      fetched.resolve();
      await released.promise;
      await route.fulfill({ response });
    }, { times: 1 });
    const first = await choice(page, 0).elementHandle();
    await first.click();
    await fetched.promise;
    await choice(page, 1).click();
    await cards(page, n - 2);
    released.resolve();
    await page.waitForFunction(button => !button.disabled, first);
    assert.equal(await page.locator('section.conflict').count(), inConflict().length);
  });

  await part('nothing can be typed into a form that is being saved', async page => {
    await row(page, 'a');
    await press(page, 'Edit');
    await page.getByLabel('Remarks').fill('thin');
    const release = await holding(page, /api\/commit/, () => page.keyboard.press('Enter'));
    await page.locator('[name=occurrenceRemarks]').click({ force: true });
    await page.keyboard.type(' and pale');
    const shown = await page.locator('[name=occurrenceRemarks]').inputValue();
    await release();
    await shows(page, '#notice', 'Saved');
    assert.equal(JSON.parse(skua.run(['get', 'a'])).occurrenceRemarks, shown);
  });

  await part('a save that fails says so, and so does an undo whose panel was closed', async page => {
    await refusing(page, /api\/commit/);
    await row(page, 'b');
    await press(page, 'Edit');
    await page.getByLabel('Remarks').fill('thin');
    let release = await holding(page, /api\/commit/, () => press(page, 'Save'));
    await release();
    await shows(page, '#editor-error', 'the disk is full');
    await press(page, 'Cancel');
    await press(page, 'Changes');
    await page.locator('#panel tr button').first().click();
    await shows(page, '#question', 'Undo');
    await refusing(page, /api\/revert/);
    release = await holding(page, /api\/revert/, () => page.locator('#question .primary').click());
    await press(page, 'Close');
    await release();
    await shows(page, '#notice', /Undo.*the disk is full/);
  });

  await part('the end of one import is not taken for that of the next', async page => {
    const choose = async id => {
      await page.locator('[name=file]').setInputFiles({ name: `${id}.csv`, mimeType: 'text/csv', buffer: Buffer.from(`occurrenceID,scientificName\n${id},Molva\n`) });
      await shows(page, '#preview', id);
    };
    await press(page, 'Import');
    await choose('first');
    let release = await holding(page, /ask=true/, () => press(page, 'Import these records'));
    await choose('second');
    await release();
    await shows(page, '#notice', 'Imported');
    assert.ok(await page.locator('#importer').isVisible(), 'the second file seems to have been imported');
    await refusing(page, /ask=true/);
    release = await holding(page, /ask=true/, () => press(page, 'Import these records'));
    await choose('third');
    await release();
    await shows(page, '#notice', /second.csv.*the disk is full/);
    await shows(page, '#preview', 'third');
  });

  await part('a sort that a new search has overtaken is no failure', async page => {
    await page.route(/sort=/, () => {});
    await Promise.all([page.waitForRequest(/sort=/), press(page, 'Latitude')]);
    await press(page, 'Search');
    await page.locator('[data-sort=decimalLatitude] button:enabled').waitFor();
    assert.ok(await page.locator('#notice').isHidden());
  });

  await part('a token with any character can be corrected', async page => {
    await page.route(/api\/members/, route => route.request().headers().authorization === 'Bearer right'
      ? route.fallback() : route.fulfill({ status: 401, json: { code: 'unauthorized' } }));
    await press(page, 'Members');
    await page.getByLabel('Token').fill('“right”');
    await press(page, 'Continue');
    await shows(page, '#question', 'That token was refused');
    await page.getByLabel('Token').fill('right');
    await press(page, 'Continue');
    await shows(page, '#panel', 'Skua (you)');
  });

  await part('a sync says what is lost, and the changes and conflicts how old they are', async page => {
    await page.route(/api\/sync/, route => route.fulfill({ json: { root: base, fresh: true, lost: ['a commit is gone'], late_tags: ['paper'] } }));
    await press(page, 'Sync now');
    await shows(page, '#notice.bad', /a commit is gone.*paper/);
    await press(page, 'Changes');
    await shows(page, '#panel', 'last synced');
    await press(page, 'Close');
    await page.locator('#show-conflicts').click();
    await shows(page, '#conflict-list', 'last synced');
  });
});
