// That a review counts each value for the member who wrote it, and that an undoing says first what it will do.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { put, shore, skip, survey } from './scenes.js';

const patch = (id, set) => ({ op: 'patch', id, set });
const head = peer => JSON.parse(peer.run(['status', '--json'])).root;
const rowOf = (page, name) => page.locator('#panel tbody tr', { hasText: name });
const undoAll = (page, name) => rowOf(page, name).getByRole('button', { name: 'Undo all' }).click();

/** A station with some records under the tag "before", two boats, and the station's page. */
async function atlas(t, records, rules) {
  const { station, open, boat } = await shore(t);
  if (rules) station.run(['rules', '-'], rules);
  station.run(['import', '-'], records.map(({ doc }) => JSON.stringify(doc)).join('\n'));
  await station.serve();
  station.run(['sync']);
  station.run(['tag', 'before']);
  const [skua, tern] = [await boat('Skua'), await boat('Tern')];
  const page = await open(station.url, laptop);
  const review = async since => {
    for (const peer of [skua, tern, station]) peer.run(['sync']);
    await page.reload();
    await press(page, 'Review');
    await press(page, since ? 'Since a snapshot…' : 'All that is unpublished');
    if (!since) return;
    await page.fill('#question input', since);
    await page.click('#question .primary');
  };
  return { station, skua, tern, page, review };
}

/** Added, changed, removed and breaches. */
async function figures(page, name) {
  await rowOf(page, name).waitFor();
  return (await rowOf(page, name).locator('td').allTextContents()).slice(3, 7).join(' ');
}

test('a breach counts for the boat that wrote it, and an undone hand-in for nobody', { skip }, async t => {
  const { skua, tern, page, review } = await atlas(t, [put('a')], 'values: {sex: [male, female]}');
  skua.commit(patch('a', { individualCount: 4 }));
  tern.commit(patch('a', { sex: 'both' }));
  await review('before');
  assert.deepEqual([await figures(page, 'Skua'), await figures(page, 'Tern')], ['0 1 0 0', '0 1 0 1']);
  await undoAll(page, 'Skua');
  await page.click('#question .primary');
  await shows(page, '#panel h2', /^Undone$/);
  await review('before');
  assert.deepEqual([await figures(page, 'Skua'), await figures(page, 'Tern'), await figures(page, 'You')], ['0 0 0 0', '0 1 0 1', '0 0 0 0']);
});

test('in an atlas that was never published', { skip }, async t => {
  const { skua, page, review } = await atlas(t, survey(1200));

  await t.test('corrections count as changes, until they are undone', async () => {
    skua.commit(...Array.from({ length: 80 }, (_, i) => patch(`r${i}`, { individualCount: 4 })));
    await review();
    assert.deepEqual([await figures(page, 'Skua'), await figures(page, 'You')], ['0 80 0 0', '1,200 0 0 0']);
    await undoAll(page, 'Skua');
    await page.click('#question .primary');
    await shows(page, '#panel h2', /^Undone$/);
    await review();
    assert.deepEqual([await figures(page, 'Skua'), await figures(page, 'You')], ['0 0 0 0', '1,200 0 0 0']);
  });

  await t.test('Changes names the member whose commits were undone', async () => {
    await page.reload();
    await press(page, 'Changes');
    await shows(page, '#panel td', 'Undo the commits of Skua since the beginning');
  });
});

test('Undo all', { skip }, async t => {
  const { station, skua, tern, page, review } = await atlas(t, survey(1200));

  await t.test('of the member who imported the atlas says how many records will go', async () => {
    await review();
    const root = head(station);
    await undoAll(page, 'You');
    await shows(page, '#question', '1,200 records will go.');
    await picture(page, 'undo-all');
    await press(page, 'Cancel');
    assert.equal(head(station), root);
  });

  await t.test('says what becomes of each record in the end', async () => {
    skua.commit(put('new'), put('passing'), patch('r1', { sex: 'male' }), { op: 'delete', id: 'r2' }, { op: 'delete', id: 'r3' });
    skua.commit(patch('new', { sex: 'male' }), patch('r1', { sex: 'female' }));
    await review('before');
    await undoAll(page, 'Skua');
    await shows(page, '#question', '2 records will go. 2 records will come back. 1 record will be edited.');
  });

  await t.test('is refused if more has been handed in since its question', async () => {
    skua.commit(put('late'));
    for (const peer of [skua, station]) peer.run(['sync']);
    await page.click('#question .primary');
    await shows(page, '#panel .error', 'nothing was undone');
    assert.equal(station.run(['query', '--count']), '1201');
    await undoAll(page, 'Skua');
    await shows(page, '#question', '3 records will go.');
    await page.click('#question .primary');
    await shows(page, '#panel h2', /^Undone$/);
    assert.equal(station.run(['query', '--count']), '1200');
  });

  await t.test('of values in conflict is whole, and then has nothing to do', async () => {
    station.run(['sync']);
    station.run(['tag', 'later']);
    for (const peer of [skua, tern]) peer.run(['sync']);
    skua.commit(patch('r5', { individualCount: 1 }), patch('r6', { individualCount: 1 }));
    tern.commit(patch('r5', { individualCount: 2 }));
    await review('later');
    await undoAll(page, 'Skua');
    await page.click('#question .primary');
    await shows(page, '#panel', /changes 1 record\..*In 1 other record that makes no difference/);
    assert.equal(await page.textContent('#panel h2'), 'Undone');
    assert.equal(JSON.parse(station.run(['get', 'r5'])).individualCount, 2);
    await review('later');
    const root = head(station);
    await undoAll(page, 'Skua');
    await shows(page, '#panel h2', 'Nothing to undo');
    await picture(page, 'nothing-to-undo');
    assert.equal(head(station), root);
  });

  await t.test('is partial if a record stays, as another member has corrected it', async () => {
    station.run(['tag', 'last']);
    skua.commit(put('stays'), put('goes'));
    for (const peer of [skua, tern]) peer.run(['sync']);
    tern.commit(patch('stays', { sex: 'male' }));
    await review('last');
    await undoAll(page, 'Skua');
    await shows(page, '#question', /\?\s1 record will go\. What/);
    await page.click('#question .primary');
    await shows(page, '#panel h2', 'Partly undone');
  });

  await t.test('has a wrong snapshot back, to be mended', async () => {
    await review('befroe');
    await shows(page, '#panel-body .error', 'befroe');
    await press(page, 'Since a snapshot…');
    assert.equal(await page.inputValue('#question input'), 'befroe');
    await page.fill('#question input', 'before');
    await page.click('#question .primary');
    await shows(page, '#panel', 'made commits since before');
  });
});
