// What is typed into a record is kept, or the page asks.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { field, fill, holding, put, row, shore, skip } from './scenes.js';

test('drafts', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a'), put('b', { measurements: [{ measurementType: 'length', measurementValue: 41 }] }));
  await station.serve();
  const stored = id => JSON.parse(station.run(['get', id]));
  const count = name => station.run(['query', '--count', '--species', name]);
  const part = (name, run) =>
    t.test(name, async () => {
      const page = await open(station.url, laptop);
      await shows(page, '#summary', /^\d+ records/);
      await run(page).finally(() => page.close());
    });

  const ways = {
    'a click on a row': page => row(page, 'b'),
    'Enter on a row': page =>
      page
        .locator('#rows tr')
        .filter({ has: page.getByTitle('b', { exact: true }) })
        .press('Enter'),
    'Add a record': page => press(page, 'Add a record'),
    'a pending record': async page => {
      await page.locator('#pending').click();
      await page.locator('#panel td button').last().click();
    },
  };
  for (const [way, leave] of Object.entries(ways)) {
    await part(`${way} asks first`, async page => {
      await row(page, 'a');
      await press(page, 'Edit');
      await fill(page, { Remarks: 'thin' });
      await leave(page);
      await picture(page, 'draft-question');
      await press(page, 'Keep editing');
      assert.equal(await field(page, 'Remarks').inputValue(), 'thin');
      if (await page.locator('#panel').isVisible()) await page.keyboard.press('Escape');
      await leave(page);
      await press(page, 'Discard my changes');
      await shows(page, '#editor-id', /^(b|tidewater:.*)$/);
      await page.reload();
      await shows(page, '#summary', /^\d+ records/);
      assert.ok(await page.locator('#editor').isHidden(), 'a discarded draft has come back');
    });
  }

  await part('a record that arrives late does not take the place of one that was typed into meanwhile', async page => {
    await press(page, 'Add a record');
    const release = await holding(page, /api\/record/, () => row(page, 'a'));
    await fill(page, { Species: 'Orcinus orca' });
    await release();
    assert.equal(await field(page, 'Species').inputValue(), 'Orcinus orca');
  });

  await part('a click on the map asks before it replaces a typed position', async page => {
    await press(page, 'Add a record');
    await fill(page, { Latitude: '65.5', Longitude: '3' });
    await page.locator('#map').click();
    await shows(page, '#question', 'Replace the position that you typed');
    await page.locator('#question [value=""]').click();
    assert.equal(await field(page, 'Latitude').inputValue(), '65.5');
  });

  await part('a new record outlives a search, a sync, a reload and its tab', async page => {
    await press(page, 'Add a record');
    await fill(page, { Species: 'Orcinus orca', Latitude: "65°30'N", Longitude: '3' });
    await press(page, 'Add a measurement');
    await fill(page, { 'Measurement of measurement 1': 'length', 'Value of measurement 1': '7.50' });
    await page.evaluate(() => {
      location.hash = '#species=Molva';
    });
    await shows(page, '#summary', /^0 records/);
    await press(page, 'Sync now');
    await shows(page, '#notice', 'Synced');
    await page.reload();
    await shows(page, '#editor-note', 'not been saved');
    assert.equal(await field(page, 'Latitude').inputValue(), "65°30'N");
    await picture(page, 'draft-resumed');
    const next = await page.context().newPage();
    await page.close();
    await next.goto(station.url);
    await press(next, 'Save');
    await shows(next, '#notice', 'Saved');
    assert.match(
      station.run(['query', '--species', 'Orcinus orca']),
      /"decimalLatitude":65.5.*"measurementValue":7.50/,
    );
    await next.reload();
    await shows(next, '#summary', /^\d+ records/);
    assert.ok(await next.locator('#editor').isHidden(), 'a saved draft has come back');
    await next.close();
  });

  await part('a correction outlives a reload, and writes only its field', async page => {
    await row(page, 'a');
    await press(page, 'Edit');
    await fill(page, { Remarks: 'pale' });
    station.run(['patch', 'a', 'sex=male']);
    await page.reload();
    await press(page, 'Save');
    await shows(page, '#notice', 'Saved');
    assert.deepEqual(stored('a'), put('a', { sex: 'male', occurrenceRemarks: 'pale' }).doc);
  });

  await part('a reload asks if the browser has no room for the draft', async page => {
    await page.evaluate(() => {
      Storage.prototype.setItem = () => {
        throw new Error('full');
      };
    });
    await press(page, 'Add a record');
    await fill(page, { Species: 'Molva molva' });
    const asked = page.waitForEvent('dialog');
    await page.evaluate(() => {
      setTimeout(() => location.reload());
    });
    await (await asked).dismiss();
    assert.equal(await field(page, 'Species').inputValue(), 'Molva molva');
  });

  await part("Enter in a helper field does that field's job, and saves nothing", async page => {
    const before = stored('b');
    await row(page, 'b');
    await press(page, 'Edit');
    await fill(page, { Remarks: 'thin', 'Name of another field': 'lifeStage' });
    await page.keyboard.press('Enter');
    await page.keyboard.type('adult');
    await field(page, 'Unit of measurement 1').fill('cm');
    for (const text of ['weight', '700']) {
      await page.keyboard.press('Enter');
      await page.keyboard.type(text);
    }
    await field(page, 'Name of another field').fill('_id');
    await page.keyboard.press('Enter');
    await shows(page, '#editor-error', 'reserved');
    assert.deepEqual(stored('b'), before);
    await press(page, 'Save');
    await shows(page, '#notice', 'Saved');
    assert.deepEqual(stored('b'), {
      ...before,
      occurrenceRemarks: 'thin',
      lifeStage: 'adult',
      measurements: [
        { ...before.measurements[0], measurementUnit: 'cm' },
        { measurementType: 'weight', measurementValue: 700 },
      ],
    });
  });

  await part('Enter in an option of an import previews it', async page => {
    await press(page, 'Import');
    await page
      .locator('[name=file]')
      .setInputFiles({
        name: 'a.csv',
        buffer: Buffer.from('occurrenceID,scientificName\nx1,Molva\n'),
        mimeType: 'text/csv',
      });
    await shows(page, '#preview td', 'x1');
    await page.getByText('Options').click();
    await page.getByLabel('Prefix for every id').fill('skua:');
    await page.keyboard.press('Enter');
    await shows(page, '#preview td', 'skua:x1');
    assert.equal(count('Molva'), '0');
  });

  const gaps = [
    ['no position', { Species: 'Abra alba' }],
    ['no longitude', { Species: 'Abra nitida', Latitude: '55' }],
    ['no species', { Latitude: '55', Longitude: '3' }],
  ];
  for (const [gap, values] of gaps) {
    await part(`a new record with ${gap} asks`, async page => {
      const all = () => Number(station.run(['query', '--count']));
      const before = all();
      await press(page, 'Add a record');
      await fill(page, values);
      await page.keyboard.press('Enter');
      await shows(page, '#question', gap);
      await picture(page, 'gap');
      assert.equal(all(), before);
      await press(page, 'Save anyway');
      await shows(page, '#notice', 'Saved');
      assert.equal(all(), before + 1);
    });
  }

  await part('a correction that clears the species and the position asks', async page => {
    await row(page, 'a');
    await press(page, 'Edit');
    await fill(page, { Species: '', Latitude: '', Longitude: '' });
    await press(page, 'Save');
    await shows(page, '#question', /no species.*no position/s);
  });
});
