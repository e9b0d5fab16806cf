// Searching and sorting by the depths that the table shows, whichever fields hold them.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { put, shore, skip } from './scenes.js';

test('depth', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(
    put('a', { maximumDepthInMeters: '9.2' }),
    put('b', { maximumDepthInMeters: 2 }),
    put('c', { minimumDepthInMeters: 4, maximumDepthInMeters: 30 }),
    put('d', { minimumDepthInMeters: 4, maximumDepthInMeters: 5 }),
    put('e', { minimumDepthInMeters: 12 }),
    put('f'),
    put('g', { depth: 1 }),
  );
  await station.serve();
  const opened = async () => {
    const page = await open(station.url, laptop);
    await shows(page, '#summary', /^7 records/);
    return page;
  };
  const ids = async page => (await page.locator('#rows td[title]').allTextContents()).join('');

  for (const [condition, found] of [['depth > 5', 'ace'], ['Depth, m>=5', 'acde'], ['minimumDepthInMeters > 20', 'c']]) {
    await t.test(`is offered in the place of the condition ${condition}`, async () => {
      const page = await opened();
      await page.fill('#where', condition);
      await press(page, 'Search');
      await shows(page, '#advice', 'Try');
      await picture(page, 'depth-offered');
      await page.locator('#advice p', { hasText: 'Try' }).getByRole('button').click();
      await shows(page, '#summary', new RegExp(`^${found.length} record`));
      assert.equal(await ids(page), found);
    });
  }

  await t.test('has fields in the form, which the address holds', async () => {
    const page = await opened();
    await page.getByLabel('Least depth, m').fill('0');
    await page.getByLabel('Greatest depth, m').fill('4.5');
    await shows(page, '#outdated', 'earlier answer');
    await press(page, 'Search');
    await shows(page, '#summary', /^4 records/);
    await page.reload();
    await shows(page, '#summary', /^4 records/);
    assert.equal(await ids(page), 'bcdg');
    await press(page, 'Reset');
    await shows(page, '#summary', /^7 records/);
  });

  await t.test('orders the table, both ways', async () => {
    const page = await opened();
    for (const order of ['gbdcaef', 'eacdbgf']) {
      await Promise.all([page.waitForResponse(/sort=/), press(page, 'Depth, m')]);
      await page.locator('[aria-sort] button:enabled').waitFor();
      assert.equal(await ids(page), order);
    }
    assert.deepEqual(await page.locator('#rows td:nth-child(5)').allTextContents(), ['12', '9.2', '4–30', '4–5', '2', '1', '']);
    await picture(page, 'depth-sorted');
  });
});
