// Conflicts: their count in the header, and a dialog with the values side by side.
import * as api from './api.js';
import { $, busy, count, el, when } from './dom.js';
import { plain } from './exact.js';

const pageSize = 20;

export class Conflicts {
  onResolved = () => {};
  #latest = 0; // of the requests, which may be answered out of order

  constructor() {
    $('#show-conflicts').onclick = () => {
      $('#conflicts').showModal();
      this.refresh({ redraw: true });
    };
  }

  /** An open dialog is redrawn only on request, so that no button moves from under a finger. */
  async refresh({ redraw = false } = {}) {
    const request = ++this.#latest;
    const button = $('#show-conflicts');
    try {
      const answer = await api.get('conflicts', { limit: pageSize, timeout: '5s' });
      if (request === this.#latest) Object.assign(button, { hidden: !answer.count, textContent: count(answer.count, 'conflict') });
      if (redraw) this.#list(answer);
    } catch (error) {
      // Not knowing must not look like having none.
      if (request === this.#latest) Object.assign(button, { hidden: false, textContent: 'Conflicts unknown' });
      $('#conflicts .error').textContent = error.message;
    }
  }

  #list({ conflicts, count: total }) {
    const rest = total - conflicts.length;
    $('#conflicts .error').textContent = '';
    $('#conflict-list').replaceChildren(...conflicts.map(conflict => this.#card(conflict)),
      ...!total || rest ? [el('p', { className: 'conflict' }, total ? `${count(rest, 'more conflict')} will follow.` : 'No conflicts are left.')] : []);
  }

  #card({ id, field, values }) {
    const about = el('p', { className: 'id' }, id);
    api.get('record', { id, timeout: '2s' }).then(
      ({ doc }) => about.prepend([doc.scientificName, doc.eventDate, ''].filter(v => v != null).map(plain).join(' · ')),
      () => {}); // the id alone will do
    return el('section', { className: 'conflict' },
      el('h3', {}, field === '_deleted' ? 'Deleted in one place, corrected in another' : field), about,
      el('div', { className: 'sides' }, ...values.map((side, i) => this.#side(id, field, side, i === 0))));
  }

  #side(id, field, { value, writer, time }, shownNow) {
    const deletion = field === '_deleted';
    const choose = el('button', { className: 'primary' }, 'Choose this');
    choose.onclick = busy(choose, async () => {
      await api.post('resolve', { id, field, value: deletion ? value === true : value });
      await this.refresh({ redraw: true });
      this.onResolved();
    }, error => { $('#conflicts .error').textContent = error.message; });
    const text = deletion ? (value === true ? 'Delete the record' : 'Keep the record') : value === null ? '(cleared)' : plain(value);
    return el('div', { className: 'side' }, el('div', { className: 'value' }, text),
      el('div', { className: 'id' }, when(time), shownNow ? ' · shown now' : '', el('br', {}), `Writer ${writer}`), choose);
  }
}
