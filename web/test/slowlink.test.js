// A link that is slow is not one that is down.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { connect, createServer } from 'node:net';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { shore, skip, survey } from './scenes.js';

/** Has boats reach a station by a relay, whose rate in bytes a second and delay each way in ms can be changed. */
async function serveBehindRelay(t, station) {
  const link = { rate: Infinity, delay: 0 };
  const carry = (from, to) => {
    let [free, last] = [0, Promise.resolve()];
    const later = (size, work) => {
      free = Math.max(free, Date.now()) + (1000 * size) / link.rate;
      const due = free + link.delay;
      last = last.then(() => new Promise(resolve => setTimeout(resolve, due - Date.now()).unref())).then(work);
    };
    from.on('data', bytes => {
      for (let at = 0; at < bytes.length; at += 1400) later(Math.min(1400, bytes.length - at), () => to.write(bytes.subarray(at, at + 1400)));
    });
    from.on('error', () => {}).on('close', () => later(0, () => to.destroy()));
  };
  let port; // the station's own
  const server = createServer(boat => {
    const ashore = connect(port, '127.0.0.1');
    carry(boat, ashore);
    carry(ashore, boat);
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  t.after(() => server.close());
  const address = `127.0.0.1:${server.address().port}`;
  station.flags = ['--advertise', address];
  await station.serve();
  [port, station.listen] = [station.listen.split(':')[1], address];
  return link;
}

test('a slow link', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(...survey(3000));
  const link = await serveBehindRelay(t, station);
  station.run(['sync']);
  const [tern, skua] = [await boat('Tern'), await boat('Skua')];
  const patient = page => page.setDefaultTimeout(120_000);

  await t.test('brings the first search of a new boat', async () => {
    Object.assign(link, { rate: 16_000, delay: 1500 });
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
