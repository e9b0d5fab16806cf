// The page on small screens.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { picture, press, shows } from './fleet.js';
import { fill, inView, put, row, shore, skip } from './scenes.js';

test('a phone', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(...Array.from({ length: 30 }, (_, i) => put(`r${i}`, { decimalLongitude: i % 20 })));
  await station.serve();

  for (const [width, height] of [[390, 844], [360, 640], [844, 390]]) {
    await t.test(`of ${width} by ${height} has room for the table and the form`, async () => {
      const page = await open(station.url, { viewport: { width, height }, hasTouch: true, isMobile: true });
      const fits = async selector => {
        assert.ok((await page.locator(selector).boundingBox()).height > 200, selector);
        assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
      };
      await shows(page, '#summary', /^30 records/);
      await fits('#scroller');
      await fits('#map');
      await picture(page, `phone-${width}`);
      await row(page, 'r9');
      await inView(page, '#editor h2', 'Gadus morhua');
      await press(page, 'Edit');
      await fits('#editor-body');
      await picture(page, `phone-${width}-form`);
      await fill(page, { Count: String(width) });
      await press(page, 'Save');
      await shows(page, '#rows', String(width));
    });

    await t.test(`of ${width} by ${height} shows an answer, and each row's action, with no scrolling`, async () => {
      const page = await open(station.url, { viewport: { width, height }, hasTouch: true, isMobile: true });
      await shows(page, '#summary', /^30 records/);
      await page.evaluate(() => { location.hash = 'bbox=0,50,0.5,60'; });
      await shows(page, '#area', '50°N to 60°N');
      await press(page, 'Search');
      await inView(page, '#summary', '2 records');
      await press(page, 'Changes');
      await inView(page, '#panel td button', 'Undo');
      await press(page, 'Close');
      await press(page, 'Review');
      await press(page, 'All that is unpublished');
      await inView(page, '#panel td button', 'Undo all');
    });
  }
});
