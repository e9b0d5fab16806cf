// The base map: Natural Earth's land and a graticule, drawn into canvas tiles.
// Tiles wrap round the globe by themselves, and only rings in sight are drawn.
import { nearest, wrap } from './box.js';

const detailFrom = 4; // the zoom at which the finer, 3 MB outline is worth loading

export function coastLayer() {
  const outlines = {};
  const Layer = L.GridLayer.extend({
    createTile(coords, done) {
      const tile = document.createElement('canvas');
      const scale = coords.z < detailFrom ? '50m' : '10m';
      (outlines[scale] ??= loadRings(scale)).then(rings => {
        draw(tile, coords, rings);
        done(null, tile);
      }, error => {
        delete outlines[scale];
        done(error, tile);
      });
      return tile;
    },
  });
  return new Layer({ attribution: 'Natural Earth. Not for navigation.' });
}

async function loadRings(scale) {
  const topology = await (await fetch(`static/lib/land-${scale}.json`)).json();
  const { features } = topojson.feature(topology, topology.objects.land);
  return features.flatMap(f => f.geometry.coordinates).flat().map(flatten);
}

// The rings are drawn on a sphere: they jump at 180°, and Antarctica's circles the pole.
function flatten(ring) {
  let last = ring[0][0];
  const points = ring.map(([lon, lat]) => [last = nearest(lon, last), lat]);
  const first = points[0][0];
  if (Math.abs(last - first) > 180) points.push([last, -91], [first, -91]);
  const bounds = points.reduce(([w, s, e, n], [lon, lat]) =>
    [Math.min(w, lon), Math.min(s, lat), Math.max(e, lon), Math.max(n, lat)], [Infinity, Infinity, -Infinity, -Infinity]);
  return { points, bounds };
}

function draw(tile, { x, y, z }, rings) {
  const span = 180 / 2 ** z;
  const [west, north] = [x * span - 180, 90 - y * span];
  tile.width = tile.height = Math.round(256 * devicePixelRatio);
  const pen = tile.getContext('2d');
  pen.scale(tile.width / 256, tile.width / 256);
  const toPixel = (lon, lat) => [(lon - west) * 256 / span, (north - lat) * 256 / span];
  for (const { points, bounds: [w, s, e, n] } of rings) {
    if (s > north || n < north - span) continue;
    for (const shift of [-360, 0, 360]) {
      if (w + shift > west + span || e + shift < west) continue;
      points.forEach(([lon, lat], i) => pen[i ? 'lineTo' : 'moveTo'](...toPixel(lon + shift, lat)));
      pen.closePath();
    }
  }
  // Filled over the stroke, so that the cuts at 180° don't show as coasts.
  Object.assign(pen, { fillStyle: '#f2eddf', strokeStyle: '#8ba3ad', lineWidth: 1.6, lineJoin: 'round' });
  pen.stroke();
  pen.fill('evenodd');
  drawGraticule(pen, west, north, span, toPixel);
}

function drawGraticule(pen, west, north, span, toPixel) {
  const step = [0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 30].find(s => s > span / 2.5) ?? 30;
  const lines = (from, to) => Array.from({ length: Math.floor(to / step) - Math.ceil(from / step) + 1 },
    (_, i) => Number(((Math.ceil(from / step) + i) * step).toFixed(2)));
  const [lons, lats] = [lines(west - span / 2, west + span), lines(north - span * 1.1, north)];
  pen.fillStyle = '#0f2f3f14';
  for (const lon of lons) pen.fillRect(Math.round(toPixel(lon, 0)[0]), 0, 1, 256);
  for (const lat of lats) pen.fillRect(0, Math.round(toPixel(0, lat)[1]), 256, 1);
  if (span > 45) return;
  Object.assign(pen, { fillStyle: '#0f2f3f80', font: '10px sans-serif' });
  const even = angle => Math.round(angle / step) % 2 === 0;
  for (const lon of lons.filter(even)) {
    for (const lat of lats.filter(even)) {
      const [px, py] = toPixel(lon, lat);
      pen.fillText(`${Math.abs(lat)}°${lat < 0 ? 'S' : 'N'} ${Math.abs(wrap(lon))}°${wrap(lon) < 0 ? 'W' : 'E'}`, px + 4, py - 4);
    }
  }
}
