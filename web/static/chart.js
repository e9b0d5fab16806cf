// The map: records as points or density, the search's area, and the kept areas.
// It is in plain degrees (plate carrée), which shows the poles and keeps cells square.
import { boxRound, outlineOf } from './area.js';
import { formatBox, near, nearest, withAntimeridian, wrap } from './box.js';
import { coastLayer } from './coast.js';
import { $, el } from './dom.js';
import { drawPoints } from './points.js';

const cellPixels = 12;
const ramp = ['#f6c667', '#f29e4c', '#e56b3c', '#c53d3d', '#8e2150', '#4d1553'];
const corners = ([w, s, e, n]) => [[s, w], [n, e]];
const boxOf = bounds => [bounds.getWest(), bounds.getSouth(), bounds.getEast(), bounds.getNorth()];

export class Chart {
  onMove = () => {};
  onRecord = () => {};
  #shapes = { kept: [] };

  constructor() {
    this.map = L.map('map', { crs: L.CRS.EPSG4326, preferCanvas: true, zoomSnap: 0.5, minZoom: 0, maxZoom: 14, renderer: L.canvas({ tolerance: 6 }) });
    this.map.setView([10, 0], 1).attributionControl.setPrefix('Leaflet');
    coastLayer().addTo(this.map);
    L.control.scale({ imperial: false }).addTo(this.map);
    this.layer = L.layerGroup().addTo(this.map);
    this.map.on('moveend', () => {
      if (Math.abs(this.map.getCenter().lng - this.drawnAround) > 20) this.#redraw();
      this.onMove();
    });
    this.map.on('zoomend', () => this.#redraw());
    this.map.on('click', ({ latlng }) => {
      const digits = Math.abs(latlng.lat) <= 90 && this.#digits() + 1;
      if (digits) this.onPick?.(wrap(latlng.lng).toFixed(digits), latlng.lat.toFixed(digits));
    });
    new ResizeObserver(() => this.map.invalidateSize()).observe($('#map'));
  }

  /** The box in sight, and the width in degrees that a cell of density should have. */
  get view() {
    return { box: boxOf(this.map.getBounds()), cell: cellPixels * this.#degreesPerPixel() };
  }

  fit(box) {
    this.map.fitBounds(corners(box), { padding: [16, 16], maxZoom: 9, animate: false });
  }

  /** Replaces some of what is drawn: records (an answer of /api/map), area (a filter), kept (filters), selected. */
  show(shapes) {
    Object.assign(this.#shapes, shapes);
    this.#redraw();
  }

  /** While set, a click on the map calls pick(lon, lat). */
  pickWith(pick) {
    this.onPick = pick;
    $('#map').classList.toggle('picking', Boolean(pick));
    hint(pick && 'Click the map to set the position');
  }

  /** Lets the user drag out a box. Resolves to its text, or to null if `signal` aborts. */
  drawArea(signal) {
    const surface = $('#map');
    const outline = L.rectangle([[0, 0], [0, 0]], { color: '#0b6e8a', weight: 2, dashArray: '6 4', interactive: false });
    const ended = new AbortController();
    const on = (type, handler) => surface.addEventListener(type, handler, { signal: ended.signal });
    const setDrawing = drawing => {
      this.map.dragging[drawing ? 'disable' : 'enable']();
      surface.classList.toggle('drawing', drawing);
      hint(drawing && 'Drag across the map to draw the area');
    };
    setDrawing(true);
    surface.scrollIntoView({ block: 'nearest' }); // on a phone, it is below the form
    return new Promise(resolve => {
      let start;
      const finish = area => {
        ended.abort();
        outline.remove();
        setDrawing(false);
        resolve(area);
      };
      const stretch = event => outline.setBounds([this.map.mouseEventToLatLng(start), this.map.mouseEventToLatLng(event)]).addTo(this.map);
      signal.addEventListener('abort', () => finish(null), { signal: ended.signal });
      on('pointerdown', event => {
        if (event.target.closest('.leaflet-control')) return;
        start = event;
        surface.setPointerCapture(event.pointerId);
      });
      on('pointermove', event => start && stretch(event));
      on('pointerup', event => {
        if (start && Math.abs(event.clientX - start.clientX) > 3 && Math.abs(event.clientY - start.clientY) > 3) {
          finish(withAntimeridian(formatBox(boxOf(stretch(event).getBounds()), this.#digits())));
        }
        start = undefined;
      });
    });
  }

  #degreesPerPixel() { return 180 / 256 / 2 ** this.map.getZoom(); }

  // As many decimals as a finger can mean at this zoom.
  #digits() { return Math.max(0, Math.round(-Math.log10(this.#degreesPerPixel()))); }

  #redraw() {
    const { records, area, kept, selected } = this.#shapes;
    const around = this.drawnAround = this.map.getCenter().lng;
    const outline = (filter, style) => {
      const rings = outlineOf(filter).map(ring => {
        const box = boxRound([ring]);
        const shift = near(box, around)[0] - box[0];
        return ring.map(([lon, lat]) => [lat, lon + shift]);
      });
      if (rings.length) L.polygon(rings, { interactive: false, ...style }).addTo(this.layer);
      return rings.length;
    };
    this.layer.clearLayers();
    kept.forEach(filter => outline(filter, { color: '#1d8a5a', weight: 1.5, fillOpacity: 0.09 }));
    this.#drawCells(records?.cells ?? [], Number(records?.cell), around);
    drawPoints(records?.points ?? [], this.map, this.layer, id => this.onPick || this.onRecord(id));
    $('#map').dataset.rings = outline(area ?? {}, { color: '#0b6e8a', weight: 2, dashArray: '6 4', fill: false });
    if (selected) {
      L.circleMarker([selected[1], nearest(selected[0], around)], { radius: 10, color: '#0f2f3f', weight: 3, fill: false, interactive: false }).addTo(this.layer);
    }
    $('#map').dataset.shows = records?.cells.length ? 'density' : `${records?.points.length ?? 0} points`;
  }

  #drawCells(cells, size, around) {
    // The scale starts a little above the emptiest cell, or one stray record would leave the rest all dark.
    const counts = cells.map(cell => cell[2]).sort((a, b) => a - b);
    const [least, most] = [counts[Math.floor(counts.length / 20)] ?? 1, counts.at(-1) ?? 1];
    for (const [lon, lat, n] of cells) {
      const [west, south] = [nearest(Number(lon), around), Number(lat)];
      const fillColor = ramp[Math.floor(ramp.length * Math.log(Math.max(1, n / least)) / Math.log((most + 1) / least))];
      L.rectangle([[south, west], [south + size, west + size]], { stroke: false, fillColor, fillOpacity: 0.88, interactive: false }).addTo(this.layer);
    }
    const swatches = ramp.map(colour => {
      const swatch = el('i', {});
      swatch.style.background = colour;
      return swatch;
    });
    $('#legend').hidden = !cells.length;
    $('#legend').replaceChildren(el('span', {}, `${least > counts[0] ? '≤ ' : ''}${least.toLocaleString('en')}`), ...swatches, el('span', {}, `${most.toLocaleString('en')} records a cell`));
  }
}

function hint(text) {
  Object.assign($('#hint'), { hidden: !text, textContent: text || '' });
}

/** Takes the map's place in a binary that was built without its libraries. The rest of the page works. */
export class NoChart {
  view = { box: [-180, -90, 180, 90], cell: 360 };

  constructor() {
    $('#draw').disabled = true;
    $('#map').classList.add('missing');
    $('#map').append(el('h2', {}, 'This program was built without its map'),
      el('p', {}, 'Run ', el('code', {}, 'make'), ' in the source folder to fetch the map and the coastlines and build again. Everything else here works.'));
  }

  fit() {}
  show() {}
  pickWith() {}
}
