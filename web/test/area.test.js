// The area of a search, as its address has it.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { boxRound, describePolygon, outlineOf, ringsOf } from '../static/area.js';
import { describeBox } from '../static/box.js';
import { laptop, press, shows } from './fleet.js';
import { put, shore, skip, survey } from './scenes.js';

function seeded(state) {
  const below = n => (state = (state * 48271) % 2147483647) % n;
  return { below, pick: list => list[below(list.length)], some: (most, make) => Array.from({ length: 1 + below(most) }, make) };
}

test('a polygon is read however it is spelled', () => {
  const { below, pick, some } = seeded(1);
  for (let i = 0; i < 500; i++) {
    const polygons = some(3, () => some(3, () => some(6, () => [(below(7200) - 3600) / 10, (below(1800) - 900) / 10])));
    const gap = () => pick(['', ' ', '\n\t']);
    const list = (items, spell) => `(${gap()}${items.map(spell).join(`${gap()},${gap()}`)}${gap()})`;
    const polygon = rings => list(rings, ring => list(ring, corner => corner.map(x => pick([`${x}`, x.toExponential(), x.toFixed(3)])).join(` ${gap()}`)));
    const text = polygons.length > 1 ? `${pick(['MULTIPOLYGON', 'MultiPolygon'])}${gap()}${list(polygons, polygon)}` : `polygon${gap()}${polygon(polygons[0])}`;
    assert.deepEqual(outlineOf({ wkt: text }), polygons.flat(), text);
  }
});

test('no text is drawn or described with what is no number', () => {
  const { below, pick } = seeded(2);
  const bits = ['', ',', ' ', '(', ')', '-', '.', 'e', '1e999', '7', 'NaN', 'Infinity', '<b>', 'EMPTY'];
  for (let i = 0; i < 20_000; i++) {
    let text = pick(['2,54.5,-6,57', 'POLYGON((0 50,4 50,0 54,0 50))', 'MULTIPOLYGON(((0 5,4 5,0 6,0 5)),((1 1,2 2,1 2,1 1)))']);
    for (let edits = below(4); edits > 0; edits--) {
      const at = below(text.length + 1);
      text = text.slice(0, at) + pick(bits) + text.slice(at + below(3));
    }
    const area = /^[a-z]/i.test(text) ? { wkt: text } : { bbox: text };
    assert.ok(boxRound(outlineOf(area))?.every(Number.isFinite) ?? true, text);
    assert.doesNotMatch(area.wkt ? describePolygon(area.wkt) : describeBox(area.bbox), /NaN|undefined|Infinity/, text);
  }
  assert.deepEqual(ringsOf('POINT(1 2)'), []);
});

test('an area', { skip }, async t => {
  const { station, open } = await shore(t);
  station.commit(...survey(200), put('fiji', { decimalLongitude: -179, decimalLatitude: -17 }));
  await station.serve();
  const triangle = 'POLYGON((-0.05 49.95,2.05 49.95,-0.05 50.05,-0.05 49.95))';

  await t.test('that is a polygon in the address is drawn and named', async () => {
    const page = await open(`${station.url}#${new URLSearchParams({ wkt: triangle })}`, laptop);
    await shows(page, '#summary', /^11 records/);
    await shows(page, '#area', 'inside a polygon within 49.95°N to 50.05°N');
    assert.equal(await page.getAttribute('#map', 'data-rings'), '1');
  });

  for (const address of ['bbox=2,54,6', 'bbox=a,b,c,d', 'wkt=POLYGON((1 2,<i>x))']) {
    await t.test(`such as ${address} gets a message, and can be cleared`, async () => {
      const page = await open(`${station.url}#${address}`, laptop);
      await shows(page, '#summary.error', /bbox|polygon|wkt/i);
      await shows(page, '#area', "can't be read");
      await press(page, 'Clear');
      await shows(page, '#summary', /^201 records/);
    });
  }
});
