// A draft among other tabs, lost answers and other atlases.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { field, fill, holding, put, row, shore, skip } from './scenes.js';

const holds = (page, name, text) =>
  page.waitForFunction(([name, text]) => document.querySelector(`#editor [name=${name}]`)?.value === text, [name, text]);

test('a draft', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a'), put('b'), put('c'));
  await station.serve();
  const records = name => station.run(['query', '--species', name]).split('\n').filter(Boolean).map(JSON.parse);
  const remarks = id => JSON.parse(station.run(['get', id])).occurrenceRemarks;
  const part = (name, run) =>
    t.test(name, async () => {
      const page = await open(station.url, laptop);
      const context = page.context();
      const tab = async () => {
        const other = await context.newPage();
        await other.goto(station.url);
        await shows(other, '#summary', /^\d+ records/);
        return other;
      };
      await run(page, tab).finally(() => context.close());
    });
  const correct = async (page, id, Remarks) => {
    await row(page, id);
    await press(page, 'Edit');
    await fill(page, { Remarks });
  };
  const add = async (page, Species) => {
    await press(page, 'Add a record');
    await fill(page, { Species, Latitude: "65°30'N", Longitude: '3 ' });
  };

  await part('is not put back to what an idle tab had', async (page, tab) => {
    await correct(page, 'a', 'thin');
    const idle = await tab();
    await fill(page, { Remarks: 'thin, and scarred' });
    await page.close();
    await idle.reload();
    await press(idle, 'Save');
    await shows(idle, '#notice', 'Saved');
    assert.equal(remarks('a'), 'thin, and scarred');
  });

  await part('is shared with a tab that had only read the record', async (page, tab) => {
    const other = await tab();
    await row(other, 'b');
    await other.locator('#edit').waitFor();
    await correct(page, 'b', 'thin');
    await press(other, 'Edit');
    await holds(other, 'occurrenceRemarks', 'thin');
    await fill(other, { Remarks: '' });
    await holds(page, 'occurrenceRemarks', '');
  });

  await part('is kept by its tab if another cancels', async (page, tab) => {
    await correct(page, 'c', 'pale');
    const other = await tab();
    await press(other, 'Cancel');
    await other.waitForFunction(() => Object.values(localStorage).join().includes('pale'));
    await page.close();
    assert.equal(await field(await tab(), 'Remarks').inputValue(), 'pale');
  });

  await part('of a new record is saved once by two tabs', async (page, tab) => {
    await add(page, 'Orcinus orca');
    const other = await tab();
    await press(page, 'Save');
    await shows(other, '#editor-note', /^This record has been saved\.$/);
    await picture(other, 'saved-elsewhere');
    await press(other, 'Edit');
    await fill(other, { Count: '4' });
    await press(other, 'Save');
    await shows(other, '#notice', 'Saved');
    assert.deepEqual(records('Orcinus orca').map(doc => doc.individualCount), [4]);
    assert.ok(await (await tab()).locator('#editor').isHidden(), 'a saved draft has come back');
  });

  await part('comes back in its own tab, which tells of the others', async (page, tab) => {
    const tabs = { Abra: page, Molva: await tab() };
    for (const [name, one] of Object.entries(tabs)) await add(one, name);
    for (const [name, one] of Object.entries(tabs)) {
      await one.reload();
      await holds(one, 'scientificName', name);
      await shows(one, '#notice', '2 unsaved drafts');
    }
  });

  await part('follows its record again once the peer answers', async page => {
    await correct(page, 'c', 'thin');
    await page.route(/api\/record/, route => route.abort());
    station.run(['patch', 'c', 'individualCount=6']);
    await shows(page, '#editor-note', 'not answering');
    await page.unroute(/api\/record/);
    await holds(page, 'individualCount', '6');
  });

  const afterwards = {
    'a reload': async page => {
      // Only the new page gets a status. With one, the old page would find the record saved, and leave no draft.
      let reloaded = false;
      page.once('framenavigated', () => (reloaded = true));
      await page.route(/api\/status/, route => reloaded && route.continue());
      await page.reload();
      await shows(page, '#editor-note', 'has been saved');
    },
    'more typing': async page => {
      await fill(page, { Count: '4' });
      await press(page, 'Save');
      await shows(page, '#notice', 'Saved');
    },
  };
  for (const [what, goOn] of Object.entries(afterwards)) {
    await part(`whose save got no answer is found saved after ${what}`, async (page, tab) => {
      await add(page, what);
      await holding(page, /api\/status/, () => {}); // so that the page doesn't find out by itself
      await page.route(/api\/commit/, route => route.fetch().then(() => route.abort()), { times: 1 });
      await press(page, 'Save');
      await shows(page, '#editor-error', 'not answering');
      await goOn(page);
      assert.deepEqual(records(what).map(doc => doc.individualCount), [what === 'a reload' ? undefined : 4]);
      assert.ok(await (await tab()).locator('#editor').isHidden(), 'a saved draft has come back');
    });
  }
});

test('a save does not reach another atlas that is served at the same address', { skip }, async t => {
  const [{ station: north, open }, { station: south }] = [await shore(t), await shore(t)];
  await north.serve();
  const page = await open(north.url, laptop);
  await shows(page, '#summary', '0 records');
  await page.route(/api\/status/, route => route.abort()); // so that the page can't notice by itself
  await page.locator('#add').click();
  await fill(page, { Species: 'Gadus morhua', Latitude: '55', Longitude: '3', Remarks: 'of the north' });
  const replace = async (old, next) => {
    await old.stop();
    next.api = new URL(old.url).host;
    await next.serve();
  };
  await replace(north, south);
  await press(page, 'Save');
  await shows(page, 'body', /another atlas is served/i);
  assert.equal(south.run(['query', '--count']), '0');
  await replace(south, north);
  await press(page, 'Save');
  await shows(page, '#rows', 'Gadus morhua');
  assert.match(north.run(['query']), /of the north/);
});

test('a draft stays with its atlas when another is served at the same address', { skip }, async t => {
  const [{ station: north, open }, { station: south }] = [await shore(t), await shore(t)];
  north.commit(put('1'));
  south.commit(put('1', { scientificName: 'Molva molva' }));
  await north.serve();
  await south.serve();
  let served = north;
  const forward = async route => {
    const response = await route.fetch({ url: route.request().url().replace(north.url, served.url) });
    await route.fulfill({ response });
  };
  const page = await open(north.url, laptop, page => page.route(/api\//, route => forward(route).catch(() => {})));
  await row(page, '1');
  await press(page, 'Edit');
  await fill(page, { Remarks: 'of the north' });
  served = south;
  await shows(page, '#rows', 'Molva molva');
  assert.ok(await page.locator('#editor').isHidden());
  served = north;
  await holds(page, 'occurrenceRemarks', 'of the north');
});
