// The review of what members have handed in.
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { put, shore, skip } from './scenes.js';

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
