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

const token = 'sixteen letters or more';

async function openRules(open, url) {
  const page = await open(url, laptop, page => page.addInitScript(token => localStorage.setItem('token', token), token));
  await page.selectOption('#reports', 'rules');
  await page.getByLabel('The rules, as YAML').waitFor();
  return page;
}

test('an older dialog neither replaces newer rules nor loses its text', { skip }, async t => {
  const { station, open } = await shore(t);
  await station.serve({ TIDEWATER_API_TOKEN: token });
  const [first, second] = [await openRules(open, station.url), await openRules(open, station.url)];
  const commit = async (page, text) => {
    await page.getByLabel('The rules, as YAML').fill(text);
    await press(page, 'Commit these rules');
  };
  for (const degrees of [1, 2]) {
    await commit(first, `generalize: [{taxon: Dipturus, degrees: ${degrees}}]`);
    await shows(first, '#panel', `Saved. The rules in force have serial ${degrees}`);
  }
  await commit(second, 'required: [sex]');
  await shows(second, '#panel .error', 'rules have changed');
  assert.match(station.run(['rules']), /Dipturus, degrees: 2/);
  await second.keyboard.press('Escape');
  await shows(second, '#panel[open] .error', 'not committed');
  await second.evaluate(() => new Promise(resolve => {
    addEventListener('popstate', resolve);
    history.pushState(null, '', '#species=Abra');
    history.back();
  }));
  assert.ok(await second.getByLabel('The rules, as YAML').isVisible());
  await first.keyboard.press('Escape');
  await first.locator('#panel').waitFor({ state: 'hidden' });
});

test('a peer without the atlas key says so before any rules are typed', { skip }, async t => {
  const { station, boat, open } = await shore(t);
  await station.serve();
  const skua = await boat('Skua');
  await skua.stop();
  await skua.serve({ TIDEWATER_API_TOKEN: token });
  const page = await openRules(open, skua.url);
  await shows(page, '#panel', 'lacks the atlas key');
  assert.equal(await page.getByLabel('The rules, as YAML').isEditable(), false);
});
