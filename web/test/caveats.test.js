// That each view says what its figures rest on, and that no name is answered with a count in silence.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { fill, holding, inView, put, row, shore, skip, survey } from './scenes.js';

const length = (measurementValue, measurementUnit) => [{ measurementType: 'length', measurementValue, measurementUnit }];

async function summarize(page, inputs) {
  await page.selectOption('#reports', 'summary');
  for (const [name, text] of Object.entries({ by: '', ...inputs })) await page.fill(`#panel [name=${name}]`, text);
  await press(page, 'Show counts');
}

test('an answer', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a', { individualCount: 10, maximumDepthInMeters: 5, measurements: length(1, 'cm') }),
    put('b', { individualCount: 20, measurements: length(1, 'cm') }), put('c', { measurements: length(2, 'cm'), gear: 'net' }),
    put('d', { scientificName: 'Molva molva', decimalLatitude: undefined, eventDate: '2021', measurements: length(7, 'mm') }),
    put('none', { individualCount: 0, occurrenceStatus: 'absent' }));
  await station.serve();
  const part = (name, run) => t.test(name, async () => {
    const page = await open(station.url, laptop);
    await shows(page, '#summary', /^4 records/);
    await run(page).finally(() => page.close());
  });

  for (const [typed, n] of [['Latitude', 1], ['count', 2], ['Depth, m', 3]]) {
    await part(`has the records that lack what the table heads ${typed}`, async page => {
      await page.fill('#missing', typed);
      await press(page, 'Search');
      await shows(page, '#summary', new RegExp(`^${n} record(?!.*misspelt)`));
    });
  }

  for (const [typed, name] of [['colour', 'colour'], ['"Latitude"', 'Latitude']]) {
    await part(`says that no record has the missing field ${typed}, and so does Correct all`, async page => {
      await page.fill('#missing', typed);
      await press(page, 'Search');
      await shows(page, '#summary', new RegExp(`^4 records.*No record here has “${name}”`));
      await picture(page, 'lacked-by-all');
      await press(page, 'Correct all');
      await shows(page, '#corrector', new RegExp(`absences left out[^]*No record here has “${name}”`));
    });
  }

  await part('doubts only that of two missing fields which no record has', async page => {
    await page.goto(`${station.url}#where=_missing%3Dgear&missing=colour`);
    await shows(page, '#summary', /^3 records(?!.*“gear”).*“colour”/);
  });

  await part('is summed up by a heading, in any case', async page => {
    await summarize(page, { by: 'species, Year', sum: 'Count' });
    await shows(page, '#panel tbody tr', /^Gadus morhua20203302$/);
    await shows(page, '#panel .advice', '“species” is taken for the field scientificName');
    await picture(page, 'summary-headings');
  });

  await part('is not summed up by the heading of two fields', async page => {
    await summarize(page, { by: 'year, Depth, m' });
    await shows(page, '#panel-body .error', 'Name minimumDepthInMeters or maximumDepthInMeters');
  });

  await part('says that no record has a key, or a field to add up', async page => {
    await summarize(page, { by: 'colour, gear', mean: 'wieght' });
    await shows(page, '#panel .advice', '“wieght”');
    assert.deepEqual((await page.locator('#panel .advice').allTextContents()).join().match(/(?<=has “)\w+/g), ['colour', 'wieght']);
  });

  await part('has a mean that can be read, with its unit, and saves all its digits', async page => {
    await summarize(page, { by: 'scientificName', mean: 'measurement:length' });
    await shows(page, '#panel tbody tr', /^Gadus morhua31\.33333cm3$/);
    await inView(page, '#panel td', 'cm');
    await picture(page, 'mean');
    const [file] = await Promise.all([page.waitForEvent('download'), press(page, 'Save as CSV')]);
    assert.match((await (await file.createReadStream()).toArray()).join(''), /"1\.3{10}/);
    await page.fill('#panel [name=by]', '');
    await press(page, 'Show counts');
    await shows(page, '#panel td', /^mixed: cm, mm$/);
  });

  for (const report of ['checklist', 'years', 'summary', 'credits']) {
    await part(`says in the report ${report} that absences are left out`, async page => {
      await page.selectOption('#reports', report);
      await shows(page, '#panel .basis', 'absences left out');
      assert.doesNotMatch(await page.textContent('#panel'), /Of which absences/);
      await picture(page, `basis-${report}`);
    });
  }

  await part('counts the absences in a checklist that has them', async page => {
    await page.selectOption('#absences', 'include');
    await shows(page, '#summary', /^5 records/);
    await page.selectOption('#reports', 'checklist');
    await shows(page, '#panel tbody tr', /^Gadus morhua41$/);
    assert.doesNotMatch(await page.textContent('#panel'), /left out/);
  });

  await part('goes when the address gets a box that can\'t be read', async page => {
    await page.goto(`${station.url}#bbox=2,54,6`);
    await shows(page, '#summary.error', 'bbox');
    assert.equal(await page.locator('#rows tr').count(), 0);
    assert.ok(await page.locator('#correct').isDisabled());
    assert.doesNotMatch(await page.textContent('body'), /NaN/);
  });

  const searchedAgain = async page => {
    await page.fill('#species', 'Molva molva');
    await press(page, 'Search');
    await shows(page, '#summary', /^1 record/);
  };
  const back = async page => {
    await page.goBack();
    await shows(page, '#summary', /^4 records/);
  };

  await part('takes its open record with it on Back', async page => {
    await searchedAgain(page);
    await row(page, 'd');
    await page.locator('#editor').waitFor();
    await back(page);
    assert.ok(await page.locator('#search').isVisible());
  });

  await part('and one that is on its way', async page => {
    await searchedAgain(page);
    const release = await holding(page, /api\/record/, () => row(page, 'd'));
    await back(page);
    await release();
    assert.ok(await page.locator('#search').isVisible());
  });

  await part('but not one that has been typed in', async page => {
    await searchedAgain(page);
    await row(page, 'd');
    await press(page, 'Edit');
    await fill(page, { Count: '7' });
    await back(page);
    assert.ok(await page.locator('#editor').isVisible());
    assert.equal(await page.inputValue('#editor [name=individualCount]'), '7');
  });
});

test('a report', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(...survey(3000), put('z', { scientificName: 'Zeus faber' }));
  station.run(['taxa', 'import', '-'], 'taxonID,parentNameUsageID,scientificName\n1,,Chordata\n2,1,Gadus\n');
  await station.serve();
  station.run(['sync']);
  const tern = await boat('Tern');
  tern.run(['keep', '--bbox=0,50,1,51']);
  const reports = async (page, caveat) => {
    for (const report of ['checklist', 'summary', 'flaws']) {
      await page.selectOption('#reports', report);
      await shows(page, '#panel .advice', caveat);
      await picture(page, `caveat-${report}`);
      await press(page, 'Close');
    }
  };

  await t.test('tells of the taxa that can\'t be placed', async () => {
    await reports(await open(`${station.url}#taxon=Chordata`, laptop), /classification can't place .*Zeus/);
  });

  await t.test('of what is aboard says that others may match too', async () => {
    await station.stop();
    await reports(await open(`${tern.url}#aboard=true`, laptop), 'Others may match too');
  });
});

test('a kept search for a missing field is answered at sea', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(...survey(20_000).map(({ doc }, i) => put(doc.occurrenceID, { ...doc, sex: i % 5000 ? 'male' : undefined })));
  await station.serve();
  station.run(['sync']);
  const tern = await boat('Tern');
  tern.run(['keep', '--missing', 'sex']);
  await station.stop();
  const page = await open(tern.url, laptop);
  await shows(page, '#summary', /^4 records.*Whether any record has “sex” can't be told/);
});

test('Members says that there may be later calls, while a station is down', { skip }, async t => {
  const { station, open, another } = await shore(t);
  await station.serve();
  await another('Oban');
  const wick = await another('Wick');
  const page = await open(station.url, laptop);
  await shows(page, '#link', /^Online$/);
  await wick.stop();
  await shows(page, '#link', '1 of 3 stations down');
  await press(page, 'Members');
  await shows(page, '#panel .advice', /members may have called later.*Wick/);
  await picture(page, 'members');
});
