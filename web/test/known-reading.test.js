// The page's open bugs in searching.
import { test } from 'node:test';
import { laptop, press, shows } from './fleet.js';
import { appears, knownBug } from './knownbug.js';
import { cod, put, row, shore, skip, survey } from './scenes.js';

test('a search in port', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a', { minimumDepthInMeters: 60 }));
  station.run(['import', '-', '--title', 'Cod survey'], JSON.stringify({ occurrenceID: 'b', ...cod }));
  await station.serve();
  const searching = async (label, text) => {
    const page = await open(station.url, laptop);
    await shows(page, '#summary', /^2 records/);
    await page.locator('#search').getByLabel(label, { exact: true }).fill(text);
    return page;
  };

  await knownBug(t, 'the old answer can be downloaded under a new date', async reason => {
    const page = await searching('From', '2021-01-01');
    await page.locator('h1').click();
    await appears(page.locator('#summary', { hasText: /^0 records/ }).or(page.locator('#download:disabled')), reason);
  });

  await knownBug(t, 'nothing says that no record has the field', async reason => {
    const page = await searching('Condition', 'depth > 50');
    await press(page, 'Search');
    await appears(page.locator('#summary, #advice').filter({ hasText: /^1 record|depth/ }), reason);
  });

  await knownBug(t, 'a data set is not found by its title', async reason => {
    const page = await searching('Data set', 'Cod survey');
    await press(page, 'Search');
    await appears(page.locator('#summary, #advice').filter({ hasText: /^1 record|datasetName/ }), reason);
  });
});

test('a search at sea', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(...survey(6000));
  await station.serve();
  station.run(['sync']);
  const [tern, skua] = [await boat('Tern'), await boat('Skua')];
  const [unkept, fetched] = [await open(`${tern.url}#species=Gadus+morhua`, laptop), await open(`${skua.url}#bbox=0,50,1,51`, laptop)];
  await shows(unkept, '#summary', /^6,000 records/);
  await press(fetched, 'Sync and fetch this search');
  await shows(fetched, '#notice', 'Synced');
  await fetched.locator('#sync-search:enabled').waitFor();
  await shows(fetched, '#summary', /^121 records/);
  await station.stop();
  await Promise.all([unkept, fetched].map(page => shows(page, '#link', 'Offline')));

  await knownBug(t, 'a row of a fetched search is not aboard', async reason => {
    await row(fetched, await fetched.locator('#rows td[title]').first().getAttribute('title'));
    await appears(fetched.locator('#editor h2', { hasText: 'Gadus morhua' }), reason);
  });

  await knownBug(t, 'a map that is out of reach is not marked', async reason => {
    const failed = unkept.waitForResponse(answer => answer.url().includes('api/map') && !answer.ok());
    await unkept.getByTitle('Zoom in').click();
    await failed;
    await appears(unkept.locator('#chart, #summary').filter({ hasText: /incomplete|overview/i }), reason);
  });

  await knownBug(t, 'a keep out of reach gives no sign', async reason => {
    await unkept.locator('#notice').evaluate(notice => notice.replaceChildren());
    await press(unkept, 'Keep this search');
    await appears(unkept.locator('#notice, #progress').filter({ hasText: /station/ }), reason);
  });

  await knownBug(t, 'no station is said to be in reach in port', async reason => {
    const page = await open(`${tern.url}#species=Gadus+morhua`, laptop);
    await shows(page, '#summary', 'no station is in reach');
    await station.serve();
    tern.run(['sync']);
    await shows(page, '#link', 'Station in reach');
    await appears(page.locator('#summary', { hasNotText: 'no station is in reach' }), reason);
  });
});
