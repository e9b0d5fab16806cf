// That a figure which the page gives beforehand is what then happens, or what its search then finds.
import assert from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { laptop, press, shows } from './fleet.js';
import { put, shore, skip } from './scenes.js';

test('an undo counts as a diff does', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  await station.serve();
  const undo = async (list, row, asked, told) => {
    const page = await open(station.url, laptop);
    await press(page, list);
    if (list === 'Review') await press(page, 'All that is unpublished');
    await page.locator('#panel tr', { hasText: row }).getByRole('button', { name: /^Undo/ }).click();
    await shows(page, '#question', asked);
    await page.click('#question .primary');
    await shows(page, '#panel', told);
    assert.doesNotMatch(await page.textContent('#panel'), /no difference/);
  };

  await t.test('without the records that were added and deleted again', async () => {
    const auk = await boat('Auk');
    auk.commit(put('a'), put('b'), put('c'));
    auk.commit({ op: 'delete', id: 'c' });
    for (const peer of [auk, station]) peer.run(['sync']);
    await undo('Review', 'Auk', '2 records will go. What was', 'changes 2 records');
    assert.equal(station.run(['query', '--count']), '0');
  });

  await t.test('without taxa', async () => {
    const path = `${station.dir}.csv`;
    writeFileSync(path, 'taxonID,parentNameUsageID,scientificName,taxonRank\n1,,Gadidae,family\n2,1,Gadus,genus\n');
    station.run(['taxa', 'import', path, '-m', 'The cods']);
    await undo('Changes', 'The cods', 'No record will change. The classification of taxa will change', 'changes the classification, and no record');
  });
});

test('an import replaces no more than its preview', { skip }, async t => {
  const { station, open } = await shore(t);
  const path = `${station.dir}.csv`;
  const write = n => writeFileSync(path, `occurrenceID,scientificName,individualCount\na,Molva molva,${n}\nb,Molva molva,1\n`);
  write(1);
  station.run(['import', path]);
  await station.serve();
  write(2);
  const page = await open(station.url, laptop);
  await press(page, 'Import');
  await page.getByText('Options').click();
  await page.locator('#importer [name=replace]').check();
  await page.locator('#importer [type=file]').setInputFiles(path);
  await shows(page, '#preview', '1 changed, 1 unchanged');
  station.commit({ op: 'patch', id: 'b', set: { sex: 'male' } });
  await press(page, 'Import these records');
  await shows(page, '#preview', /changed since the preview.*2 changed, 0 unchanged/);
  assert.equal(JSON.parse(station.run(['get', 'b'])).sex, 'male');
  await press(page, 'Import these records');
  await shows(page, '#notice', 'Imported 2 records: 0 new, 2 changed');
});

test('what the page offers is found', { skip }, async t => {
  const { station, open } = await shore(t);
  const measurements = [{ measurementType: 'Biomass, wet (net)', measurementValue: 4242, measurementUnit: 'g' }];
  station.commit(put('a', { datasetName: 'Skua', measurements }), put('b'), put('c', { datasetName: '' }), put('d', { datasetName: ' ' }),
    put('e', { datasetID: 7 }), put('f', { datasetID: '7' }));
  await station.serve();

  await t.test('a name with a comma, in a summary', async () => {
    const page = await open(station.url, laptop);
    await shows(page, '#summary', /^6 records/);
    await page.selectOption('#reports', 'summary');
    await page.fill('#panel [name=sum]', 'measurement:Biomass, wet (net), decimalLongitude');
    await press(page, 'Show counts');
    await shows(page, '#panel td', '4242');
    await shows(page, '#panel th', 'Sum of decimalLongitude');
  });

  await t.test('as many records as a data set has', async () => {
    for (const [i, records] of ['3', '2', '1'].entries()) {
      const page = await open(`${station.url}#dataset=none`, laptop);
      await press(page, 'List the data sets');
      const row = page.locator('#panel tbody tr').nth(i);
      assert.equal(await row.locator('td').last().textContent(), records);
      await row.getByRole('button').click();
      await shows(page, '#summary', new RegExp(`^${records} record`));
    }
  });
});

test('data sets whose names differ by a space have a row each', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a', { datasetName: 'Skua' }), put('b', { datasetName: 'Skua ' }), put('c', { datasetName: 'Skua ' }));
  await station.serve();
  for (const [i, records] of ['2', '1'].entries()) {
    const page = await open(`${station.url}#dataset=none`, laptop);
    await press(page, 'List the data sets');
    const row = page.locator('#panel tbody tr').nth(i);
    assert.equal(await row.locator('td').last().textContent(), records);
    await row.getByRole('button').click();
    await shows(page, '#summary', new RegExp(`^${records} record`));
  }
});

test('the notice of an import’s breaches goes with its undoing', { skip }, async t => {
  const { station, open } = await shore(t);
  const path = `${station.dir}.csv`;
  writeFileSync(path, 'occurrenceID,scientificName\na,Molva molva\n');
  station.run(['rules', '-'], 'required: [sex]');
  await station.serve();
  const page = await open(station.url, laptop);
  await press(page, 'Import');
  await page.locator('#importer [type=file]').setInputFiles(path);
  await press(page, 'Import these records');
  await shows(page, '#notice', 'breaks the rules');
  await press(page, 'Changes');
  await page.locator('#panel tr', { hasText: 'Import' }).getByRole('button').click();
  await page.click('#question .primary');
  await shows(page, '#panel', 'changes 1 record');
  assert.ok(await page.locator('#notice').isHidden());
});
