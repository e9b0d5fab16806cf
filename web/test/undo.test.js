// Undoing at sea, and stopping an import.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows, tablet } from './fleet.js';
import { fill, holding, inView, put, refusing, shore, skip } from './scenes.js';

async function choose(page, name, rows) {
  const lines = Array.from({ length: rows }, (_, i) => `${name}-${i},${name},55,3\n`).join('');
  const buffer = Buffer.from(`occurrenceID,scientificName,decimalLatitude,decimalLongitude\n${lines}`);
  await press(page, 'Import');
  await page.locator('[name=file]').setInputFiles({ name: `${name}.csv`, mimeType: 'text/csv', buffer });
  await page.getByRole('button', { name: 'Import these records' }).waitFor({ timeout: 120_000 });
}

/** An undo that would be refused, or has nothing to do, asks no question. */
async function tryUndo(page, message, which = 'last') {
  await press(page, 'Changes');
  await page.locator('#panel tr').filter({ hasText: message })[which]().getByRole('button').click();
}

async function undo(page, message, which) {
  await tryUndo(page, message, which);
  await page.locator('#question .primary').click();
}

test('at sea', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(...Array.from({ length: 3000 }, (_, i) => put(`r${i}`, i % 100 ? { decimalLongitude: -40 } : {})));
  await station.serve();
  station.run(['sync']);
  const skua = await boat('Skua');
  skua.run(['keep', '--bbox=2,54,6,57']);
  await station.stop();
  const count = name => skua.run(['query', '--count', '--bbox=2,54,6,57', '--species', name]);
  const part = (name, run, device = laptop) =>
    t.test(name, async () => {
      const page = await open(skua.url, device);
      await run(page).finally(() => page.close());
    });

  await part('an import of new rows is undone', async page => {
    await choose(page, 'Abra', 12);
    await press(page, 'Import these records');
    await shows(page, '#notice', 'can undo it');
    assert.equal(count('Abra'), '12');
    await tryUndo(page, 'Import Abra.csv');
    await shows(page, '#question', '12 records will go.');
    await page.locator('#question .primary').click();
    await shows(page, '#panel', 'changes 12 records');
    assert.equal(count('Abra'), '0');
    await press(page, 'Close');
    await page.locator('#pending').click();
    await shows(page, '#panel', 'not yet settled ashore');
  });

  await part('an added record is undone', async page => {
    await press(page, 'Add a record');
    await fill(page, { Species: 'Orcinus orca', Latitude: '55', Longitude: '3' });
    await press(page, 'Save');
    await shows(page, '#notice', 'Saved');
    await undo(page, 'Added on the map');
    await shows(page, '#panel', 'changes 1 record');
    assert.equal(count('Orcinus orca'), '0');
  });

  await part('a correction and a delete of an added record are undone', async page => {
    const stored = () => skua.run(['query', '--bbox=2,54,6,57', '--species', 'Lamna nasus']);
    const saved = () => page.locator('#editor').waitFor({ state: 'hidden' });
    const edit = async () => {
      await page.locator('#rows tr').filter({ hasText: 'Lamna nasus' }).click();
      await press(page, 'Edit');
    };
    const undoLast = async (message, answer) => {
      await (answer.startsWith('changes') ? undo : tryUndo)(page, message, 'first');
      await shows(page, '#panel', answer);
      await picture(page, 'written-back');
      await page.keyboard.press('Escape');
    };
    await press(page, 'Add a record');
    await fill(page, { Species: 'Lamna nasus', Latitude: '55.50', Longitude: '3', Count: '2' });
    await press(page, 'Save');
    await saved();
    const added = JSON.parse(stored());
    await edit();
    await fill(page, { Latitude: '56', Count: '', Remarks: 'thin' });
    await press(page, 'Save');
    await saved();
    for (const answer of ['changes 1 record', 'already shows']) {
      await undoLast('Corrected on the map', answer);
      assert.deepEqual(JSON.parse(stored()), added);
    }
    skua.run(['patch', added.occurrenceID, 'individualCount=9']);
    await undoLast('Corrected on the map', 'nothing was undone');
    await edit();
    await press(page, 'Delete');
    await page.locator('#question .primary').click();
    await saved();
    await undoLast('Deleted on the map', 'changes 1 record');
    assert.deepEqual(JSON.parse(stored()), { ...added, individualCount: 9 });
    assert.match(stored(), /55\.50/);
  });

  await part('a delete of an imported row is undone', async page => {
    skua.run(['import', '-'], JSON.stringify(put('r1556').doc));
    skua.run(['commit', '-', '-m', 'a slip'], JSON.stringify({ op: 'delete', id: 'r1556' }));
    await undo(page, 'a slip');
    await shows(page, '#panel', 'changes 1 record');
    assert.deepEqual(JSON.parse(skua.run(['query', '--bbox=2,54,6,57', '--where', 'occurrenceID=r1556'])), put('r1556').doc);
  });

  await part('an undo waits whole for a station', async page => {
    skua.run(
      ['commit', '-', '-m', 'two puts'],
      [put('r0', { n: 1 }), put('r1555', { n: 1 })].map(edit => JSON.stringify(edit)).join('\n'),
    );
    await tryUndo(page, 'two puts');
    await shows(page, '#panel .error', 'nothing was undone');
  });

  await part('the refusal of an undo far down the list is in view', async page => {
    skua.run(['put', '{"occurrenceID":"r2555"}', '-m', 'not aboard']);
    for (let i = 0; i < 40; i++) skua.commit(put('r0', { n: i }));
    await tryUndo(page, 'not aboard');
    await inView(page, '#panel .error', 'reach');
    await picture(page, 'undo-refused');
  });

  await part(
    'the failure of an import under a long preview is in view',
    async page => {
      await page.setViewportSize({ width: 820, height: 420 });
      await choose(page, 'Molva', 30);
      await refusing(page, /ask=true/);
      await press(page, 'Import these records');
      await inView(page, '#notice', 'the disk is full');
      await picture(page, 'import-failed');
      await page.locator('#notice').click();
      await page.route(/ask=true/, route =>
        route.fulfill({ status: 400, json: { code: 'bad_input', description: 'line 3 is wrong' } }),
      );
      await press(page, 'Import these records');
      await inView(page, '#preview .error', 'line 3 is wrong');
    },
    tablet,
  );

  await part("only the last part of a command can be undone, and an empty import can't", async page => {
    const commit = { root: '0'.repeat(64), time: '2027-01-01T00:00:00Z', kind: 'import' };
    const commits = [
      { ...commit, edits: 0, part: 2, parts: 2 },
      { ...commit, edits: 5, part: 1, parts: 2 },
      { ...commit, edits: 0 },
    ];
    await page.route(/api\/log/, route => route.fulfill({ json: { commits } }));
    await press(page, 'Changes');
    await shows(page, '#panel', '5 edits, part 1 of 2');
    assert.deepEqual(await page.locator('#panel td:last-child').allTextContents(), ['Undo', '', '']);
  });

  await t.test('in port, what was undone stays so', async () => {
    await station.serve();
    skua.run(['sync']);
    assert.deepEqual([count('Abra'), count('Orcinus orca'), JSON.parse(skua.run(['conflicts'])).id], ['0', '0', 'r1556']);
    assert.equal(count('Lamna nasus'), '1');
  });
});

test('Cancel', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  await station.serve();
  const skua = await boat('Skua');
  const count = name => skua.run(['query', '--count', '--species', name]);
  const part = (name, run) =>
    t.test(name, async () => {
      const page = await open(skua.url, laptop);
      await run(page).finally(() => page.close());
    });
  // The peer gets the import, and the page never gets its answer.
  const saveUnanswered = async page => {
    const saved = new Promise(resolve => page.route(/ask=true/, route => route.fetch().then(resolve)));
    await press(page, 'Import these records');
    await saved;
  };

  for (const [way, stop] of [
    ['Button', page => press(page, 'Cancel')],
    ['Escape', page => page.keyboard.press('Escape')],
  ]) {
    await part(
      `by ${way}, before the file has reached the peer, imports nothing even if it comes later`,
      async page => {
        await choose(page, way, 3);
        await page.route(/ask=true/, () => {});
        const [request] = await Promise.all([page.waitForRequest(/ask=true/), press(page, 'Import these records')]);
        await stop(page);
        await shows(page, '#notice', 'Nothing was imported');
        const body = `occurrenceID,scientificName\nlate,${way}\n`;
        const late = await fetch(request.url(), {
          method: 'POST',
          headers: { 'Content-Type': 'application/octet-stream' },
          body,
        });
        assert.deepEqual([late.status, count(way)], [400, '0']);
      },
    );
  }

  await part('of a large file tells the truth, whichever of the two comes first', async page => {
    await choose(page, 'Large', 200_000);
    await Promise.all([page.waitForRequest(/ask=true/), press(page, 'Import these records')]);
    await press(page, 'Cancel');
    await page.locator('#notice:has-text("Nothing was imported"), #question[open]:has-text("too late")').waitFor();
    assert.equal(count('Large'), (await page.locator('#question').isVisible()) ? '200000' : '0');
    t.diagnostic(`the large import left ${count('Large')} records`);
  });

  await part('before consent is asked for asks nothing', async page => {
    await choose(page, 'Asked', 3);
    await page.route(/ask=true/, route =>
      route.fulfill({ status: 409, json: { code: 'confirm', description: 'this replaces 12 records' } }),
    );
    await holding(page, /ask=true/, () => press(page, 'Import these records'));
    await press(page, 'Cancel');
    await shows(page, '#notice', 'Nothing was imported');
    assert.ok(await page.locator('#question').isHidden());
  });

  await part('too late says so, and offers Undo', async page => {
    await choose(page, 'Late', 3);
    await saveUnanswered(page);
    await picture(page, 'importing');
    await press(page, 'Cancel');
    await shows(page, '#question', 'cancelled too late. It has been saved, with 3 records');
    await picture(page, 'too-late');
    assert.equal(count('Late'), '3');
    await press(page, 'Undo the import');
    await shows(page, '#panel', 'changes 3 records');
    assert.equal(count('Late'), '0');
  });

  await part('by closing the tab asks, and the next page says what became of the import, once', async page => {
    await choose(page, 'Closed', 3);
    await saveUnanswered(page);
    const [asked] = await Promise.all([page.waitForEvent('dialog'), page.close({ runBeforeUnload: true })]);
    await Promise.all([page.waitForEvent('close'), asked.accept()]);
    const next = await page.context().newPage();
    await next.goto(skua.url);
    await shows(next, '#question', /Closed.csv .* has been saved, with 3 records/);
    await press(next, 'Keep the import');
    await next.reload();
    await shows(next, '#summary', 'record');
    assert.ok(await next.locator('#question').isHidden());
    assert.equal(count('Closed'), '3');
  });
});
