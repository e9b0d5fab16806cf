// Undoing what Correct all has done.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, press, shows } from './fleet.js';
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

  await t.test('of rows that were imported at sea works there', async () => {
    skua.run(['keep', '--species', 'Molva molva']);
    await station.stop();
    skua.run(['import', '-', '--timeout', '1s'], JSON.stringify({ occurrenceID: 'new', ...cod, scientificName: 'Molva molva' }));
    const page = await open(`${skua.url}#species=Molva+molva`, laptop);
    await correctAll(page, '777');
    await undoCorrection(page);
    assert.equal(JSON.parse(skua.run(['query', '--species', 'Molva molva'])).individualCount, undefined);
  });
});
