// One search's answer, on the map and in the table. Every request after the
// first names that one's root, so the count, the map, each page and a download
// are all of one snapshot.
import { affordable, askAbove } from './advice.js';
import * as api from './api.js';
import { boxRound, outlineOf } from './area.js';
import { partInView } from './box.js';
import { caveatsOf, lackedByAll } from './caveats.js';
import { $, busy, count, el, link, notify, onEnter } from './dom.js';
import { download } from './download.js';
import { plain } from './exact.js';
import { depthFields } from './fields.js';
import { describeAbsences } from './filter.js';
import { openByKeys, restoreFocus } from './focus.js';
import { explainNothing } from './nothing.js';
import { reports } from './reports.js';
import { needsStatedOnly, onlyAboard, statedOnly } from './wording.js';

const pageSize = 100;
const slowAfter = 5000; // ms
const fields = `occurrenceID,scientificName,eventDate,decimalLatitude,decimalLongitude,${depthFields},individualCount`;

/** On a phone the answer is far below the form. This shows the foot of the map, the count and the first rows. */
function revealAnswer() {
  const { top, bottom } = $('#summary').getBoundingClientRect();
  if (top < 0 || bottom > innerHeight) $('#summary').scrollIntoView({ block: 'center' });
}

export class Results {
  onRecord = () => {};
  onCorrect = () => {};
  online = true;
  #sort; // a field, with a - before it for the reverse
  #run = new AbortController();
  #zoom = new AbortController();
  #shown; // { filter, root, overview, next }

  constructor(chart, form) {
    [this.chart, this.form] = [chart, form];
    chart.onMove = () => this.#refine();
    form.onEdit = () => this.#mark();
    $('#more-rows').onclick = busy($('#more-rows'), () => this.#addPage(this.#shown));
    $('#refresh').onclick = () => this.refresh();
    $('#correct').onclick = () => this.onCorrect(this.#shown.filter, this.#shown.overview);
    $('#download').onchange = busy($('#download'), () => this.#download());
    $('#reports').onchange = () => this.#report().catch(error => error.name === 'AbortError' || notify(error.message, true));
    [$('#download'), $('#reports')].forEach(openByKeys);
    for (const heading of document.querySelectorAll('[data-sort]')) {
      const button = heading.appendChild(el('button', {}, ...heading.childNodes));
      button.onclick = busy(button, () => this.#sortBy(heading));
    }
  }

  /**
   * Searches, which fetches only a map and a page of rows. `note` says why, if the page chose the search.
   * One that the user has `asked` for brings its answer into view, and takes away the notice that was there before.
   */
  async search(filter, { again = false, asked = false, note } = {}) {
    this.stop();
    const { signal } = this.#run = new AbortController();
    this.filter = filter;
    this.#shown = undefined;
    this.#say('Searching…');
    $('#more-rows').hidden = true;
    const slow = setTimeout(() => this.online && !signal.aborted && this.#say('Still searching: the link or the stations are slow…'), slowAfter);
    try {
      const [area, notice] = [boxRound(outlineOf(filter)), $('#notice')]; // a later one is another element
      if (!again && area) this.chart.fit(area);
      const overview = await api.get('map', { ...filter, cell: this.chart.view.cell }, signal);
      overview.unjudged = [...overview.unjudged ?? [], ...await lackedByAll(filter, overview, signal)];
      const shown = { filter, root: overview.root, overview, signal, note };
      if (this.#sort && !again && !await this.#affordable(shown)) this.#setSort(undefined);
      await this.#addPage(shown);
      this.#present(shown, !again && !area);
      if (asked) notice.hidden = true;
      if (asked) revealAnswer();
      if (!overview.count) this.#explain(shown).catch(() => {}); // the answer stands without advice
    } catch (error) {
      if (signal.aborted) return;
      this.#clear(error.message === api.notAboard
        ? 'Part of this search is not aboard, and no station is in reach. A search within a kept area is whole.' : error.message);
      $('#summary').className = error.code === 'unreachable' ? 'advice' : 'error';
      if (needsStatedOnly(error)) {
        $('#advice').replaceChildren(el('p', {}, link(statedOnly, () => this.form.search({ ...filter, stated_only: true }))));
      } else if (error.code === 'unreachable' && !this.online && !filter.aboard) {
        $('#summary').append(' ', link(onlyAboard, () => this.form.search({ ...filter, aboard: true }, { asked: true })));
      }
      if (!again) revealAnswer();
    } finally {
      clearTimeout(slow);
    }
  }

  /** Calls off whatever is being read for the search. */
  stop() {
    this.#run.abort();
    this.#zoom.abort();
  }

  /** Repeats the last search, if there was one. One that was declined or failed is asked about again. */
  refresh() { return this.filter && this.search(this.filter, { again: Boolean(this.#shown) }); }

  /** Asks again for whatever of the search has failed. */
  retry() {
    if (this.#shown) this.#refine();
    else this.refresh();
  }

  /** Returns what a refresh would download without asking, if anything, so that a sync can bring it on the way. */
  async dueNext() {
    const { absences, aboard, ...scope } = this.filter ?? {};
    if (!Object.keys(scope).length) return;
    if (this.#shown) return scope;
    const size = this.online && await api.get('measure', { ...scope, timeout: '1s' }).catch(() => {}); // the sync reports what is wrong
    if (size?.records <= askAbove) return scope;
  }

  /** Offers newer data, but doesn't fetch it: the link may be dear, and the user is reading. */
  noteHead(root) {
    $('#refresh').hidden = !this.#shown || this.#shown.root === root;
  }

  async #affordable({ filter, signal } = this.#shown) { return !this.online || affordable(filter, signal); }

  async #explain(shown) {
    for await (const paragraph of explainNothing(shown, this.form)) {
      if (shown === this.#shown) $('#advice').append(paragraph);
    }
  }

  #setSort(sort) {
    this.#sort = sort;
    document.querySelector('[aria-sort]')?.removeAttribute('aria-sort');
    if (sort) $(`[data-sort="${sort.replace('-', '')}"]`).ariaSort = sort.startsWith('-') ? 'descending' : 'ascending';
  }

  async #sortBy(heading) {
    if (this.#shown && !await this.#affordable()) return;
    const field = heading.dataset.sort;
    const sort = this.#sort === field ? `-${field}` : field;
    const shown = this.#shown;
    this.#setSort(sort);
    if (!shown) return;
    await this.#addPage(Object.assign(shown, { next: undefined })).catch(error => {
      if (shown === this.#shown && sort === this.#sort) { // the rows are as they were
        this.#setSort(shown.listed.sort);
        shown.next = shown.listed.next;
      }
      throw error;
    });
  }

  #present(shown, fit) {
    const { overview } = shown;
    if (fit && overview.extent) this.chart.fit(overview.extent.map(Number));
    this.#shown = shown;
    this.chart.show({ records: overview });
    this.form.suggest(overview.species);
    const unplaced = overview.count - overview.placed;
    const notes = [shown.note, describeAbsences(shown.filter), unplaced && `${unplaced.toLocaleString('en')} without a place`,
      `root ${overview.root.slice(0, 10)}`, ...caveatsOf(overview)];
    this.#say(el('strong', {}, count(overview.count, 'record')), el('small', { title: `Root ${overview.root}` }, notes.filter(Boolean).join(' · ')));
    this.chart.onMove();
  }

  #say(...content) {
    $('#summary').className = '';
    $('#summary').replaceChildren(...content);
    $('#refresh').hidden = true;
    $('#advice').replaceChildren();
    $('#map-note').textContent = '';
    this.#mark();
  }

  /** Dims what is on show, and offers nothing to be done with it, unless it answers what the form says. */
  #mark() {
    const current = Boolean(this.#shown) && this.form.says(this.#shown.filter);
    $('#uses').disabled = !current;
    $('#outdated').hidden = current || !this.#shown;
    $('#results').classList.toggle('old', !current);
  }

  /** Ends the search, so that no refresh brings it back. */
  forget(reason) {
    this.stop();
    this.filter = undefined;
    this.#clear(reason);
  }

  #clear(reason) {
    this.#shown = undefined;
    this.#say(reason);
    $('#rows').replaceChildren();
    $('#more-rows').hidden = true;
    this.chart.show({ records: undefined });
  }

  // Density is drawn anew for what is in sight, down to single points.
  async #refine() {
    this.#zoom.abort();
    $('#map-note').textContent = '';
    if (!this.#shown?.overview.cells.length) return;
    const { filter, root, overview } = this.#shown;
    const { box, cell } = this.chart.view;
    if (cell === Number(overview.cell)) return this.chart.show({ records: overview });
    const { signal } = this.#zoom = new AbortController();
    const margin = box.map((edge, i) => edge + (i < 2 ? -cell : cell));
    const bbox = partInView(filter.bbox, margin);
    if (!bbox) return;
    $('#map-note').textContent = 'Loading this part of the map…';
    const records = await api.get('map', { ...filter, root, cell, bbox }, signal).catch(error => ({ error }));
    if (signal.aborted) return;
    this.chart.show({ records: records.error ? overview : records });
    $('#map-note').textContent = records.error
      ? `Only a coarse overview: the detail ${records.error.code === 'unreachable' ? 'is not aboard' : 'could not be read'}.` : '';
  }

  async #addPage(shown) {
    const { filter, root, next: after, signal } = shown;
    const sort = this.#sort;
    const page = await api.get('query', { ...filter, root, after, fields, limit: pageSize, sort }, signal);
    if (sort !== this.#sort) return this.#addPage(Object.assign(shown, { next: undefined }));
    if (after && after !== shown.next) return; // the list has begun again meanwhile
    if (!after) $('#scroller').scrollTop = 0;
    const focused = $('#rows :focus')?.dataset.id;
    $('#rows')[after ? 'append' : 'replaceChildren'](...page.records.map(record => this.#row(record)));
    if (focused) restoreFocus([...$('#rows').children].find(row => row.dataset.id === focused), $('#rows').firstChild);
    Object.assign(shown, { next: page.next, listed: { sort, next: page.next } });
    $('#more-rows').hidden = !page.next;
  }

  #row(r) {
    const [least, most, only] = depthFields.map(name => plain(r[name]));
    const depths = [...new Set([least, most].filter(Boolean))].join('–') || only;
    const open = () => this.onRecord(r.occurrenceID);
    const row = el('tr', { tabIndex: 0, onclick: open },
      ...[r.scientificName, r.eventDate].map(value => el('td', {}, plain(value))),
      ...[r.decimalLatitude, r.decimalLongitude, depths, r.individualCount].map(value => el('td', { className: 'number' }, plain(value))),
      el('td', { title: r.occurrenceID }, r.occurrenceID));
    row.dataset.id = r.occurrenceID;
    onEnter(row, open);
    return row;
  }

  async #report() {
    const [kind, { filter, root, overview }] = [$('#reports').value, this.#shown];
    $('#reports').value = '';
    if (!['flaws', 'credits'].includes(kind) || await this.#affordable()) {
      reports[kind]({ ...filter, root }, overview, id => this.onRecord(id), other => this.form.search(other, { asked: true }));
    }
  }

  async #download() {
    const [format, shown] = [$('#download').value, this.#shown];
    $('#download').value = '';
    if (await this.#affordable()) await download(shown, format);
  }
}
