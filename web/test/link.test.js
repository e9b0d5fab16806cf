// What the page says when its peer, or the peer's stations, are silent, and when they are back.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { fill, inView, put, row, shore, skip, survey } from './scenes.js';

test('a paused peer', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a'));
  await station.serve();
  const [watcher, writer] = [await open(station.url, laptop), await open(station.url, laptop, page => page.clock.install())];
  await press(watcher, 'Fleet');
  await shows(watcher, '#fleet', 'all its copies');
  await row(writer, 'a');
  await press(writer, 'Edit');
  await fill(writer, { Count: '7' });
  station.process.kill('SIGSTOP');

  await t.test('shows nothing as up or safe', async () => {
    await shows(watcher, '#link', 'not answering');
    await shows(watcher, '#fleet', /^This station is not answering/);
    await inView(watcher, '#notice', 'not answering');
    assert.equal(await watcher.locator('.good').count(), 0);
    await picture(watcher, 'paused');
  });

  await t.test('ends a save, and keeps what was typed', async () => {
    await press(writer, 'Save');
    await writer.clock.runFor(60_000);
    await shows(writer, '#editor-error', 'not answering');
  });

  await t.test('is no longer called silent once it answers', async () => {
    station.process.kill('SIGCONT');
    await shows(watcher, '#fleet', 'all its copies');
    await watcher.locator('#notice').waitFor({ state: 'hidden' });
    await shows(writer, '#editor-error', 'is back now');
    await press(writer, 'Save');
    await shows(writer, '#notice', 'Saved');
    assert.equal(JSON.parse(station.run(['get', 'a'])).individualCount, 7);
  });
});

test('a search that is not kept', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(...survey(6000));
  await station.serve();
  station.run(['sync']);
  const [tern, skua] = [await boat('Tern'), await boat('Skua')];
  // The table gets one row. For a full page the boat reads ahead, and on loopback that can bring the whole search aboard.
  const oneRow = page => page.route(/api\/query/, route => route.continue({ url: `${route.request().url()}&id_from=r1&id_to=r10` }));
  const unkept = await open(`${tern.url}#species=Gadus+morhua`, laptop, oneRow);
  const fetched = await open(`${skua.url}#bbox=0,50,1,51`, laptop);
  await shows(unkept, '#summary', /^6,000 records/);
  await press(fetched, 'Sync and fetch this search');
  await shows(fetched, '#notice', 'Synced');
  await fetched.locator('#sync-search:enabled').waitFor();
  await shows(fetched, '#summary', /^121 records/);
  await station.stop();
  await Promise.all([unkept, fetched].map(page => shows(page, '#link', 'Offline')));
  await unkept.unroute(/api\/query/);

  await t.test('is sorted and corrected at sea, if a sync has fetched it', async () => {
    await Promise.all([fetched.waitForResponse(/sort=/), press(fetched, 'Latitude')]);
    await fetched.locator('[aria-sort] button:enabled').waitFor();
    await press(fetched, 'Show more');
    const id = await fetched.locator('#rows td[title]').nth(120).getAttribute('title');
    await row(fetched, id);
    await press(fetched, 'Edit');
    await fill(fetched, { Count: '7' });
    await press(fetched, 'Save');
    await shows(fetched, '#notice', 'Saved');
    assert.equal(JSON.parse(skua.run(['query', '--bbox=0,50,1,51', '--where', 'individualCount=7'])).occurrenceID, id);
  });

  await t.test('has its overview, marked as such, where the detail is out of reach', async () => {
    await unkept.getByTitle('Zoom in').click();
    await shows(unkept, '#map-note', 'Only a coarse overview');
    assert.equal(await unkept.locator('#map').getAttribute('data-shows'), 'density');
    await picture(unkept, 'coarse');
  });

  await t.test('is neither kept nor downloaded at sea, and the page says so', async () => {
    for (const ask of [() => press(unkept, 'Keep this search'), () => unkept.selectOption('#download', 'csv')]) {
      await unkept.locator('#notice').evaluate(notice => notice.replaceChildren());
      await ask();
      assert.match(await unkept.locator('#notice').textContent(), /no station/i);
      await shows(unkept, '#notice.bad', 'not aboard');
    }
  });

  await t.test('is answered in port, where its notices are put in the past', async () => {
    const page = await open(`${tern.url}#species=Gadus+morhua`, laptop);
    await shows(page, '#summary', 'no station is in reach');
    await station.serve();
    tern.run(['sync']);
    await shows(page, '#summary', /^6,000 records/);
    await unkept.locator('#map-note').waitFor({ state: 'hidden' });
    await shows(unkept, '#notice', 'was in reach');
  });

  await t.test('is still said not to have been fetched once the peer is back', async () => {
    await unkept.route(/api\//, route => route.abort());
    await press(unkept, 'Sync and fetch this search');
    await shows(unkept, '#notice', 'not answering');
    await unkept.unroute(/api\//);
    await shows(unkept, '#notice', 'did not finish');
  });

  await t.test('is refused to a revoked boat, in the words of the page', async () => {
    station.run(['revoke', 'Tern']);
    assert.throws(() => tern.run(['sync']));
    const page = await open(`${tern.url}#bbox=5,52,6,53`, laptop);
    await shows(page, '#summary', /revoked|refuse/);
    assert.doesNotMatch(await page.locator('#summary').textContent(), /--|in reach/);
    await picture(page, 'revoked');
  });
});

test('a link that is slow to come up', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(...survey(100));
  await station.serve();
  station.run(['sync']);
  const connecting = page => page.route(/api\/status/, async route =>
    route.fulfill({ json: { ...await (await route.fetch()).json(), online: false, connecting: true } }));
  const page = await open((await boat('Tern')).url, laptop, connecting);
  await shows(page, '#link', 'Offline');
  const [measure] = await Promise.all([page.waitForRequest(/api\/measure/), press(page, 'Keep this search')]);
  assert.doesNotMatch(measure.url(), /timeout/);
  await press(page, 'Keep');
  await shows(page, '#notice', 'kept for offline use');
  await page.unrouteAll({ behavior: 'wait' });
});
