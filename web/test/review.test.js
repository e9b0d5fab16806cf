// The review of what members have handed in.
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { inView, put, shore, skip } from './scenes.js';

test('a hand-in is seen with its breaches, and undone', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.run(['rules', '-'], 'values: {sex: [male, female]}');
  station.commit(put('a'));
  await station.serve();
  const skua = await boat('<i>Skua');
  station.run(['sync']);
  station.run(['tag', 'before']);
  skua.run(['sync']);
  skua.commit(put('b', { sex: 'both' }), put('c'));
  skua.commit({ op: 'delete', id: 'a' });
  skua.run(['sync']);

  const page = await open(station.url, laptop);
  await shows(page, '#summary', /^2 records/);
  await press(page, 'Review');
  await press(page, 'All that is unpublished');
  await shows(page, '#panel', /2 members made commits since the beginning/);
  await press(page, 'Since a snapshot…');
  await page.fill('#question input', 'before');
  await page.click('#question .primary');
  await shows(page, '#panel tbody', /^<i>Skua\s*\d{4}-\d\d-\d\d\s*2\s*2\s*0\s*1\s*1\s*Undo all\s*$/);
  await picture(page, 'review');
  await page.click('#panel td:nth-child(7) button');
  await shows(page, '#panel tbody', /b\s*sex\s*both\s*is not one of/i);
  await press(page, 'Back to the review');
  await page.click('#panel td:nth-child(3) button');
  await shows(page, '#panel tbody', /1 edit[^]*2 edits/);
  await press(page, 'Back to the review');
  await press(page, 'Undo all');
  await page.click('#question .primary');
  await shows(page, '#panel', /changes 3 records/);
  await shows(page, '#summary', /^1 record/);
});

test('on a phone, a review starts at the last publication, and undoes one commit of a hand-in', { skip }, async t => {
  const { station, open, boat } = await shore(t);
  station.run(['rules', '-'], 'values: {sex: [male, female]}');
  station.commit(put('a'));
  await station.serve();
  station.run(['sync']);
  station.run(['publish', '--to', join(station.dir, '..', 'public')]);
  const skua = await boat('Skua');
  skua.commit(put(`urn:catalog:${'0123456789'.repeat(6)}`, { sex: 'both' }));
  skua.commit({ op: 'delete', id: 'a' });
  skua.run(['sync']);

  const page = await open(station.url, { viewport: { width: 360, height: 640 }, hasTouch: true, isMobile: true });
  await shows(page, '#summary', /^1 record/);
  await page.selectOption('#reports', 'flaws');
  await inView(page, '#panel td', 'is not one of');
  await press(page, 'Close');
  await press(page, 'Review');
  await shows(page, '#panel', '1 member made commits since the publication of');
  await page.click('#panel [data-heading=Breaches] button');
  await shows(page, '#panel h2', 'Skua’s breaches');
  await inView(page, '#panel td', 'is not one of');
  await press(page, 'Back to the review');
  await page.click('#panel [data-heading=Commits] button');
  await shows(page, '#panel h2', 'Skua’s commits');
  await page.locator('#panel td button').first().click();
  await page.click('#question .primary');
  await shows(page, '#panel', 'changes 1 record');
  assert.equal(station.run(['query', '--count']), '2');
});
