// Boxes of [west, south, east, north]. The map scrolls round the globe, so here
// east is always above west and either may pass 180. Only the API's text wraps.

export const wrap = lon => lon >= -180 && lon <= 180 ? lon : ((lon + 180) % 360 + 360) % 360 - 180;

/** The copy of a longitude that is nearest to another. */
export const nearest = (lon, to) => lon + 360 * Math.round((to - lon) / 360);

const upTo = (limit, x) => Math.max(-limit, Math.min(limit, x));

/** The edges that the peer reads in a box's text, which come back beyond the antimeridian, and stop at the poles. */
function edges(text) {
  const [w, s, e, n] = text.split(',').map(Number);
  const back = lon => wrap(lon) === lon ? lon : Number(wrap(lon).toFixed(9));
  const [west, east] = e - w >= 360 ? [-180, 180] : [back(w), back(e)];
  return [west, upTo(90, s), east, upTo(90, n)];
}

export const isBox = (text = '') => text.split(',').length === 4 && text.split(',').every(edge => edge.trim() && Number.isFinite(Number(edge)));

export function parseBox(text) {
  const [w, s, e, n] = edges(text);
  return [w, s, e < w ? e + 360 : e, n];
}

export function formatBox(box, digits = 6) {
  const round = x => Number(x.toFixed(digits));
  const [w, s, e, n] = box.map(round); // first, or the edges of a box that nearly circles the globe could become one
  const edge = (lon, limit) => e > w && Math.abs(wrap(lon)) === 180 ? limit : wrap(lon);
  const [west, east] = e - w >= 360 ? [-180, 180] : [edge(w, -180), edge(e, 180)];
  return [west, upTo(90, s), east, upTo(90, n)].map(round).join(',');
}

/** 180 and -180 are one meridian, but a box compares numbers. So one that ends there must cross it to have both. */
export function withAntimeridian(text) {
  const [w, s, e, n] = text.split(',');
  return w === '-180' && e === '180' ? text : [w === '-180' ? 180 : w, s, e === '180' ? -180 : e, n].join(',');
}

/** The text of the part of a search's box, if it has one, that is in view; or null if there is none. */
export function partInView(text, view) {
  const part = text ? within(parseBox(text), view) : view;
  if (!part) return null;
  const [w, , e] = edges(text ?? '-180,-90,180,90');
  return e < w || e - w === 360 ? withAntimeridian(formatBox(part, 9)) : formatBox(part, 9);
}

/** The copy of a box that is nearest to a longitude. */
export function near([w, s, e, n], lon) {
  const shift = nearest((w + e) / 2, lon) - (w + e) / 2;
  return [w + shift, s, e + shift, n];
}

/** A box within `area` that covers all that it shares with `view`, or null if they share nothing. */
export function within(area, view) {
  const wide = area[2] - area[0] + view[2] - view[0] >= 360; // they may meet on both sides of the globe
  const [w, s, e, n] = near(view, (area[0] + area[2]) / 2);
  const box = [wide ? area[0] : Math.max(w, area[0]), Math.max(s, area[1]), wide ? area[2] : Math.min(e, area[2]), Math.min(n, area[3])];
  return box[0] <= box[2] && box[1] <= box[3] ? box : null;
}

export function describeBox(text) {
  if (!isBox(text)) return 'a box that can\'t be read';
  const [w, s, e, n] = edges(text);
  const angle = (x, [above, below]) => `${Math.abs(x)}°${x < 0 ? below : above}`;
  return `${angle(s, 'NS')} to ${angle(n, 'NS')}, ${angle(w, 'EW')} to ${angle(e, 'EW')}`;
}
