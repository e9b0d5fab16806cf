// Conflicts: their count in the header, and a dialog with the values side by side.
import * as api from './api.js';
import { $, age, author, busy, count, el, unseen, when } from './dom.js';
import { plain } from './exact.js';
import { isMeasurements, measurementTable } from './measurements.js';

const pageSize = 20;

export class Conflicts {
  onResolved = () => {};
  #latest = 0; // of the requests, which may be answered out of order
  #latestList = 0; // of those that redraw the dialog

  constructor() {
    $('#show-conflicts').onclick = () => {
      $('#conflicts').showModal();
      this.refresh({ redraw: true });
    };
  }

  /** An open dialog is redrawn only on request, so that no button moves from under a finger. */
  async refresh({ redraw = false } = {}) {
    const request = ++this.#latest;
    if (redraw) this.#latestList = request;
    const button = $('#show-conflicts');
    try {
      const answer = await api.get('conflicts', { limit: redraw ? pageSize : 1, partial: true });
      const label = !answer.unseen ? count(answer.count, 'conflict') : answer.count ? `At least ${count(answer.count, 'conflict')}` : 'Conflicts unknown';
      if (request === this.#latest) Object.assign(button, { hidden: !answer.count && !answer.unseen, textContent: label });
      if (redraw) await this.#list(answer, request);
    } catch (error) {
      // Not knowing must not look like having none.
      if (request === this.#latest) Object.assign(button, { hidden: false, textContent: 'Conflicts unknown' });
      $('#conflicts .error').textContent = error.message;
    }
  }

  async #list(answer, request) {
    // Only the conflicts of one record come with the value before them, and with their edits combined.
    const detailed = conflict => api.get('conflicts', { id: conflict.id })
      .then(one => one.conflicts.find(({ field }) => field === conflict.field) ?? conflict, () => conflict);
    const [conflicts, total] = [await Promise.all(answer.conflicts.map(detailed)), answer.count];
    if (request !== this.#latestList) return;
    const rest = total - conflicts.length;
    $('#conflicts .error').textContent = '';
    $('#conflict-list').replaceChildren(unseen(answer), age(answer), ...conflicts.map(conflict => this.#card(conflict)),
      ...!total || rest ? [el('p', { className: 'conflict' }, total ? `${count(rest, 'more conflict')} will follow.` : answer.unseen ? 'No record aboard has a conflict.' : 'No conflicts are left.')] : []);
  }

  #card({ id, field, root, values, before, combined }) {
    const about = el('p', { className: 'id' }, id);
    api.get('record', { id, timeout: '2s' }).then(
      ({ doc }) => about.prepend([doc.scientificName, doc.eventDate, ''].filter(v => v != null).map(plain).join(' · ')),
      () => {}); // the id alone will do
    const show = value => field === '_deleted' ? (value === true ? 'Delete the record' : 'Keep the record')
      : value === null ? '(empty)' : field === 'measurements' && isMeasurements(value) ? measurementTable(value, isMeasurements(before) ? before : value) : plain(value);
    const choice = (value, verb, ...about) => el('div', { className: 'side' }, el('div', { className: 'value' }, show(value)), el('div', {}, ...about),
      this.#button(verb, { id, field, root, value: field === '_deleted' ? value === true : value }));
    const sides = values.map((side, i) => choice(side.value, 'Choose this', el('strong', {}, side.yours ? 'Yours' : author(side)),
      el('div', { className: 'id' }, when(side.time), i ? '' : ' · shown now')));
    const was = before === undefined || field === '_deleted' ? '' : isMeasurements(before)
      ? el('details', {}, el('summary', {}, 'Before'), show(before)) : el('p', {}, 'Before: ', el('strong', {}, show(before)));
    return el('section', { className: 'conflict' }, el('h3', {}, field === '_deleted' ? 'Deleted in one place, corrected in another' : field), about, was,
      combined ? el('div', { className: 'sides' }, choice(combined, 'Keep both edits', el('strong', {}, 'Both edits combined'))) : '', el('div', { className: 'sides' }, ...sides));
  }

  #button(verb, resolution) {
    const choose = el('button', { className: 'primary' }, verb);
    choose.onclick = busy(choose, async () => {
      await api.post('resolve', resolution);
      await this.refresh({ redraw: true });
      this.onResolved();
    }, error => { $('#conflicts .error').textContent = error.message; });
    return choose;
  }
}
