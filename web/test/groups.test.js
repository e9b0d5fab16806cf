// Searching by data set, by event and by a classification, and counting what is found.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { put, shore, skip } from './scenes.js';

const length = (measurementValue, measurementUnit) => ({ measurementType: 'length', measurementValue, measurementUnit });

test('groups of records', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a', { scientificName: 'Abra alba', datasetName: 'north', parentEventID: 'cruise', eventDate: '2020', weight: 0.1, measurements: [length(4, 'cm')] }),
    put('b', { scientificName: 'Abra nitida', datasetName: 'north', eventDate: '2021', weight: 0.2, measurements: [length(40, 'mm')] }),
    put('c', { scientificName: 'Gadus morhua', datasetName: '<b>south</b>', eventDate: '2021' }));
  await station.serve();

  await t.test('are found by data set and by event', async () => {
    const page = await open(station.url, laptop);
    await shows(page, '#summary', /^3 records/);
    await page.fill('#dataset', 'north');
    await press(page, 'Search');
    await shows(page, '#summary', /^2 records/);
    await page.fill('#event', 'cruise');
    await press(page, 'Search');
    await shows(page, '#summary', /^1 record/);
    await page.reload();
    await shows(page, '#summary', /^1 record/);
  });

  await t.test('are counted by any field', async () => {
    const page = await open(station.url, laptop);
    await shows(page, '#summary', /^3 records/);
    await page.selectOption('#reports', 'summary');
    await shows(page, '#panel', /3 records in 2 groups/);
    await page.fill('#panel [name=by]', 'datasetName, year');
    await press(page, 'Show counts');
    await shows(page, '#panel', /3 records in 3 groups[^]*<b>south<\/b>/);
    await picture(page, 'summary');
  });

  await t.test('have exact sums, but none of mixed units', async () => {
    const page = await open(station.url, laptop);
    await shows(page, '#summary', /^3 records/);
    await page.selectOption('#reports', 'summary');
    await page.fill('#panel [name=by]', '');
    await page.fill('#panel [name=sum]', 'weight');
    await page.fill('#panel [name=mean]', 'measurement:length');
    await press(page, 'Show counts');
    await shows(page, '#panel', /several units[^]*Sum of weight[^]*3\s*0\.3\s*2/);
    await picture(page, 'sums');
  });

  await t.test("have each field's figures together, and a name for the group with no key", async () => {
    const page = await open(station.url, laptop);
    await shows(page, '#summary', /^3 records/);
    await page.selectOption('#reports', 'summary');
    for (const [name, text] of Object.entries({ by: 'measurementUnit:length', sum: 'measurement:length', max: 'weight' })) await page.fill(`#panel [name=${name}]`, text);
    await press(page, 'Show counts');
    await shows(page, '#panel tbody tr', /^cm14cm10\.11$/);
    await shows(page, '#panel tbody tr', /^none given1/);
    assert.deepEqual(await page.locator('#panel th').allTextContents(), ['measurementUnit:length', 'records',
      'Sum of measured length', 'Unit of measured length', 'Numbers in measured length', 'Greatest weight', 'Numbers in weight']);
  });

  await t.test('are found by a field that they lack', async () => {
    const page = await open(station.url, laptop);
    await shows(page, '#summary', /^3 records/);
    await page.fill('#missing', 'measurement:length');
    await press(page, 'Search');
    await shows(page, '#summary', /^1 record/);
    await picture(page, 'missing');
    await page.getByText('lacks measurement:length ×').click();
    await shows(page, '#summary', /^3 records/);
  });

  await t.test('that no classification has are kept by the way that the refusal names', async () => {
    const page = await open(station.url, laptop);
    await shows(page, '#summary', /^3 records/);
    await page.fill('#taxon', 'Mollusca');
    await press(page, 'Keep this search');
    await press(page, 'Keep');
    await shows(page, '#summary', /with “Show only the records that name the group”$/);
    await picture(page, 'unclassified');
    await press(page, 'Show only the records that name the group');
    await press(page, 'Keep this search');
    await press(page, 'Keep');
    await shows(page, '#kept', 'only records that name the group');
  });

  await t.test('are found by a classification', async () => {
    const page = await open(`${station.url}#taxon=Mollusca`, laptop);
    await shows(page, '#summary', /could miss records that state no phylum/);
    await press(page, 'Show only the records that name the group');
    await shows(page, '#summary', /^0 records/);
    await page.getByText('only records that name the group ×').click();
    await shows(page, '#summary', /could miss records/);
    await page.click('#import');
    await page.click('#import-taxa');
    const buffer = Buffer.from('taxonID,parentNameUsageID,scientificName\n1,,Mollusca\n2,1,Abra\n');
    await page.setInputFiles('#panel input', { name: 'taxa.csv', mimeType: 'text/csv', buffer });
    await press(page, 'Import these taxa');
    await shows(page, '#panel', /Taxa imported: 2/);
    await shows(page, '#summary', /^2 records(?!.*only those)/s);
    await shows(page, '#summary', /1 record that the classification can't place .*Gadus/);
  });
});
