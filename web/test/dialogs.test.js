// That a dialog goes with its search, and that nothing looks cancelled while it is being written.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { laptop, picture, press, shows } from './fleet.js';
import { fill, holding, put, row, shore, skip } from './scenes.js';

test('a dialog', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(put('a'), put('b'), put('c', { scientificName: 'Molva molva' }));
  await station.serve();
  const searched = async () => {
    const page = await open(`${station.url}#species=Molva+molva`, laptop);
    await shows(page, '#summary', /^1 record/);
    await page.goto(`${station.url}#species=Gadus+morhua`);
    await shows(page, '#summary', /^2 records/);
    return page;
  };

  for (const [name, show] of Object.entries({
    'a report': page => page.selectOption('#reports', 'checklist'),
    'the question of a report': page => page.selectOption('#reports', 'changes'),
    'an archive to publish': page => page.selectOption('#download', 'publish'),
    'Correct all': page => press(page, 'Correct all'),
    'the offer to keep a search': page => press(page, 'Keep this search'),
  })) {
    await t.test(`of ${name} is closed by Back`, async () => {
      const page = await searched();
      await show(page);
      await page.locator('dialog[open]').waitFor();
      await page.goBack();
      await shows(page, '#summary', /^1 record/);
      assert.equal(await page.locator('dialog[open]').count(), 0);
    });
  }

  await t.test('of Correct all stays open while it writes', async () => {
    const page = await searched();
    await press(page, 'Correct all');
    await page.getByLabel('Which field').fill('individualCount');
    await page.getByLabel('Set it to').fill('4');
    await press(page, 'Preview');
    await shows(page, '#corrector .primary', 'Change 2 records');
    const release = await holding(page, /api\/update/, () => press(page, 'Change 2 records'));
    for (let i = 0; i < 4; i++) await page.keyboard.press('Escape');
    await page.goBack();
    await shows(page, '#summary', /^1 record/);
    assert.ok(await page.locator('#corrector').isVisible());
    await picture(page, 'writing');
    await release();
    await shows(page, '#notice', '2 records changed');
    assert.equal(await page.locator('dialog[open]').count(), 0);
  });

  await t.test('of a record offers no Cancel once its save is sent', async () => {
    const page = await searched();
    await row(page, 'a');
    await press(page, 'Edit');
    await fill(page, { Count: '7' });
    const release = await holding(page, /api\/commit/, () => press(page, 'Save'));
    assert.ok(await page.locator('#cancel').isDisabled());
    await release();
    await shows(page, '#notice', 'Saved');
    assert.ok(await page.locator('#cancel').isEnabled());
  });

  await t.test('of a record writes nothing if it is cancelled before that', async () => {
    const page = await searched();
    await row(page, 'b');
    await press(page, 'Edit');
    await fill(page, { Count: '8' });
    const release = await holding(page, /api\/record/, () => press(page, 'Save'));
    await page.locator('#cancel').click();
    await release();
    await page.locator('#save:enabled').waitFor({ state: 'attached' });
    assert.notEqual(JSON.parse(station.run(['get', 'b'])).individualCount, 8);
  });
});
