// That the form, the address, the table and its arrow stay those of one search.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { formatBox } from '../static/box.js';
import { degrees } from '../static/degrees.js';
import { laptop, picture, press, shows } from './fleet.js';
import { cod, holding, put, refusing, shore, skip, survey } from './scenes.js';

test('decimal degrees keep their digits', () => {
  const typed = ['003.1234567', '55.1234567N', 'S 0,12345678', '+4.50', 'S 0', '00.0000001', '55°30.2\'N'];
  assert.deepEqual(typed.map(text => degrees(text, 'NS')), ['3.1234567', '55.1234567', '-0.12345678', '4.5', '0', '1e-7', '55.503333']);
});

test('a box with an edge on 180° is the same on each copy of the world', () => {
  for (const shift of [-720, -360, 0, 360, 720]) {
    assert.equal(formatBox([170 + shift, 0, 180 + shift, 1]), '170,0,180,1');
    assert.equal(formatBox([-180 + shift, 0, -170 + shift, 1]), '-180,0,-170,1');
  }
});

test('a search', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(...survey(3000));
  await station.serve();
  station.run(['sync']);
  const page = await open(station.url, laptop);
  await shows(page, '#summary', /^3,000 records/);

  await t.test('from a link leaves the way back', async () => {
    await page.goto(`${station.url}#bbox=0,50,1,51`);
    await shows(page, '#summary', /^121 records/);
    await page.goBack();
    await shows(page, '#summary', /^3,000 records/);
  });

  await t.test('offers no more rows of the one before', async () => {
    const release = await holding(page, /api\/map/, () => press(page, 'Search'));
    const offered = await page.locator('#more-rows').isVisible();
    await release();
    await shows(page, '#summary', /^3,000 records/);
    assert.ok(!offered);
  });

  await t.test('has no arrow for a sort that has failed', async () => {
    await refusing(page, /sort=eventDate/);
    await press(page, 'Date');
    await shows(page, '#notice', 'the disk is full');
    assert.equal(await page.locator('[aria-sort]').count(), 0);
    await press(page, 'Show more');
    await page.locator('#rows tr').nth(199).waitFor();
  });

  await t.test('nor for two that have failed together', async () => {
    await refusing(page, /sort=/);
    const releaseFirst = await holding(page, /sort=individualCount/, () => press(page, 'Count'));
    const releaseSecond = await holding(page, /sort=decimalLatitude/, () => press(page, 'Latitude'));
    await releaseFirst();
    await releaseSecond();
    assert.equal(await page.locator('[aria-sort]').count(), 0);
  });

  await t.test('that was reset at sea stays away', async () => {
    const tern = await boat('Tern');
    tern.run(['sync', '--bbox=0,50,1,51']);
    const page = await open(`${tern.url}#bbox=0,50,1,51`, laptop);
    await shows(page, '#summary', /^121 records/);
    await station.stop();
    await shows(page, '#link', 'Offline');
    await page.route(/api\/measure/, route => route.fulfill({ status: 503, json: { code: 'unreachable' } }));
    await press(page, 'Reset');
    await shows(page, '#summary', 'No area is kept');
    assert.equal(new URL(page.url()).hash, '');
    await page.unroute(/api\/measure/);
    await station.serve();
    await press(page, 'Sync now');
    await shows(page, '#summary', /^3,000 records/);
  });
});

test('the form', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a', { minimumDepthInMeters: 60 }));
  station.run(['import', '-', '--title', 'Cod survey'], JSON.stringify({ occurrenceID: 'b', datasetID: 'cs-1', ...cod }));
  await station.serve();
  const opened = async () => {
    const page = await open(station.url, laptop);
    await shows(page, '#summary', /^2 records/);
    return page;
  };

  for (const [what, edit] of Object.entries({
    'a date': page => page.fill('#from', '2021-01-01'),
    'a species': page => page.fill('#species', 'Molva molva'),
    'half a date': page => page.locator('#to').pressSequentially('03'),
    'absences beside half a date': page => page.locator('#to').pressSequentially('03').then(() => page.selectOption('#absences', 'only')),
  })) {
    await t.test(`marks the answer as old after ${what}`, async () => {
      const page = await opened();
      await edit(page);
      await shows(page, '#outdated', 'earlier answer');
      assert.equal(await page.locator(':is(#download, #reports, #correct):disabled').count(), 3);
      await picture(page, 'outdated');
      await press(page, 'Reset');
      await page.locator('#download:enabled').waitFor();
      assert.ok(await page.locator('#outdated').isHidden());
    });
  }

  await t.test('doubts a field that is not standard, and offers that of a heading', async () => {
    const page = await opened();
    await page.fill('#where', 'latitude > 50');
    await press(page, 'Show the new one');
    await shows(page, '#advice', '"latitude" is not a standard field');
    await picture(page, 'doubted');
    await press(page, 'decimalLatitude > 50');
    await shows(page, '#summary', /^2 records/);
  });

  await t.test('says how a data set is found, and lists their names', async () => {
    const page = await opened();
    await page.fill('#dataset', 'Cod survey');
    await press(page, 'Search');
    await shows(page, '#advice', 'datasetName');
    await press(page, 'List the data sets');
    await shows(page, '#panel td', 'cs-1');
  });
});
