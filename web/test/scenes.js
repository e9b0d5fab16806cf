// What the tests of the page share: a station with boats, and ways to type, to delay an answer and to look.
import assert from 'node:assert/strict';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { browserPath, launch, opener, Peer } from './fleet.js';

export const skip = !browserPath && '*** SKIPPED: no chromium on the PATH, and CHROMIUM is not set';
export const cod = {
  scientificName: 'Gadus morhua',
  eventDate: '2020-05-01',
  decimalLatitude: 55.5,
  decimalLongitude: 3,
};

export async function shore(t) {
  const dir = mkdtempSync(join(tmpdir(), 'tidewater-season-'));
  const [station, browser, boats, problems] = [new Peer(join(dir, 'station')), await launch(), [], []];
  t.after(async () => {
    await Promise.all([browser.close(), ...[station, ...boats].map(peer => peer.stop())]);
    rmSync(dir, { recursive: true });
    assert.deepEqual(problems, []);
  });
  station.run(['init']);
  return {
    station,
    open: opener(browser, problems),
    another: async name => boats[boats.push(await station.member(join(dir, name), name, 'station')) - 1],
    boat: async name => boats[boats.push(await station.boat(join(dir, name), name)) - 1],
  };
}

// It holds the page's requests that match, from the first that the action makes until the function that it returns is called.
export const holding = async (page, pattern, action) => {
  let resolve;
  const promise = new Promise(r => {
    resolve = r;
  });
  await page.route(pattern, route => promise.then(() => route.fallback()));
  await Promise.all([page.waitForRequest(pattern), action()]);
  return async () => {
    const answered = page.waitForResponse(pattern);
    resolve();
    await (await answered).finished();
    await page.evaluate(() => fetch('api/status').then(answer => answer.text())); // by when the page has read that answer
  };
};
export const row = (page, id) => page.locator(`#rows td[title="${id}"]`).click();

export const refusing = (page, pattern) =>
  page.route(pattern, route =>
    route.fulfill({ status: 500, json: { code: 'failed', description: 'the disk is full' } }),
  );

export const put = (id, fields) => ({ op: 'put', doc: { occurrenceID: id, ...cod, ...fields } });
export const field = (page, label) => page.locator('#editor').getByLabel(label, { exact: true });

export async function fill(page, values) {
  for (const [label, text] of Object.entries(values)) await field(page, label).fill(text);
}

/** Waits until a text shows in an element that lies whole inside the window, with nothing over its middle. */
export const inView = (page, selector, text) =>
  page.waitForFunction(
    ([selector, text]) =>
      [...document.querySelectorAll(selector)].some(element => {
        const { top, bottom, left, width, height } = element.getBoundingClientRect();
        const uncovered = element.contains(document.elementFromPoint(left + width / 2, top + height / 2));
        return element.textContent.includes(text) && height > 0 && top >= 0 && bottom <= innerHeight && uncovered;
      }),
    [selector, text],
  );

/** Puts of n records, a tenth of a degree apart, in rows of 100 from 50°N 0°E. */
export const survey = n =>
  Array.from({ length: n }, (_, i) =>
    put(`r${i}`, { decimalLongitude: (i % 100) / 10, decimalLatitude: 50 + Math.floor(i / 100) / 10 }),
  );
