// The choices that the page offers to end a conflict.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { cod, fill, put, row, shore, skip } from './scenes.js';

test('conflicts', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(put('both'), put('half'), put('script'), put('gone'));
  await station.serve();
  station.run(['sync']);
  const [skua, tern] = [await boat('Skua'), await boat('Tern')];
  [skua, tern].forEach(peer => peer.run(['keep']));
  const [page, other] = [await open(skua.url, laptop), await open(tern.url, laptop)];
  const meet = () => [skua, tern, skua].forEach(peer => peer.run(['sync']));
  const position = id =>
    skua
      .run(['query', '--id-from', id, '--limit', '1', '--fields', 'decimalLatitude,decimalLongitude'])
      .match(/[\d.]+/g)
      .join();
  const move = async (where, id, values) => {
    await row(where, id);
    await press(where, 'Edit');
    await fill(where, values);
    await press(where, 'Save');
    await where.locator('#editor').waitFor({ state: 'hidden' });
  };
  const choose = async (text, choices) => {
    await press(page, '1 conflict');
    await shows(page, '.side', text);
    await picture(page, `choice of ${text}`);
    assert.equal(await page.locator('section.conflict').count(), 1);
    assert.deepEqual((await page.locator('.side .value').allTextContents()).sort(), choices);
    await page.locator('.side').filter({ hasText: text }).getByRole('button').click();
    await shows(page, '#conflict-list', 'No conflicts are left');
    await page.keyboard.press('Escape');
    meet();
  };

  await t.test('two moves are one choice of position', async () => {
    await move(page, 'both', { Latitude: '56', Longitude: '4' });
    await move(other, 'both', { Latitude: '57', Longitude: '5' });
    meet();
    await choose('Latitude 56', ['Latitude 56, Longitude 4', 'Latitude 57, Longitude 5']);
    assert.equal(position('both'), '56,4');
  });

  await t.test('a change of latitude and one of longitude show a position that was reported', async () => {
    await move(page, 'half', { Latitude: '56' });
    await move(other, 'half', { Longitude: '5' });
    meet();
    assert.equal(position('half'), '55.5,5');
    await choose('Latitude 56', ['Latitude 55.5, Longitude 5', 'Latitude 56, Longitude 3']);
    assert.equal(position('half'), '56,3');
  });

  await t.test("a script's latitude is offered with the longitude that it had", async () => {
    await move(page, 'script', { Latitude: '56', Longitude: '4' });
    tern.commit({ op: 'patch', id: 'script', set: { decimalLatitude: 57 } });
    meet();
    await choose('Latitude 57', ['Latitude 56, Longitude 4', 'Latitude 57, Longitude 3']);
    assert.equal(position('script'), '57,3');
  });

  await t.test('a field that only an import has can be left empty', async () => {
    skua.run(['import', '-'], JSON.stringify({ occurrenceID: 'twice', ...cod, sex: 'male' }));
    tern.commit(put('twice'));
    meet();
    await choose('(empty)', ['(empty)', 'male']);
    assert.deepEqual(JSON.parse(skua.run(['get', 'twice'])), put('twice').doc);
  });

  await t.test('a position waits for the choice of whether to keep its record', async () => {
    await move(page, 'gone', { Latitude: '56', Longitude: '4' });
    await move(other, 'gone', { Latitude: '57', Longitude: '5' });
    station.commit({ op: 'delete', id: 'gone' });
    [station, skua, tern, skua].forEach(peer => peer.run(['sync']));
    await press(page, '2 conflicts');
    const button = text => page.locator('.side').filter({ hasText: text }).first().getByRole('button');
    await shows(page, '.conflict', 'First choose whether');
    await picture(page, 'position-waits');
    assert.ok(await button('Latitude 56').isDisabled());
    await button('Keep the record').click();
    await button('Latitude 56').click();
    await shows(page, '#conflict-list', 'No conflicts are left');
    await page.keyboard.press('Escape');
    assert.equal(position('gone'), '56,4');
  });

  await t.test('a sync that could not count its conflicts says so', async () => {
    await page.route(/api\/sync/, route => route.fulfill({ json: { fresh: true, settled: true, edits: 1, conflicts: null } }));
    await press(page, 'Sync now');
    await shows(page, '#notice', 'could not be read');
  });
});
