// Files that an import refuses, and the way on from each.
import { utimesSync, writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { inView, refusing, shore, skip } from './scenes.js';

test('an import', { skip }, async t => {
  const { station, open } = await shore(t);
  await station.serve();
  const path = `${station.dir}.csv`;
  const choose = page => page.locator('#importer [type=file]').setInputFiles(path);
  const previewing = async text => {
    const page = await open(station.url, laptop);
    writeFileSync(path, text);
    await press(page, 'Import');
    await choose(page);
    return page;
  };

  await t.test('of a file that has changed since its preview asks for it again', async () => {
    const page = await previewing('occurrenceID,scientificName\nx1,Molva\n');
    await shows(page, '#preview', 'Molva');
    writeFileSync(path, 'occurrenceID,scientificName\nx1,Molva molva\n');
    utimesSync(path, 1e9, 1e9);
    await press(page, 'Import these records');
    await shows(page, '#preview', 'The file has changed');
    await choose(page);
    await press(page, 'Import these records');
    await shows(page, '#rows', 'Molva molva');
  });

  await t.test('of a logbook names the options that its refusals ask for', async () => {
    const logbook = 'scientificName,date,lat,lon\nAbra alba,2020-01-01,55,3\nAbra alba,2020-01-02,55,4\nAbra alba,2020-01-03,55,5\n';
    let page = await previewing(logbook);
    await shows(page, '#preview', 'a line” lat=decimalLatitude and lon=decimalLongitude and date=eventDate');
    await press(page, 'Use these columns');
    await press(page, 'Import these records');
    await shows(page, '#notice', 'Imported 3 records');
    page = await previewing(logbook);
    await shows(page, '#preview', 'under other ids');
    await page.getByLabel('Rename columns').fill('lat=decimalLatitude\nlon=decimalLongitude\ndate=eventDate');
    await page.getByLabel('Name for the ids').fill('other');
    await page.keyboard.press('Tab');
    await shows(page, '#preview', /give “Name for the ids that are made” station; .* undo the commit \w{10} under “Changes”/);
    const [, commit] = (await page.textContent('#preview')).match(/the commit (\w+)/);
    await press(page, 'Cancel');
    await press(page, 'Changes');
    await shows(page, '#panel td', commit);
  });

  await t.test('that fails has its notice clear of Cancel', async () => {
    const page = await previewing('occurrenceID,scientificName\nx2,Molva\n');
    await shows(page, '#preview', 'Molva');
    await page.getByText('Options').click();
    await refusing(page, /api\/import\?/);
    await press(page, 'Import these records');
    await shows(page, '#notice', 'the disk is full');
    await page.locator('#importer .close').scrollIntoViewIfNeeded();
    await inView(page, '#importer .close', 'Cancel');
    await picture(page, 'import-failed');
  });
});
