// Areas at the antimeridian, and users' text in what the page draws and saves.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { put, shore, skip } from './scenes.js';

test('the map', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  const at = (decimalLongitude, scientificName) =>
    put(`at ${decimalLongitude}`, { decimalLongitude, decimalLatitude: 0, scientificName });
  station.commit(at(179, '=1+1'), at(-179, '<b>Abra</b>'), at(0, 'Abra'));
  await station.serve();
  station.run(['sync']);
  const skua = await boat('Skua');
  const draw = async (page, from, to) => {
    const { x, y, width, height } = await page.locator('#map').boundingBox();
    await press(page, 'Draw an area');
    await page.mouse.move(x + width * from, y + height * 0.35);
    await page.mouse.down();
    await page.mouse.move(x + width * to, y + height * 0.65);
    await page.mouse.up();
  };

  await t.test('keeps both sides of an area that is drawn across the antimeridian', async () => {
    const page = await open(`${skua.url}#bbox=179.5,-5,180,5`, laptop);
    await shows(page, '#summary', /^0 records/);
    await draw(page, 0.2, 0.8);
    await shows(page, '#summary', /^2 records/);
    await press(page, 'Keep this search');
    await press(page, 'Keep');
    await shows(page, '#notice', '2 records kept');
    await picture(page, 'antimeridian');
  });

  await t.test('searches every longitude of an area that is drawn round the globe', async () => {
    const page = await open(`${skua.url}#bbox=-180,-90,180,90&species=none`, laptop);
    await shows(page, '#summary', /^0 records/);
    await page.getByRole('button', { name: 'none ×' }).click();
    await shows(page, '#summary', /^3 records/);
    await draw(page, 0.06, 0.97);
    await page.waitForURL(url => !url.hash.includes('-90'));
    assert.match(decodeURIComponent(page.url()), /bbox=-180,[-\d.]+,180,/);
  });

  await t.test('says that a box in the address goes on beyond 180°, as the search does', async () => {
    const page = await open(`${skua.url}#bbox=170,-5,190,5`, laptop);
    await shows(page, '#summary', /^2 records/);
    await shows(page, '#area', '170°E to 170°W');
  });

  await t.test('leaves names as text, in the list and in a saved checklist', async () => {
    const page = await open(station.url, laptop);
    await shows(page, '#rows', '<b>Abra</b>');
    await page.getByLabel('Reports').selectOption('checklist');
    const [download] = await Promise.all([page.waitForEvent('download'), press(page, 'Save as CSV')]);
    assert.match(readFileSync(await download.path(), 'utf8'), /^"'=1\+1",/m);
  });
});

test('an area that is drawn up to the antimeridian has the records on it, whichever their sign', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(...[175, 180, -180, -175].map(lon => put(`at ${lon}`, { decimalLongitude: lon, decimalLatitude: 0 })));
  await station.serve();
  for (const [beside, side] of [[175, -1], [-175, 1]]) {
    const page = await open(`${station.url}#bbox=30,-90,-30,90`, laptop); // so the middle of the map is on 180°
    await shows(page, '#summary', /^4 records/);
    const { x, y, width, height } = await page.locator('#map').boundingBox();
    await press(page, 'Draw an area');
    await page.mouse.move(x + width / 2 + side * 80, y + height * 0.35);
    await page.mouse.down();
    await page.mouse.move(x + width / 2, y + height * 0.65);
    await page.mouse.up();
    await shows(page, '#summary', /^[0-3] record/);
    await shows(page, '#area', '180°');
    await picture(page, 'up-to-180');
    const ids = await page.locator('#rows td[title]').allTextContents();
    assert.deepEqual(ids.sort(), ['at 180', 'at -180', `at ${beside}`].sort());
  }
});

test('stacked records are counted, and each can be opened', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(...['Abra', 'Beroe', 'Cancer'].map(name => put(name, { scientificName: name })), put('apart', { decimalLongitude: 4 }));
  await station.serve();
  const page = await open(station.url, laptop);
  await page.getByTitle('3 records here').click();
  await press(page, 'Beroe');
  await shows(page, '#editor h2', 'Beroe');
});
