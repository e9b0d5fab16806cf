// Records as points on the map. Those that would hide each other are one mark, which says how many they are.
/* global L */
import { nearest } from './box.js';
import { $, count, el, link, panel } from './dom.js';
import { pagedTable, pagesOf } from './pages.js';

const stackPixels = 3; // records this near each other can't be clicked apart
const pointStyle = { radius: 4.5, color: '#fff', weight: 1, fillColor: '#d6492f', fillOpacity: 0.9 };

export function drawPoints(points, map, layer, open) {
  const around = map.getCenter().lng;
  const placeOf = ({ lon, lat }) => [Number(lat), nearest(Number(lon), around)];
  const stacks = new Map();
  for (const point of points) {
    const key = String(map.project(placeOf(point)).divideBy(stackPixels).round());
    stacks.get(key)?.push(point) ?? stacks.set(key, [point]);
  }
  for (const stack of stacks.values()) {
    const [{ id, species }, place] = [stack[0], placeOf(stack[0])];
    if (stack.length === 1) {
      L.circleMarker(place, pointStyle).bindTooltip(() => el('i', {}, species || id)).on('click', () => open(id)).addTo(layer);
      continue;
    }
    const icon = L.divIcon({ className: 'stack', html: String(stack.length), iconSize: 11 + 5 * String(stack.length).length });
    L.marker(place, { icon, keyboard: false, title: `${count(stack.length, 'record')} here` })
      .on('click', () => list(stack, open))
      .addTo(layer);
  }
}

function list(stack, open) {
  const choose = id => {
    $('#panel').close();
    open(id);
  };
  const row = ({ id, species }) => [link(species || 'No name', () => choose(id)), id];
  return panel(`${count(stack.length, 'record')} at this place`, () => pagedTable(['Species', 'Id'], pagesOf(stack, 200), row));
}
