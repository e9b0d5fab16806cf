// That Correct all and the form write the field that was meant, and tell truly what became of a preview.
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { cod, field, fill, put, row, shore, skip } from './scenes.js';

async function preview(page, name, value) {
  if (await page.locator('#corrector').isHidden()) await press(page, 'Correct all');
  await page.getByLabel('What to do').selectOption(value ? 'set' : name ? 'unset' : 'delete');
  if (name) await page.getByLabel('Which field').fill(name);
  if (value) await page.getByLabel('Set it to').fill(value);
  await press(page, 'Preview');
  await page.locator('#correction :is(h3, .error)').first().waitFor();
}

test('a field that is typed', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a', { individualCount: 1, sex: 'male' }), put('own', { scientificName: 'Molva molva', count: 1 }));
  await station.serve();
  const record = id => JSON.parse(station.run(['get', id]));
  const opened = async (species = 'Gadus+morhua') => {
    const page = await open(`${station.url}#species=${species}`, laptop);
    await shows(page, '#summary', /^1 record/);
    return page;
  };
  const set = async (page, name, value) => {
    await preview(page, name, value);
    await picture(page, `field-${name}`);
    await Promise.all([page.waitForResponse(/api\/map/), press(page, 'Change 1 record')]);
  };

  await t.test('as the table heads it, or in another case, is that field', async () => {
    const page = await opened();
    for (const [name, value] of [['Date', '2021-02-03'], ['count', '5'], ['SEX', 'female']]) await set(page, name, value);
    assert.deepEqual(record('a'), { occurrenceID: 'a', ...cod, eventDate: '2021-02-03', individualCount: 5, sex: 'female' });
  });

  await t.test('is refused if that heading is of two fields, or is the id', async () => {
    const page = await opened();
    await preview(page, 'Depth, m', '5');
    await shows(page, '#correction .error', 'minimumDepthInMeters or maximumDepthInMeters');
    await picture(page, 'field-refused');
    await preview(page, 'Id', '5');
    await shows(page, '#correction .error', 'occurrenceID');
    assert.ok(await page.locator('#corrector .primary').isHidden());
  });

  await t.test('is as it is spelled if the record has it, or it is in quotes', async () => {
    const page = await opened('Molva+molva');
    await set(page, 'count', '2');
    await set(page, '"Date"', 'late');
    assert.deepEqual(record('own'), { occurrenceID: 'own', ...cod, scientificName: 'Molva molva', count: 2, Date: 'late' });
  });

  await t.test('is read likewise as another field of the form', async () => {
    const page = await opened();
    await row(page, 'a');
    await press(page, 'Edit');
    const add = name => page.fill('#new-field', name).then(() => page.press('#new-field', 'Enter'));
    await add('Depth, m');
    await shows(page, '#editor-error', 'minimumDepthInMeters or maximumDepthInMeters');
    await add('count');
    assert.equal(await page.evaluate(() => document.activeElement.name), 'individualCount');
    assert.equal(await field(page, 'count').count(), 0);
  });
});

test('a preview whose records have changed', { skip }, async t => {
  const { station, open } = await shore(t);
  await station.serve();
  const patch = (id, set) => ({ op: 'patch', id, set });
  const renamed = id => patch(id, { scientificName: 'Molva molva' });

  for (const [what, args, edits] of [
    ['deletes none if all are renamed', [], [renamed('a'), renamed('b')]],
    ['deletes none if one is renamed', [], [renamed('a')]],
    ['deletes none if one is corrected', [], [patch('a', { sex: 'male' })]],
    ['deletes none if one has taken the place of another', [], [renamed('a'), put('c')]],
    ['sets nothing if all are renamed', ['sex', 'female'], [renamed('a'), renamed('b')]],
  ]) {
    await t.test(what, async () => {
      station.commit(put('a'), put('b'), put('c', { scientificName: 'Molva molva' }));
      const page = await open(`${station.url}#species=Gadus+morhua`, laptop);
      await preview(page, ...args);
      station.commit(...edits);
      const log = station.run(['log']);
      await page.locator('#corrector .primary').click();
      await shows(page, '#correction .error', 'The records have changed since the preview');
      await picture(page, 'changed');
      assert.equal(station.run(['log']), log);
      assert.ok(await page.locator('#notice').isHidden());
    });
  }
});

test('a conflict in a record that was added at sea', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(...Array.from({ length: 3000 }, (_, i) => put(`tidewater:${(i * 21).toString(16).padStart(4, '0')}`)));
  await station.serve();
  station.run(['sync']);
  const [tern, skua] = [await boat('Tern'), await boat('Skua')];
  for (const peer of [tern, skua]) peer.run(['keep', '--species', 'Molva molva']);
  await station.stop();
  const page = await open(`${tern.url}#species=Molva+molva`, laptop);
  await shows(page, '#link', 'Offline');
  await press(page, 'Add a record');
  await fill(page, { Species: 'Molva molva', Latitude: '55', Longitude: '3' });
  await press(page, 'Save');
  await shows(page, '#summary', /^1 record/);
  const id = await page.locator('#rows td[title]').getAttribute('title');
  const chooseAmong = async values => {
    await shows(page, '#show-conflicts', /1 conflict/);
    await page.locator('#show-conflicts').click();
    await shows(page, '#conflict-list .side', values[0]);
    assert.deepEqual((await page.locator('#conflict-list .value').allTextContents()).sort(), values);
    await picture(page, 'conflict-at-sea');
    await page.locator('.side', { hasText: values[0] }).getByRole('button').click();
    await shows(page, '#conflict-list', 'No record aboard has a conflict');
    await page.keyboard.press('Escape');
    assert.equal(JSON.parse(tern.run(['get', id])).individualCount, Number(values[0]));
  };

  await t.test('is listed, if Correct all has raced an edit', async () => {
    await preview(page, 'individualCount', '777');
    tern.commit({ op: 'patch', id, set: { individualCount: 555 } });
    await press(page, 'Change 1 record');
    await chooseAmong(['555', '777']);
  });

  await t.test('is listed, if edits were swapped by file', async () => {
    const swap = (from, to) => {
      from.run(['sync', '--to-file', join(from.dir, '..', 'swap')]);
      to.run(['sync', '--from-file', join(from.dir, '..', 'swap')]);
    };
    swap(tern, skua);
    tern.commit({ op: 'patch', id, set: { individualCount: 888 } });
    skua.commit({ op: 'patch', id, set: { individualCount: 999 } });
    swap(skua, tern);
    await chooseAmong(['888', '999']);
  });
});
