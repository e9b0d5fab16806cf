import assert from 'node:assert/strict';
import { test } from 'node:test';
import { formatBox, parseBox, within } from '../static/box.js';
import { degrees } from '../static/degrees.js';
import { parse, stringify } from '../static/exact.js';

test('JSON keeps every digit', () => {
  const text = '{"a":[9007199254740993,1.50,-0,1e400,7],"b":"1.50 \\" 2.0","c":null}';
  assert.equal(stringify(parse(text)), text);
  assert.throws(() => parse('[007]'));
});

test('boxes cross the antimeridian', () => {
  assert.equal(formatBox([170, -95, 190, 5]), '170,-90,-170,5');
  assert.equal(formatBox([9.6, 0, 369.55, 5], 0), '-180,0,180,5');
  assert.deepEqual(parseBox('170,0,190,95'), [170, 0, 190, 90]); // as the peer reads it
  assert.equal(formatBox([-200, 0, 200, 5]), '-180,0,180,5');
  assert.equal(formatBox(within(parseBox('170,-10,-170,10'), [-175, 0, -100, 20])), '-175,0,-170,10');
  assert.equal(formatBox(within(parseBox('-180,-10,180,10'), [175, 0, 185, 20])), '-180,0,180,10');
  assert.equal(within(parseBox('170,-10,-170,10'), [0, 0, 10, 10]), null);
});

test('positions in degrees and minutes', () => {
  const cases = { "55°30.2'N": '55.503333', '55 30,2 s': '-55.503333', 'N55°30′12″': '55.503333', "-0° 30'": '-0.5', '55,50': '55.50', '55 30S': '-55.5' };
  for (const [text, want] of Object.entries(cases)) assert.equal(degrees(text, 'NS'), want, text);
  for (const text of ["55°60'N", "55°30'E", "-55°30'N", "55.5°30'", '55.5.3N', '']) assert.equal(degrees(text, 'NS'), undefined, text);
});
