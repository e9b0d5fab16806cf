// Rows that were made at sea, where the records under their ids are out of reach.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { fill, put, row, shore, skip, survey } from './scenes.js';

const sheet = (species, counts) =>
  `occurrenceID,scientificName,eventDate,individualCount\n${counts.map((n, i) => `r${i * 90}-${species.replace(' ', '')},${species},2024-05-04,${n}\n`).join('')}`;

async function preview(page, text) {
  await press(page, 'Import');
  await page.locator('[name=file]').setInputFiles({ name: 'haul.csv', mimeType: 'text/csv', buffer: Buffer.from(text) });
  await page.locator('#preview h3').waitFor();
}

async function undo(page, message) {
  await press(page, 'Changes');
  await page.locator('#panel tr', { hasText: message }).first().getByRole('button', { name: 'Undo' }).click();
  await page.locator('#question .primary').click();
}

async function previewCorrection(page) {
  await press(page, 'Correct all');
  await page.getByLabel('Which field').fill('individualCount');
  await page.getByLabel('Set it to').fill('7');
  await press(page, 'Preview');
  await shows(page, '#corrector .primary', 'Change');
}

test('a boat at sea', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(...survey(3000), put('z', { scientificName: 'Zeus faber' }));
  await station.serve();
  station.run(['sync']);
  const tern = await boat('Tern');
  tern.run(['keep', '--taxon', 'Abra']);
  await station.stop();
  const opened = async species => {
    const page = await open(`${tern.url}#${new URLSearchParams({ species })}`, laptop);
    await shows(page, '#link', 'Offline');
    await shows(page, '#summary', /^\d+ record/);
    return page;
  };
  const imported = async (species, counts) => {
    const page = await opened(species);
    await preview(page, sheet(species, counts));
    await press(page, 'Import these records');
    await shows(page, '#summary', `${counts.length} records`);
    return page;
  };
  const anotherTab = async page => {
    const tab = await page.context().newPage();
    await tab.goto(page.url());
    return tab;
  };

  await t.test('makes one commit of a correction that two tabs send at once, and can undo it', async () => {
    const page = await imported('Abra alba', [1, 2, 3]);
    const tab = await anotherTab(page);
    for (const one of [page, tab]) await previewCorrection(one);
    let send;
    const sent = new Promise(resolve => { send = resolve; });
    const writes = request => request.url().includes('api/update') && !request.postDataJSON().dry_run;
    await page.route(/api\/update/, async route => (writes(route.request()) && await sent, route.fallback()));
    await Promise.all([page.waitForRequest(writes), press(page, 'Change 3 records')]);
    await press(tab, 'Change 3 records');
    await tab.waitForFunction(async () => (await navigator.locks.query()).pending.length);
    send();
    await shows(tab, '#correction', 'nothing was written');
    assert.equal(tern.run(['pending', '--edits']).match(/"patch"/g).length, 3);
    await undo(page, 'Correct individualCount');
    await shows(page, '#panel', 'changes 3 records');
  });

  await t.test('lists a corrected row as written since, when its import is undone', async () => {
    const page = await imported('Abra nitida', [1, 2, 3]);
    tern.commit({ op: 'patch', id: 'r90-Abranitida', set: { individualCount: 9 } });
    await undo(page, 'Import haul.csv');
    await shows(page, '#panel', 'In 1 record, what was written since was left alone');
    await shows(page, '#panel tbody', /r90-Abranitida\s*individualCount/);
    await shows(page, '#panel', 'If the stations turn out to have records with the same ids');
    assert.doesNotMatch(await page.textContent('#panel-body'), /aboard|can't be undone/);
  });

  await t.test('says how many rows a corrected sheet replaces', async () => {
    const page = await imported('Abra tenuis', [1, 2, 3]);
    await preview(page, sheet('Abra tenuis', [5, 6, 3, 4]));
    await shows(page, '#preview h3', /^4 records: 1 unchanged, 3 can't be compared.* replaces 2 records that you imported/);
    await page.getByText('Options').click();
    await page.check('[name=corrects]');
await shows(page, '#preview h3', /\. It replaces 2 records that you imported/);
  });

  for (const [button, species] of [['Save', 'Abra longicallus'], ['Delete', 'Abra prismatica']]) {
    await t.test(`adds a record with no warning, and says at ${button} that another tab has deleted it`, async () => {
      const page = await opened(species);
      await press(page, 'Add a record');
      await fill(page, { Species: species, Latitude: '55', Longitude: '3' });
      await press(page, 'Save');
      await shows(page, '#summary', /^1 record/);
      const id = await page.getAttribute('#rows tr', 'data-id');
      await row(page, id);
      await press(page, 'Edit');
      await fill(page, { Count: '5' });
      assert.equal(await page.textContent('#editor-note'), '');
      const root = tern.commit({ op: 'delete', id });
      await press(page, button);
      if (button === 'Save') {
        await shows(page, '#question', 'has been deleted since you opened it');
        await press(page, 'Save anyway');
        await shows(page, '#rows td:nth-child(6)', '5');
        assert.equal(JSON.parse(tern.run(['get', id])).individualCount, 5);
      } else {
        await shows(page, '#notice', 'deleted already');
        assert.equal(JSON.parse(tern.run(['status', '--json'])).root, root);
      }
    });
  }

  await t.test('searches what is aboard, without a failure first', async () => {
    const page = await opened('Abra alba');
    await page.locator('#chips button').click();
    await page.fill('#where', 'individualCount=9');
    await press(page, 'Search aboard');
    await shows(page, '#summary', /^1 record.*Others may match too/);
  });

  await t.test('takes a red notice away once a search works', async () => {
    const page = await opened('Abra alba');
    await page.fill('#species', 'Gadus morhua');
    await press(page, 'Keep this search');
    await shows(page, '#notice.bad', 'not aboard');
    await page.fill('#species', '');
    await press(page, 'Search');
    await page.locator('#notice').waitFor({ state: 'hidden' });
  });

  await t.test('syncs once a station is back', async () => {
    const page = await opened('Abra alba');
    await station.serve();
    await press(page, 'Sync now');
    await shows(page, '#pending', 'Nothing pending');
  });
});

test('an undo of one of two equal corrections says that the other stands', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(put('a', { individualCount: 1 }), put('b', { individualCount: 2 }));
  await station.serve();
  station.run(['sync']);
  const [tern, skua] = [await boat('Tern'), await boat('Skua')];
  for (const peer of [tern, skua]) peer.run(['update', '--species', 'Gadus morhua', 'individualCount=7', '-m', `By ${peer === tern ? 'us' : 'them'}`]);
  for (const peer of [skua, tern]) peer.run(['sync']);
  const page = await open(tern.url, laptop);
  await undo(page, 'By us');
  assert.match(await page.textContent('#question'), /No record will change. In 2 records, another commit’s values stand/);
  await shows(page, '#panel .advice', 'In 2 records that makes no difference');
  await picture(page, 'equal-undo');
  await press(page, 'Close');
  await undo(page, 'By them');
  await shows(page, '#rows [data-id=b] td:nth-child(6)', '2');
});
