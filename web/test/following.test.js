// An open record follows the head, and a save replaces only what the user has seen.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { field, fill, put, row, shore, skip } from './scenes.js';

test('an open record', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(...Array.from({ length: 20 }, (_, i) => put(`r${i}`, { individualCount: 1 })));
  await station.serve();
  station.run(['sync']);
  const skua = await boat('Skua');
  skua.run(['keep']);
  const stored = id => JSON.parse(skua.run(['get', id]));
  const ashore = (...command) => [command, ['sync']].forEach(args => station.run(args));
  const contest = id => {
    ashore('patch', id, 'individualCount=7');
    skua.run(['patch', id, 'individualCount=3']);
    skua.run(['sync']);
  };
  const saves = async (page, id, want) => {
    await shows(page, '#notice', 'Saved');
    skua.run(['sync']);
    assert.deepEqual(stored(id), put(id, want).doc);
    assert.equal(skua.run(['conflicts', id]), '');
  };
  let used = 0;
  const part = (name, run, prepare) =>
    t.test(name, async () => {
      const id = `r${used++}`;
      prepare?.(id);
      const page = await open(skua.url, laptop);
      await row(page, id);
      await shows(page, '#editor-id', id);
      await run(page, id).finally(() => page.close());
    });
  const freezeStatus = page => page.route(/api\/status/, () => {}); // so that the page hears of no new head

  const changes = {
    'a resolve': [
      contest,
      async page => {
        await page.locator('#show-conflicts').click();
        await page
          .locator('.side')
          .filter({ has: page.getByText('7', { exact: true }) })
          .getByRole('button')
          .click();
        await shows(page, '#conflict-list', 'No conflicts are left');
        await page.keyboard.press('Escape');
      },
    ],
    'a sync': [id => ashore('patch', id, 'individualCount=7'), page => press(page, 'Sync now')],
    'a sync that the page did not ask for': [id => ashore('patch', id, 'individualCount=7'), () => skua.run(['sync'])],
    'an undo': [
      id => [7, 2].forEach(n => skua.run(['patch', id, `individualCount=${n}`, '-m', `count ${n}`])),
      async page => {
        await press(page, 'Changes');
        await page.locator('#panel tr').filter({ hasText: 'count 2' }).getByRole('button').click();
        await page.locator('#question .primary').click();
        await shows(page, '#panel h2', 'Undone');
        await page.keyboard.press('Escape');
      },
    ],
    'a command': [undefined, (_, id) => skua.run(['patch', id, 'individualCount=7'])],
  };
  for (const [cause, [prepare, change]] of Object.entries(changes)) {
    await part(
      `shows the current value after ${cause}, and its edit makes no conflict`,
      async (page, id) => {
        await change(page, id);
        await shows(page, '#editor-fields label', /^Count7$/);
        await press(page, 'Edit');
        assert.equal(await field(page, 'Count').inputValue(), '7');
        await fill(page, { Count: '8' });
        await press(page, 'Save');
        await saves(page, id, { individualCount: 8 });
      },
      prepare,
    );
  }

  await part('is read again when Edit is pressed', async (page, id) => {
    await freezeStatus(page);
    skua.run(['patch', id, 'individualCount=7']);
    await press(page, 'Edit');
    assert.equal(await field(page, 'Count').inputValue(), '7');
  });

  await part('keeps what is typed, and follows in the other fields', async (page, id) => {
    await press(page, 'Edit');
    await fill(page, { Remarks: 'thi' });
    skua.run(['patch', id, 'individualCount=7', 'sex=male']);
    await shows(page, '#editor-note', 'Changed since you opened it: Count, sex');
    await page.keyboard.type('n');
    assert.equal(await field(page, 'Count').inputValue(), '7');
    await picture(page, 'followed');
    await press(page, 'Save');
    await saves(page, id, { individualCount: 7, sex: 'male', occurrenceRemarks: 'thin' });
  });

  await part('asks before it replaces a value that has come since, and again for each that comes', async (page, id) => {
    await press(page, 'Edit');
    await fill(page, { Count: '2' });
    await freezeStatus(page);
    skua.run(['patch', id, 'individualCount=7']);
    await press(page, 'Save');
    await shows(page, '#question', 'Count has become “7”');
    await picture(page, 'overtaken');
    skua.run(['patch', id, 'individualCount=9']);
    await press(page, 'Save anyway');
    await shows(page, '#question[open]', 'Count has become “9”');
    await press(page, 'Save anyway');
    await saves(page, id, { individualCount: 2 });
  });

  await part(
    "shows a conflict's other value, and asks before it replaces that",
    async (page, id) => {
      await shows(page, '#editor-note', /Count is in conflict: “3” \(You\) or “7”/);
      await picture(page, 'record-in-conflict');
      await press(page, 'Edit');
      await fill(page, { Count: '4' });
      await press(page, 'Save');
      await shows(page, '#question', '“7”');
      await press(page, 'Save anyway');
      await saves(page, id, { individualCount: 4 });
    },
    contest,
  );

  await part('says that it was deleted, and asks before it brings it back', async (page, id) => {
    await press(page, 'Edit');
    await fill(page, { Count: '2' });
    skua.run(['delete', id]);
    await shows(page, '#editor-note', 'has been deleted');
    await press(page, 'Save');
    await shows(page, '#question', 'brings it back');
    await press(page, 'Save anyway');
    await saves(page, id, { individualCount: 2 });
  });

  await part('asks again before it deletes a record that changed under the question', async (page, id) => {
    await press(page, 'Edit');
    await press(page, 'Delete');
    await shows(page, '#question', 'Delete this record?');
    skua.run(['patch', id, 'individualCount=7']);
    await page.locator('#question .primary').click();
    await shows(page, '#question[open]', 'Count has become “7”');
    assert.equal(stored(id).individualCount, 7);
  });

  await part('keeps the longitude that was seen with a typed latitude', async (page, id) => {
    await press(page, 'Edit');
    await fill(page, { Latitude: '56' });
    skua.run(['patch', id, 'decimalLongitude=4']);
    await shows(page, '#editor-note', 'Longitude has become “4”');
    await press(page, 'Save');
    await press(page, 'Save anyway');
    await saves(page, id, { individualCount: 1, decimalLatitude: 56 });
  });
});
