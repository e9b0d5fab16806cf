// The atlas's rules on the page.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, press, shows } from './fleet.js';
import { put, shore, skip } from './scenes.js';

test('the rules are shown, and their breaches are flaws', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a', { sex: 'both' }));
  station.run(['rules', '-'], 'values: {sex: [male, female]}');
  await station.serve();
  const page = await open(station.url, laptop);
  await shows(page, '#summary', /^1 record/);
  await page.selectOption('#reports', 'rules');
  await shows(page, '#panel', /have serial 1[^]*--api-token-file/);
  await press(page, 'Close');
  await page.selectOption('#reports', 'flaws');
  await shows(page, '#panel tr', /a\s*sex\s*both\s*is not one of "male", "female", as/);
  await press(page, 'Close');
  await page.selectOption('#download', 'dwca');
  await shows(page, 'body', /lacks terms that OBIS requires: scientificNameID in 1 record/);
});

test('rules are written on a page that has the token', { skip }, async t => {
  const { station, open } = await shore(t);
  const token = 'sixteen letters or more';
  await station.serve({ TIDEWATER_API_TOKEN: token });
  const page = await open(station.url, laptop, page => page.addInitScript(token => localStorage.setItem('token', token), token));
  await press(page, 'Review');
  await press(page, 'The rules');
  await shows(page, '#panel', 'has no rules');
  const commit = async text => {
    await page.getByLabel('The rules, as YAML').fill(text);
    await press(page, 'Commit these rules');
  };
  await commit('requierd: [<b>sex]');
  await shows(page, '#panel .error', 'requierd');
  await commit(await page.getAttribute('#panel textarea', 'placeholder'));
  await shows(page, '#panel', 'Saved. The rules in force have serial 1');
  assert.equal(await page.textContent('#panel .error'), '');
  assert.match(station.run(['rules']), /required: \[scientificName/);
});
