// The page lets its user say how a file is spelled, and tells of positions on another datum.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { shore, skip } from './scenes.js';

test('an ambiguous file is imported once its options are given', { skip }, async t => {
  const { station, open } = await shore(t);
  await station.serve();
  const page = await open(`${station.url}#bbox=2,54,6,57`, laptop);
  await press(page, 'Import');
  const table = [
    'occurrenceID;scientificName;eventDate;decimalLatitude;decimalLongitude;individualCount;geodeticDatum',
    'a;Abra;03/04/2021;5530.0;315.0;1.200;ED50',
  ];
  const buffer = Buffer.from(table.join('\n'));
  await page.locator('[name=file]').setInputFiles({ name: 'haul.csv', mimeType: 'text/csv', buffer });
  await shows(page, '#preview .error', /“(Decimal mark|Date format|Form of positions)”/);
  await picture(page, 'ambiguous');
  await page.getByLabel('Date format').fill('DD/MM/YYYY');
  await page.keyboard.press('Enter');
  await page.getByLabel('Decimal mark').selectOption('point');
  await page.getByLabel('Form of positions').selectOption('gps');
  await shows(page, '#preview tr', /2021-04-03\s*55.5\s*3.25/);
  await press(page, 'Import these records');
  await shows(page, '#summary', '1 not on WGS 84');
  assert.equal(JSON.parse(station.run(['get', 'a'])).eventDate, '2021-04-03');
});

test("the advice on a refused import names the page's options", { skip }, async t => {
  const { station, open } = await shore(t);
  const table = name => `occurrenceID,scientificName,datasetID\n1 --replace,Abra,${name}\n`;
  station.run(['import', '-', '--format', 'csv'], table('A'));
  await station.serve();
  const page = await open(station.url, laptop);
  await press(page, 'Import');
  await page.locator('[name=file]').setInputFiles({ name: 'b.csv', mimeType: 'text/csv', buffer: Buffer.from(table('B')) });
  await shows(page, '#preview .error', /"1 --replace" of another data set.*give “Prefix for every id”/);
  await page.getByLabel('Prefix for every id').fill('b:');
  await page.keyboard.press('Enter');
  await press(page, 'Import these records');
  await shows(page, '#notice', '1 new');
  const datasets = ['1 --replace', 'b:1 --replace'].map(id => JSON.parse(station.run(['get', id])).datasetID);
  assert.deepEqual(datasets, ['A', 'B']);
});

test('an import names the records that it replaces, and those that are gone from its file', { skip }, async t => {
  const { station, open } = await shore(t);
  const table = rows => `occurrenceID,scientificName,individualCount\n${rows}`;
  station.run(['import', '-', '--format', 'csv'], table('kept,Abra,1\nmended,Abra,2\nlost,Abra,3\n'));
  await station.serve();
  const page = await open(station.url, laptop);
  await press(page, 'Import');
  const buffer = Buffer.from(table('kept,Abra,1\nmended,Abra,4\n'));
  await page.locator('[name=file]').setInputFiles({ name: 'log.csv', mimeType: 'text/csv', buffer });
  await shows(page, '#preview details[open]', /that the file lacks.*"lost"/s);
  await press(page, 'Import these records');
  await shows(page, '#notice', /1 record gone from the file but kept, such as “lost”.*it replaces 1 record/);
});
