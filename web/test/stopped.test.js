// A sync that ends before it is done.
import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { put, shore, skip } from './scenes.js';

/** Records of some 170 kB, however they are packed. */
const bulky = prefix => Array.from({ length: 170 }, (_, i) =>
  put(`${prefix}${i}`, { occurrenceRemarks: createHash('shake256', { outputLength: 1000 }).update(prefix + i).digest('base64') }));

async function syncWithin(page, kB) {
  await press(page, 'Cost of a sync');
  await page.getByLabel('Stop after so many kB').waitFor();
  assert.equal(await page.getByLabel('Stop after so many kB').inputValue(), ''); // no estimate is sure to be enough
  await page.getByLabel('Stop after so many kB').fill(String(kB));
  await press(page, 'Sync within this limit');
}

test('a sync', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  await station.serve();
  const tern = await boat('Tern');
  tern.commit(...bulky('a'));
  const page = await open(tern.url, laptop);

  await t.test('that stops at its limit says so, and what is left', async () => {
    await syncWithin(page, 40);
    await shows(page, '#panel .error', 'stopped at the limit');
    await shows(page, '#panel-body', '170 edits still pending here');
    assert.doesNotMatch(await page.textContent('#link'), /Offline/);
    await picture(page, 'limit');
    await press(page, 'See what is left');
    await shows(page, '#panel-body', /would send 170 edits, in about \d+ kB. It would fetch/);
    await picture(page, 'limit-left');
    await press(page, 'Close');
  });

  await t.test('that waits for a station can be cancelled, and tried again', async () => {
    await station.stop();
    await page.route(/api\/sync\?$/, route => route.continue({ url: `${route.request().url()}timeout=1h` })); // so that only Cancel ends it
    await press(page, 'Sync now');
    await shows(page, '#progress', 'Looking for a station');
    await picture(page, 'cancel-sync');
    await page.locator('#progress').getByRole('button', { name: 'Cancel' }).click();
    await shows(page, '#notice', 'Cancelled');
    await page.locator('#progress').waitFor({ state: 'hidden' });
    await station.serve();
    await press(page, 'Sync now');
    await shows(page, '#pending', 'Nothing pending');
  });
});
