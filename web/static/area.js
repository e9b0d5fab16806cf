// The area of a search as its address has it: a box or a polygon. The peer says what is wrong with one. This reads only what it can draw.
import { describeBox, isBox, parseBox } from './box.js';

const number = String.raw`[-+]?(?:\d+(?:\.\d*)?|\.\d+)(?:e[-+]?\d+)?`;
const corner = new RegExp(String.raw`^(${number})\s+(${number})(?:\s+${number}){0,2}$`, 'i');

/** The rings of a polygon or a multipolygon, holes included, as lists of [longitude, latitude]. There are none if it can't be read. */
export function ringsOf(wkt) {
  if (!/^\s*(multi)?polygon\b/i.test(wkt)) return [];
  const rings = [...wkt.matchAll(/\(([^()]*)\)/g)].map(([, ring]) => ring.split(',').map(text => text.trim().match(corner)?.slice(1).map(Number)));
  return rings.flat().every(point => point && Math.abs(point[0]) <= 720 && Math.abs(point[1]) <= 90) ? rings : [];
}

/** The rings that outline a filter's area. A polygon is the more telling, if it has a box too. */
export function outlineOf({ bbox, wkt }) {
  if (wkt) return ringsOf(wkt);
  if (!isBox(bbox)) return [];
  const [w, s, e, n] = parseBox(bbox);
  return [[[w, s], [e, s], [e, n], [w, n]]];
}

/** The box round some rings, if there are any. */
export const boxRound = rings => rings.length
  ? rings.flat().reduce(([w, s, e, n], [x, y]) => [Math.min(w, x), Math.min(s, y), Math.max(e, x), Math.max(n, y)], [Infinity, Infinity, -Infinity, -Infinity])
  : undefined;

export function describePolygon(wkt) {
  const box = boxRound(ringsOf(wkt));
  return box ? `inside a polygon within ${describeBox(box.join(','))}` : 'a polygon that can\'t be read';
}
