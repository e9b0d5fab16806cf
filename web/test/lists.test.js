// Every list has a way to its end, and shows each line once.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { put, shore, skip } from './scenes.js';

const numbered = (n, make) => Array.from({ length: n }, (_, i) => make(String(i).padStart(5, '0'), i));

/** Presses "Show more" until it is gone, and returns the texts of one column. */
async function toTheEnd(page, within, column) {
  const [rows, more] = [
    page.locator(`${within} tbody tr`),
    page.locator(`${within} button:text-is("Show more"):visible`),
  ];
  await rows.first().waitFor();
  while (await more.count()) {
    const shown = await rows.count();
    await more.evaluate(button => button.click());
    await rows.nth(shown).waitFor({ state: 'attached' });
  }
  return page.locator(`${within} tbody td:nth-child(${column})`).allTextContents();
}

test('lists', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.commit(
    ...numbered(1100, (n, i) => put(`r${n}`, { scientificName: `Abra s${n}`, individualCount: -1 - (i % 3) })),
  );
  await station.serve();
  station.run(['sync']);
  const skua = await boat('Skua');
  skua.run(['keep']);
  const post = (path, body) =>
    fetch(`${skua.url}api/${path}`, {
      method: 'POST',
      headers: { 'Content-Type': 'application/json' },
      body: JSON.stringify(body),
    });
  const part = (name, run) =>
    t.test(name, async () => {
      const page = await open(skua.url, laptop);
      await shows(page, '#summary', /^[\d,]+ records/);
      await run(page).finally(() => page.close());
    });

  await part('of sorted records, in pages of one size', async page => {
    const limits = new Set();
    page.on(
      'request',
      request => request.url().includes('sort=') && limits.add(new URL(request.url()).searchParams.get('limit')),
    );
    await press(page, 'Count');
    await shows(page, '#rows tr:first-child', 'r00002');
    const ids = numbered(1100, n => `r${n}`);
    assert.deepEqual(
      await toTheEnd(page, '#scroller', 7),
      [2, 1, 0].flatMap(rest => ids.filter((_, i) => i % 3 === rest)),
    );
    assert.deepEqual([...limits], ['100']);
  });

  for (const [report, prefix] of [
    ['flaws', 'r'],
    ['checklist', 'Abra s'],
  ]) {
    await part(`of the report "${report}"`, async page => {
      await page.getByLabel('Reports').selectOption(report);
      await shows(page, '#panel button', 'Show more');
      assert.deepEqual(
        (await toTheEnd(page, '#panel', 1)).sort(),
        numbered(1100, n => prefix + n),
      );
    });
  }

  await part('of conflicts, which keeps its place when one is ended', async page => {
    [station, skua].forEach((peer, i) =>
      peer.commit(...numbered(41, n => ({ op: 'patch', id: `r${n}`, set: { n: i } }))),
    );
    [station, skua].forEach(peer => peer.run(['sync']));
    await press(page, '41 conflicts');
    await press(page, 'Next');
    await shows(page, '#conflict-list', '21 to 40 of 41');
    await page.locator('.pages').scrollIntoViewIfNeeded();
    await picture(page, 'conflict-pages');
    await press(page, 'Next');
    await page.locator('.conflict').filter({ hasText: 'r00040' }).getByRole('button').first().click();
    await shows(page, '#conflict-list', '21 to 40 of 40');
    await press(page, 'Previous');
    await shows(page, '.conflict', 'r00000');
  });

  await part('of pending records, deleted ones too', async page => {
    skua.run(['sync']);
    skua.commit(...numbered(450, n => ({ op: 'delete', id: `r${n}` })));
    await press(page, '450 edits pending');
    assert.deepEqual(
      await toTheEnd(page, '#panel', 1),
      numbered(450, n => `r${n}`),
    );
  });

  await part('of commits, even if more are made meanwhile', async page => {
    const messages = numbered(215, n => `haul ${n}`);
    for (const message of messages) await post('commit', { edits: [put('log')], message });
    await press(page, 'Changes');
    await page.locator('#panel').getByText('Show more').scrollIntoViewIfNeeded();
    await picture(page, 'more-commits');
    await post('commit', { edits: [put('log')], message: 'haul late' });
    const listed = await toTheEnd(page, '#panel', 4);
    assert.deepEqual(
      listed.filter(text => text.startsWith('haul')),
      messages.reverse(),
    );
    assert.equal(listed.length, skua.run(['log', '--limit', '999']).split('\n').length - 1);
  });

  await part("of a record's history", async page => {
    await page.locator('#rows td[title=log]').click();
    await page.getByText('History', { exact: true }).click();
    await shows(page, '#history li', 'haul 00000');
  });
});
