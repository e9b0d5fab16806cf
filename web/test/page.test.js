// A voyage, as a crew makes it: in port, at sea with the station gone, and in port again.
// With SCREENSHOTS=folder it also saves pictures; docs/map.png is one of them.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { createServer } from 'node:http';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { browserPath, inRepository, laptop, launch, opener, Peer, picture, press, shows, tablet } from './fleet.js';

const hostile = '<img src=x onerror=alert(1)>';

async function at(page, x, y) {
  const box = await page.locator('#map').boundingBox();
  return { x: box.x + x * box.width, y: box.y + y * box.height };
}

test('the web page', { skip: !browserPath && '*** SKIPPED: no chromium on the PATH, and CHROMIUM is not set' }, async t => {
  const dir = mkdtempSync(join(tmpdir(), 'tidewater-page-'));
  const station = new Peer(join(dir, 'station'));
  const browser = await launch();
  let boat;
  t.after(async () => {
    await Promise.all([browser.close(), station.stop(), boat?.stop()]);
    rmSync(dir, { recursive: true });
  });
  station.run(['init']);
  station.run(['import', inRepository('internal/front/dwc/testdata/dwca-nsbs-v1.6.zip')]);
  station.run(['commit', '-'], `{"op":"put","doc":{"occurrenceID":"odd","scientificName":"${hostile}","decimalLatitude":55.50,"decimalLongitude":3,
    "eventDate":"1986-05-01","individualCount":1,"tag":9007199254740993,"sex":"male"}}`.replace('\n', ''));
  await station.serve();
  station.run(['sync']);
  boat = await station.boat(join(dir, 'boat'), 'Skua');

  const problems = [];
  const open = opener(browser, problems);
  const page = await open(boat.url, laptop);
  const counted = (...filter) => Number(station.run(['query', '--count', '--absences', 'exclude', ...filter])).toLocaleString('en');
  let area;

  await t.test('shows many records as density, over coastlines', async () => {
    await shows(page, '#summary', '16,847 records');
    await page.locator('#map[data-shows=density]').waitFor();
    await page.waitForFunction(() => [...document.querySelectorAll('canvas.leaflet-tile-loaded')]
      .some(tile => tile.getContext('2d').getImageData(100, 100, 1, 1).data.join() === '242,237,223,255'));
    await shows(page, '#link', 'Station in reach');
    await press(page, 'Show more');
    await page.locator('#rows tr').nth(199).waitFor();
    await picture(page, 'density');
  });

  await t.test('searches by a condition, and refuses what it can\'t understand', async () => {
    await page.getByLabel('Condition').fill('minimumDepthInMeters >= 100');
    await press(page, 'Search');
    await shows(page, '#summary', new RegExp(`^${counted('--where', 'minimumDepthInMeters>=100')} records`));
    await picture(page, 'condition');
    await page.getByLabel('Condition').fill('minimumDepthInMeters < deep');
    await press(page, 'Search');
    await shows(page, '#summary.error', 'needs a number');
    await press(page, 'minimumDepthInMeters < deep ×');
    await page.getByLabel('From').fill('1987-01-01');
    await page.getByLabel('Before').fill('1986-01-01');
    await press(page, 'Search');
    await shows(page, '#summary.error', 'swap them');
    await press(page, 'Reset');
    await page.getByLabel('From').pressSequentially('0230'); // no year, and no such day
    await press(page, 'Keep this search');
    await page.locator('#from:invalid:focus').waitFor();
    await press(page, 'Reset');
    await shows(page, '#summary', '16,847 records');
  });

  await t.test('searches a drawn area, and keeps it after saying its size', async () => {
    await press(page, 'Draw an area');
    const [from, to] = [await at(page, 0.36, 0.3), await at(page, 0.62, 0.8)];
    const request = page.waitForRequest(/api\/query.*bbox/);
    await page.mouse.move(from.x, from.y);
    await page.mouse.down();
    await page.mouse.move(to.x, to.y, { steps: 3 });
    await page.mouse.up();
    area = new URL((await request).url()).searchParams.get('bbox');
    await shows(page, '#summary', new RegExp(`^${counted(`--bbox=${area}`)} records`));
    await press(page, 'Keep this search');
    await shows(page, '#question', /up to [\d,]+ records, about [\d.]+ [kM]B.* last synced .*Sync now/);
    await press(page, 'Keep');
    await shows(page, '#kept', '°N');
    assert.deepEqual(JSON.parse(boat.run(['status', '--json'])).kept, [{ bbox: area }]);
  });

  await t.test('at sea, filters by species and time within the kept area, and not beyond it', async () => {
    // The boat has cached all that it was shown, so give the atlas records far away that it has never seen.
    station.run(['import', inRepository('internal/front/dwc/testdata/noaa_edna_occurrence.csv')]);
    boat.run(['sync']);
    station.commit({ op: 'patch', id: 'odd', set: { individualCount: 7 } });
    await station.stop();
    await page.reload();
    await shows(page, '#summary', new RegExp(`^${counted(`--bbox=${area}`)} records`));
    await page.getByLabel('From').fill('1986-04-20');
    for (const name of ['Amphiura filiformis', 'Spiophanes bombyx']) {
      await page.getByLabel('Species').fill(name);
      await page.keyboard.press('Enter');
    }
    const n = counted(`--bbox=${area}`, '--species', 'Amphiura filiformis', '--species', 'Spiophanes bombyx', '--from', '1986-04-20');
    await page.locator(`#map[data-shows="${n} points"]`).waitFor();
    await shows(page, '#link', 'Offline');
    await shows(page, '#summary', /last synced \d+ \w+ 20/);
    await picture(page, 'points');

    const download = page.waitForEvent('download');
    await page.getByLabel('Download').selectOption('geojson');
    assert.equal(String(JSON.parse(readFileSync(await (await download).path())).features.length), n);

    await press(page, 'Reset');
    await shows(page, '#summary', new RegExp(`^${counted(`--bbox=${area}`)} records`));
    await press(page, 'Clear');
    await shows(page, '#summary.advice', 'not aboard');
    assert.equal(await page.locator('#rows tr').count(), 0);
    await page.getByText('Show only the records that are aboard').click();
    await shows(page, '#summary', new RegExp(`^${Number(boat.run(['query', '--count', '--absences=exclude', '--aboard'])).toLocaleString('en')} records`));
    await shows(page, 'body', 'Others may match too');
    await page.locator('#kept .show').click();
  });

  await t.test('corrects a record, and touches nothing else in it', async () => {
    await page.getByLabel('Species').fill(hostile);
    await press(page, 'Search');
    await shows(page, '#summary', /^1 record/);
    await page.getByRole('cell', { name: hostile }).click();
    await shows(page, '#editor-id', 'odd');
    await press(page, 'Edit');
    assert.equal(await page.getByLabel('tag').inputValue(), '9007199254740993');
    await page.getByLabel('Count', { exact: true }).fill('several');
    await press(page, 'Save');
    await shows(page, '#editor-error', 'Count must be a plain number');
    await page.getByLabel('Count', { exact: true }).fill('12');
    await page.getByLabel('sex').fill('');
    await press(page, 'Save');
    await shows(page, '#pending', '1 edit pending');
    const record = boat.run(['get', 'odd']);
    for (const part of ['"individualCount":12', '"tag":9007199254740993', '"decimalLatitude":55.50']) assert.ok(record.includes(part), record);
    assert.ok(!record.includes('sex'), record);
  });

  await t.test('on a tablet, adds a record where the map is tapped', async () => {
    const pad = await open(boat.url, tablet);
    await shows(pad, '#summary', 'records');
    await picture(pad, 'tablet');
    await press(pad, 'Add a record');
    await pad.locator('#editor').getByLabel('Species').fill('Orcinus orca');
    const { x, y } = await at(pad, 0.5, 0.5);
    await pad.touchscreen.tap(x, y);
    await picture(pad, 'tablet-editor');
    await press(pad, 'Save');
    await shows(pad, '#pending', '2 edits pending');
    assert.equal(boat.run(['query', '--count', `--bbox=${area}`, '--species', 'Orcinus orca']), '1');

    await press(pad, 'Draw an area');
    const fingers = await pad.context().newCDPSession(pad);
    const request = pad.waitForRequest(r => /api\/query.*bbox/.test(r.url()) && new URL(r.url()).searchParams.get('bbox') !== area);
    for (const [type, points] of [['touchStart', [await at(pad, 0.4, 0.4)]], ['touchMove', [await at(pad, 0.6, 0.6)]], ['touchEnd', []]]) {
      await fingers.send('Input.dispatchTouchEvent', { type, touchPoints: points });
    }
    await request;
    assert.ok(await pad.evaluate(() => document.documentElement.scrollWidth <= innerWidth), 'the page is wider than the tablet');
    await pad.close();
  });

  await t.test('in port, syncs, and resolves a conflict with the values side by side', async () => {
    await page.locator('#kept .show').click();
    await press(page, 'Sync now');
    await shows(page, '#progress', 'Looking for a station');
    await picture(page, 'syncing');
    await station.serve();
    station.run(['sync']);
    await shows(page, '#notice', 'Synced');
    await press(page, 'Sync now'); // the first may have settled before the station's own edit
    await shows(page, '#pending', 'Nothing pending');
    await page.getByRole('button', { name: '1 conflict' }).waitFor();
    await page.locator('#notice').evaluate(notice => notice.click());
    await picture(page, 'map');
    await press(page, '1 conflict');
    const [theirs, ours] = ['7', '12'].map(value => page.locator('.side').filter({ has: page.getByText(value, { exact: true }) }));
    assert.equal((await theirs.boundingBox()).y, (await ours.boundingBox()).y);
    await picture(page, 'conflict');
    await theirs.getByRole('button').click();
    await shows(page, '#conflict-list', 'No conflicts are left');
    await press(page, 'Close');
    assert.equal(JSON.parse(boat.run(['get', 'odd'])).individualCount, 7);

    await page.locator('#rows tr').first().click();
    await page.getByText('History', { exact: true }).click();
    await shows(page, '#history li', 'Wrote the whole record');
    await picture(page, 'editor');
  });

  await t.test('hands over without waiting, and syncs while it fetches the search', async () => {
    await page.reload();
    boat.run(['put', '{"occurrenceID":"sailed"}']);
    await press(page, 'Hand over only');
    await shows(page, '#notice', 'handed over and safe ashore');
    await shows(page, '#pending', /\d edits? pending/);
    boat.run(['put', '{"occurrenceID":"sailed sooner"}']);
    await press(page, 'Cost of a sync');
    await shows(page, '#panel', /would send \d edits, in about .* fetch about/);
    await page.getByLabel('Stop after so many kB').fill('1');
    await press(page, 'Sync within this limit');
    await shows(page, '#panel .error', 'stopped at the limit');
    await page.keyboard.press('Escape');
    await press(page, 'Quick sync');
    await shows(page, '#notice', 'show as pending until the next sync');
    await page.locator('#kept .show').click();
    const request = page.waitForRequest(r => r.url().includes('api/sync'));
    await press(page, 'Sync and fetch this search');
    assert.ok((await request).postDataJSON().filter.bbox);
    await shows(page, '#notice', 'Synced');
    await shows(page, '#pending', 'Nothing pending');
  });

  await t.test('a plain sync fetches the search that is shown', async () => {
    await shows(page, '#summary', /^[\d,]+ records/);
    const response = page.waitForResponse(r => r.url().includes('api/sync'));
    await press(page, 'Sync now');
    assert.ok((await response).request().postDataJSON().filter.bbox);
  });

  await t.test('another site cannot write through the browser', async () => {
    const other = createServer((_, response) => response.end('another site')).listen(0, '127.0.0.1');
    await once(other, 'listening');
    const evil = await browser.newPage();
    await evil.goto(`http://127.0.0.1:${other.address().port}/`);
    const before = boat.run(['query', '--count', '--id-from', 'odd']);
    await evil.evaluate(url => Promise.allSettled(['cors', 'no-cors'].map(mode => fetch(url,
      { method: 'POST', mode, headers: { 'Content-Type': 'application/json' }, body: '{"edits":[{"op":"delete","id":"odd"}]}' }))), `${boat.url}api/commit`);
    await evil.close();
    other.close();
    assert.equal(boat.run(['query', '--count', '--id-from', 'odd']), before);
  });

  await t.test('asks for the token, and says what to run if the map was not built in', async () => {
    await page.close();
    await boat.stop();
    await boat.serve({ TIDEWATER_API_TOKEN: 'a token of some length' });
    const bare = await open(boat.url, laptop, p => p.route('**/static/lib/**', route => route.fulfill({ status: 404 })));
    await bare.getByLabel('Token').fill('a token of some length');
    await bare.keyboard.press('Enter');
    await shows(bare, '#summary', /\d records/);
    await shows(bare, '#map', 'Run make');
  });

  assert.deepEqual(problems, []);
});
