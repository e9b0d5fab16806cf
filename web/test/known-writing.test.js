// The page's open bugs in writing, and in what it says of the peer.
import assert from 'node:assert/strict';
import { utimesSync, writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { laptop, press, shows } from './fleet.js';
import { appears, knownBug } from './knownbug.js';
import { cod, put, shore, skip } from './scenes.js';

async function correctAll(page, value) {
  await press(page, 'Correct all');
  await page.getByLabel('Which field').fill('individualCount');
  await page.getByLabel('Set it to').fill(value);
  await press(page, 'Preview');
  await press(page, 'Change 1 record');
  await shows(page, '#notice', '1 record changed');
}

async function undoCorrection(page) {
  await press(page, 'Changes');
  await page.locator('#panel tr', { hasText: 'Correct individualCount' }).getByRole('button', { name: 'Undo' }).click();
  await page.locator('#question .primary').click();
  await shows(page, '#panel-title, #panel .error', /undo/i);
}

test('undoing a correction', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(put('a', { individualCount: 1 }));
  await station.serve();
  station.run(['sync']);
  const [tern, skua] = [await boat('Tern'), await boat('Skua')];

  await t.test('that has raced another edit takes its value away', async () => {
    station.commit({ op: 'patch', id: 'a', set: { individualCount: 2 } });
    const page = await open(`${tern.url}#species=Gadus+morhua`, laptop);
    await correctAll(page, '777');
    [station, tern].forEach(peer => peer.run(['sync']));
    assert.match(tern.run(['conflicts']), /"value":777/);
    await undoCorrection(page);
    assert.doesNotMatch(tern.run(['get', 'a']) + tern.run(['conflicts']), /":777/);
  });

  await t.test('of a new row works at sea', async () => {
    skua.run(['keep', '--species', 'Molva molva']);
    await station.stop();
    skua.run(['import', '-', '--timeout', '1s'], JSON.stringify({ occurrenceID: 'new', ...cod, scientificName: 'Molva molva' }));
    const page = await open(`${skua.url}#species=Molva+molva`, laptop);
    await correctAll(page, '777');
    await undoCorrection(page);
    assert.equal(JSON.parse(skua.run(['query', '--species', 'Molva molva'])).individualCount, undefined);
  });
});

test("a station's page", { skip }, async t => {
  const { station, open, boat } = await shore(t);
  await station.serve();
  await boat('Tern');

  await knownBug(t, 'a file that has changed is blamed on the peer', async reason => {
    const [page, path] = [await open(station.url, laptop), `${station.dir}.csv`];
    writeFileSync(path, 'occurrenceID,scientificName\nx1,Molva\n');
    await press(page, 'Import');
    await page.locator('#importer [type=file]').setInputFiles(path);
    await shows(page, '#preview', 'Molva');
    writeFileSync(path, 'occurrenceID,scientificName\nx1,Molva molva\n');
    utimesSync(path, 1e9, 1e9);
    await press(page, 'Import these records');
    await appears(page.locator('#importer').getByText(/file has changed/i), reason);
  });

  await knownBug(t, 'Revoke is offered without a token', async reason => {
    const page = await open(station.url, laptop);
    await shows(page, '#role', 'station');
    await press(page, 'Members');
    await shows(page, '#panel tr', 'Tern');
    assert.equal(await page.getByRole('button', { name: 'Revoke' }).count(), 0, reason);
  });

  await knownBug(t, 'a paused peer stays green', async reason => {
    const page = await open(station.url, laptop, page => page.clock.install());
    await page.locator('#link.good').waitFor();
    station.process.kill('SIGSTOP');
    await page.clock.runFor(60_000);
    await appears(page.locator('#link:not(.good)'), reason);
  });
});
