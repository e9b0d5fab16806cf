// The page without a pointer.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, press, shows } from './fleet.js';
import { holding, put, shore, skip } from './scenes.js';

test('the keyboard', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a'), put('b'), put('c'));
  await station.serve();
  const opened = async () => {
    const page = await open(station.url, laptop);
    await shows(page, '#summary', /^3 records/);
    return page;
  };
  const focused = (page, selector) => page.locator(`${selector}:focus`).waitFor();

  await t.test('opens a list of actions, and starts none until it is chosen', async () => {
    const page = await opened();
    const formats = [];
    page.on('request', request => formats.push(...new URL(request.url()).searchParams.getAll('format')));
    await page.press('#download', 'ArrowDown');
    await page.locator('#download:open').waitFor();
    const saved = page.waitForEvent('download');
    for (const key of ['ArrowDown', 'ArrowDown', 'Enter']) await page.keyboard.press(key);
    await saved;
    assert.deepEqual(formats, ['geojson']);
    await focused(page, '#download');
  });

  await t.test('stays on a heading that it sorts by', async () => {
    const page = await opened();
    const answer = await holding(page, /sort=occurrenceID/, () => page.press('[data-sort=occurrenceID] button', 'Enter'));
    await answer();
    await focused(page, '[aria-sort=ascending] button');
    await page.keyboard.press('Enter');
    await focused(page, '[aria-sort=descending] button');
  });

  await t.test('goes into a record, and back to its row by Escape or a save', async () => {
    const page = await opened();
    const row = '#rows [data-id=b]';
    await page.press(row, 'Enter');
    await focused(page, '#editor h2');
    await page.keyboard.press('Escape');
    await focused(page, row);
    await page.keyboard.press('Enter');
    await focused(page, '#editor h2'); // or the next key would go to the row again
    await page.press('#edit', 'Enter');
    await focused(page, '#editor-fields input');
    await page.keyboard.type('Molva ');
    await page.keyboard.press('Escape');
    await shows(page, '#question', 'has not been saved');
    await page.keyboard.press('Enter'); // which keeps editing
    await focused(page, '#editor-fields input');
    await page.keyboard.press('Enter');
    await shows(page, row, 'Molva');
    await focused(page, row);
  });

  await t.test('stays in a dialog whose content is replaced, and returns from it', async () => {
    const page = await opened();
    await page.press('#show-review', 'Enter');
    await page.getByRole('button', { name: 'All that is unpublished' }).press('Enter');
    await focused(page, '#panel td button');
    await page.keyboard.press('Escape');
    await focused(page, '#show-review');
  });

  await t.test('keeps what it types while Reset is under way', async () => {
    const page = await opened();
    const answer = await holding(page, /api\/measure/, () => press(page, 'Reset'));
    await page.locator('#species').pressSequentially('Gadus');
    await answer();
    await page.keyboard.type(' morhua');
    await shows(page, '#outdated', 'The form has changed');
    assert.equal(await page.inputValue('#species'), 'Gadus morhua');
  });
});
