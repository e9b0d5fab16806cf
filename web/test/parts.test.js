import assert from 'node:assert/strict';
import { test } from 'node:test';
import { formatBox, parseBox, within } from '../static/box.js';
import { parse, stringify } from '../static/exact.js';

test('JSON keeps every digit', () => {
  const text = '{"a":[9007199254740993,1.50,-0,1e400,7],"b":"1.50 \\" 2.0","c":null}';
  assert.equal(stringify(parse(text)), text);
  assert.throws(() => parse('[007]'));
});

test('boxes cross the antimeridian', () => {
  assert.equal(formatBox([170, -95, 190, 5]), '170,-90,-170,5');
  assert.equal(formatBox([-200, 0, 200, 5]), '-180,0,180,5');
  assert.equal(formatBox(within(parseBox('170,-10,-170,10'), [-175, 0, -100, 20])), '-175,0,-170,10');
  assert.equal(formatBox(within(parseBox('-180,-10,180,10'), [175, 0, 185, 20])), '-180,0,180,10');
  assert.equal(within(parseBox('170,-10,-170,10'), [0, 0, 10, 10]), null);
});
