// One search's answer, on the map and in the table. Every request after the
// first names that one's root, so the count, the map, each page and a download
// are all of one snapshot.
import * as api from './api.js';
import { formatBox, parseBox, within } from './box.js';
import { $, ask, busy, bytes, count, describeStale, el, notify } from './dom.js';
import { plain } from './exact.js';

const pageSize = 100;
const askAbove = 100_000; // records, some 10 MB, that a search may read unasked
const timeout = '5s'; // without progress; at sea, waiting longer doesn't help
const fields = 'occurrenceID,scientificName,eventDate,decimalLatitude,decimalLongitude,minimumDepthInMeters,maximumDepthInMeters,individualCount';

export class Results {
  onRecord = () => {};
  onSpecies = () => {};
  kept = []; // filters whose records are aboard
  #run = new AbortController();
  #zoom = new AbortController();
  #shown; // { filter, root, overview, next }

  constructor(chart) {
    this.chart = chart;
    chart.onMove = () => this.#refine().catch(error => error.name === 'AbortError' || notify(error.message, true));
    $('#more-rows').onclick = busy($('#more-rows'), () => this.#addPage(this.#shown));
    $('#refresh').onclick = () => this.refresh();
    $('#download').onchange = busy($('#download'), () => this.#download());
  }

  /** Searches. Unless `asked`, a large search is left for the user to narrow. */
  async search(filter, { asked = true, again = false } = {}) {
    this.#run.abort();
    this.#zoom.abort();
    const { signal } = this.#run = new AbortController();
    this.filter = filter;
    this.#shown = undefined;
    this.#say('Searching…');
    try {
      if (!again && !await this.#affordable(filter, asked, signal)) return this.#clear('Draw an area or name a species to see records.');
      if (!again && filter.bbox) this.chart.fit(parseBox(filter.bbox));
      const overview = await api.get('map', { ...filter, cell: this.chart.view.cell, timeout }, signal);
      const shown = { filter, root: overview.root, overview, signal };
      await this.#addPage(shown);
      this.#present(shown, !again && !filter.bbox);
    } catch (error) {
      if (signal.aborted) return;
      this.#clear(error.code === 'unreachable'
        ? 'Part of this search is not aboard, and no station is in reach. Search within a kept area.' : error.message);
      $('#summary').className = 'error';
    }
  }

  refresh() {
    if (this.#shown) return this.search(this.filter, { again: true });
    return this.search(this.filter ?? {}, { asked: false });
  }

  /** Offers newer data, but doesn't fetch it: the link may be dear, and the user is reading. */
  noteHead(root) {
    $('#refresh').hidden = !this.#shown || this.#shown.root === root;
  }

  async #affordable(filter, asked, signal) {
    // The usual way to be inside a kept filter: to have started from it, and added to it.
    const same = (a, b) => JSON.stringify(a) === JSON.stringify(b);
    if (this.kept.some(kept => Object.keys(kept).every(name => same(kept[name], filter[name])))) return true;
    // Out of reach there is nothing to download, and the search itself says whether it can be answered.
    const size = await api.get('measure', { ...filter, timeout: '2s' }, signal).catch(error => {
      if (error.code !== 'unreachable') throw error;
    });
    return !(size?.records > askAbove) ||
      asked && ask(`This search reads up to ${count(size.records, 'record')}, and may download ${bytes(size.bytes)}.`, 'Search anyway');
  }

  #present(shown, fit) {
    const { overview } = shown;
    if (fit && overview.extent) this.chart.fit(overview.extent.map(Number));
    this.#shown = shown;
    this.chart.show({ records: overview });
    this.onSpecies(overview.species);
    const unplaced = overview.count - overview.placed;
    this.#say(el('strong', {}, count(overview.count, 'record')), el('small', { title: `Root ${overview.root}` },
      unplaced ? `${unplaced.toLocaleString('en')} without a place · ` : '', `root ${overview.root.slice(0, 10)}`,
      overview.stale ? ` · ${describeStale(overview.stale)}` : ''));
    $('#download').disabled = false;
    this.chart.onMove();
  }

  #say(...content) {
    $('#summary').className = '';
    $('#summary').replaceChildren(...content);
    $('#refresh').hidden = $('#download').disabled = true;
  }

  #clear(reason) {
    this.#say(reason);
    $('tbody').replaceChildren();
    $('#more-rows').hidden = true;
    this.chart.show({ records: undefined });
  }

  // Density is drawn anew for what is in sight, down to single points.
  async #refine() {
    this.#zoom.abort();
    if (!this.#shown?.overview.cells.length) return;
    const { filter, root, overview } = this.#shown;
    const { box, cell } = this.chart.view;
    if (cell === Number(overview.cell)) return this.chart.show({ records: overview });
    const { signal } = this.#zoom = new AbortController();
    const margin = box.map((edge, i) => edge + (i < 2 ? -cell : cell));
    const part = filter.bbox ? within(parseBox(filter.bbox), margin) : margin;
    if (!part) return;
    const bbox = formatBox(part, 9);
    this.chart.show({ records: await api.get('map', { ...filter, root, cell, bbox, timeout }, signal) });
  }

  async #addPage(shown) {
    const { filter, root, next: after, signal } = shown;
    const page = await api.get('query', { ...filter, root, after, fields, limit: pageSize, timeout }, signal);
    if (!after) $('#scroller').scrollTop = 0;
    $('tbody')[after ? 'append' : 'replaceChildren'](...page.records.map(record => this.#row(record)));
    shown.next = page.next;
    $('#more-rows').hidden = !page.next;
  }

  #row(r) {
    const depths = new Set([r.minimumDepthInMeters, r.maximumDepthInMeters].map(plain).filter(Boolean));
    const open = () => this.onRecord(r.occurrenceID);
    return el('tr', { tabIndex: 0, onclick: open, onkeyup: event => event.key === 'Enter' && open() },
      ...[r.scientificName, r.eventDate].map(value => el('td', {}, plain(value))),
      ...[r.decimalLatitude, r.decimalLongitude, [...depths].join('–'), r.individualCount].map(value => el('td', { className: 'number' }, plain(value))),
      el('td', { title: r.occurrenceID }, r.occurrenceID));
  }

  async #download() {
    const format = $('#download').value;
    $('#download').value = '';
    const { name, blob } = await api.file({ ...this.#shown.filter, root: this.#shown.root, format });
    const link = el('a', { href: URL.createObjectURL(blob), download: name });
    link.click();
    setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
  }
}
