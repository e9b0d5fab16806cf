// Corrections that meet a value which isn't shown, or whose answer is lost.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, press, shows } from './fleet.js';
import { cod, fill, holding, put, row, shore, skip } from './scenes.js';

const preview = async (page, value) => {
  await press(page, 'Correct all');
  await page.getByLabel('Which field').fill('individualCount');
  await page.getByLabel('Set it to').fill(value);
  await press(page, 'Preview');
};

test('a value that is not shown', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  await station.serve();
  const tern = await boat('Tern');
  const log = occurrenceRemarks =>
    tern.run(['import', '-', '--corrects'], JSON.stringify({ occurrenceID: 'a', ...cod, individualCount: 1, occurrenceRemarks }));
  log('calm');
  [tern, station].forEach(peer => peer.run(['sync']));
  station.commit({ op: 'patch', id: 'a', set: { individualCount: 111 } });
  [station, tern].forEach(peer => peer.run(['sync']));
  log('calm and clear');
  const page = await open(`${tern.url}#species=Gadus+morhua`, laptop);

  await t.test('under a pending import is told of before a save', async () => {
    await row(page, 'a');
    await press(page, 'Edit');
    await fill(page, { Count: '2' });
    await press(page, 'Save');
    await shows(page, '#question', /111.*To save ends that conflict/);
    await page.keyboard.press('Escape');
    await page.locator('#cancel').click();
  });

  await t.test('is in the preview of Correct all, and stays', async () => {
    await preview(page, '7');
    await shows(page, '#correction tr', 'In conflict: 1 or 111');
    await press(page, 'Change 1 record');
    await shows(page, '#notice', 'Left in conflict');
    assert.deepEqual(JSON.parse(tern.run(['conflicts'])).values.map(({ value }) => value), [7, 111]);
  });
});

test('a correction is made once', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a', { individualCount: 1 }));
  await station.serve();
  const page = await open(`${station.url}#species=Gadus+morhua`, laptop);
  const commits = async () => (await (await fetch(new URL('api/log', station.url))).json()).commits.length;
  const loseAnswer = (pattern, isIt) => {
    let lost = false;
    return page.route(pattern, async route => {
      if (lost || !isIt(route.request().postDataJSON())) return route.fallback();
      lost = true;
      await route.fetch();
      return route.abort();
    });
  };

  await t.test('and never of only spaces', async () => {
    await preview(page, '  ');
    await shows(page, '#correction .error', 'only spaces');
    await page.keyboard.press('Escape');
  });

  await t.test('if its answer is lost', async () => {
    await loseAnswer(/api\/update/, body => !body.dry_run);
    await preview(page, '2');
    await press(page, 'Change 1 record');
    await shows(page, '#correction .error', 'may have been saved');
    assert.ok(await page.locator('#corrector .primary').isHidden());
    await page.keyboard.press('Escape');
    assert.equal(await commits(), 2);
  });

  await t.test('if another tab has made it', async () => {
    await preview(page, '3');
    await shows(page, '#corrector .primary', 'Change 1 record');
    station.run(['update', '--species', 'Gadus morhua', 'individualCount=3']);
    await press(page, 'Change 1 record');
    await shows(page, '#correction .error', 'changed since the preview, so nothing was written');
    await page.keyboard.press('Escape');
    assert.equal(await commits(), 3);
  });

  await t.test('and offers no Cancel once it is sent', async () => {
    await preview(page, '4');
    await shows(page, '#corrector .primary', 'Change 1 record');
    const release = await holding(page, /api\/update/, () => press(page, 'Change 1 record'));
    assert.ok(await page.locator('#corrector .close').isDisabled());
    await release();
    await shows(page, '#notice', '1 record changed');
  });

  await t.test('in the form too, which says so', async () => {
    await loseAnswer(/api\/commit/, () => true);
    await row(page, 'a');
    await press(page, 'Edit');
    await fill(page, { Count: '5555' });
    await press(page, 'Save');
    await shows(page, '#editor-error', 'not answering');
    await press(page, 'Save');
    await shows(page, '#notice', 'Saved.');
    await shows(page, '#rows', '5555');
    assert.equal(await commits(), 5);
  });
});

test('a slip whose answer was lost is taken back', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a', { individualCount: 5 }));
  await station.serve();
  const edit = page => row(page, 'a').then(() => press(page, 'Edit'));
  const add = page => press(page, 'Add a record').then(() => fill(page, { Species: 'Molva molva', Latitude: '55', Longitude: '3' }));

  for (const [what, begin, count] of [['a correction', edit, 5], ['a new record', add, undefined]]) {
    await t.test(`in ${what}`, async () => {
      const page = await open(station.url, laptop);
      await shows(page, '#summary', /^1 record/);
      await begin(page);
      const id = await page.textContent('#editor-id');
      let down = false;
      await page.route(/api\//, route => (down ? route.abort() : route.fallback()));
      await page.route(/api\/commit/, route => {
        down = true;
        return route.fetch().then(() => route.abort());
      }, { times: 1 });
      await fill(page, { Count: '7' });
      await press(page, 'Save');
      await shows(page, '#editor-error', 'may have been saved');
      await fill(page, { Count: String(count ?? '') });
      await press(page, 'Save');
      await shows(page, '#editor-error', /still running\?$/);
      down = false;
      await press(page, 'Save');
      await shows(page, '#question', 'has become “7”');
      await press(page, 'Save anyway');
      await shows(page, '#notice', 'Saved, as commit');
      assert.equal(JSON.parse(station.run(['get', id])).individualCount, count);
    });
  }
});
