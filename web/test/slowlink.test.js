// A link that is slow is not one that is down.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { serveBehindRelay } from './relay.js';
import { shore, skip, survey } from './scenes.js';

test('a slow link', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(...survey(3000));
  const slowDown = await serveBehindRelay(t, station);
  station.run(['sync']);
  const [tern, skua] = [await boat('Tern'), await boat('Skua')];
  const patient = page => page.setDefaultTimeout(120_000);

  await t.test('brings the first search of a new boat', async () => {
    slowDown({ rate: 16_000, delay: 1500 });
    const page = await open(tern.url, laptop, patient);
    await shows(page, '#summary', /records|in reach/);
    assert.match(await page.locator('#summary').textContent(), /^3,000 records/);
  });

  await t.test('is called slow while a search waits, and if that fails', async () => {
    const page = await open(`${skua.url}#species=Gadus+morhua`, laptop, patient);
    await shows(page, '#summary', /slow|records|in reach/);
    await picture(page, 'slow');
    assert.match(await page.locator('#summary').textContent(), /slow/);
    await shows(page, '#summary', /^3,000 records/);
    await page.route(/api\/map/, route => route.fulfill({ status: 503, json: { code: 'unreachable' } }));
    await press(page, 'Search');
    await shows(page, '#summary.advice', 'the link is slow');
    await shows(page, '#link', 'Station in reach');
    await picture(page, 'too-slow');
  });

  await t.test('that is lost ends the search as at sea', async () => {
    const page = await open(`${tern.url}#bbox=0,50,1,51`, laptop, page => page.route(/api\/map/, route =>
      route.request().url().includes('timeout') && route.fulfill({ status: 503, json: { code: 'unreachable' } })));
    await page.waitForRequest(/api\/status/);
    await station.stop();
    await shows(page, '#summary', 'no station is in reach');
    await shows(page, '#link', 'Offline');
  });
});
