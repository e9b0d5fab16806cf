// Conflicts: their count in the header, and a dialog with the values side by side.
import * as api from './api.js';
import { $, age, ask, author, busy, complainIn, count, el, unseen, when } from './dom.js';
import { plain } from './exact.js';
import { coordinates, describePosition } from './fields.js';
import { isMeasurements, measurementTable } from './measurements.js';
import { flawsOfChoice } from './warnings.js';

const pageSize = 20;
const complain = complainIn('#conflicts .error');

export class Conflicts {
  onResolved = () => {};
  mayWrite = true;
  #latest = 0; // of the requests, which may be answered out of order
  #latestList = 0; // of those that redraw the dialog
  #skip = 0; // conflicts before the page that is shown

  constructor() {
    $('#show-conflicts').onclick = () => {
      $('#conflicts').showModal();
      this.#turnTo(0);
    };
  }

  /** An open dialog is redrawn only on request, so that no button moves from under a finger. */
  async refresh({ redraw = false } = {}) {
    const request = ++this.#latest;
    if (redraw) this.#latestList = request;
    const button = $('#show-conflicts');
    try {
      const limit = redraw ? pageSize : 1;
      const answer = await api.get('conflicts', { limit, skip: this.#skip, partial: true, choices: true });
      const label = !answer.unseen
        ? count(answer.count, 'conflict')
        : answer.count
          ? `At least ${count(answer.count, 'conflict')}`
          : 'Conflicts unknown';
      if (request === this.#latest)
        Object.assign(button, { hidden: !answer.count && !answer.unseen, textContent: label });
      if (redraw) await this.#list(answer, request);
    } catch (error) {
      // Not knowing must not look like having none.
      if (request === this.#latest) Object.assign(button, { hidden: false, textContent: 'Conflicts unknown' });
      complain(error);
    }
  }

  async #turnTo(skip) {
    this.#skip = skip;
    await this.refresh({ redraw: true });
    $('#conflicts').scrollTop = 0;
  }

  async #list(answer, request) {
    if (this.#skip && !answer.conflicts.length) return this.#turnTo(Math.max(0, this.#skip - pageSize));
    const of = id => answer.conflicts.filter(conflict => conflict.id === id);
    const ids = new Set(answer.conflicts.map(({ id }) => id));
    const cards = await Promise.all([...ids].map(id => this.#cards(id, of(id))));
    if (request !== this.#latestList) return;
    $('#conflicts .error').textContent = '';
    $('#conflict-list').replaceChildren(unseen(answer), age(answer), ...cards.flat(), this.#footer(answer));
  }

  #footer(answer) {
    if (!answer.count)
      return el(
        'p',
        { className: 'conflict' },
        answer.unseen ? 'No record aboard has a conflict.' : 'No conflicts are left.',
      );
    const end = this.#skip + answer.conflicts.length;
    const turn = (text, skip, disabled) => el('button', { disabled, onclick: () => this.#turnTo(skip) }, text);
    return answer.count === answer.conflicts.length
      ? ''
      : el(
          'div',
          { className: 'conflict row pages' },
          turn('Previous', Math.max(0, this.#skip - pageSize), !this.#skip),
          turn('Next', end, end >= answer.count),
          el('p', {}, `${this.#skip + 1} to ${end} of ${count(answer.count, 'conflict')}`),
        );
  }

  // Only the conflicts of one record come with the value before them, their edits combined, and their positions.
  async #cards(id, listed) {
    const { conflicts: all } = await api
      .get('conflicts', { id, root: listed[0].root, partial: true })
      .catch(() => ({ conflicts: [] }));
    const detailed = [...all, ...listed.filter(({ field }) => !all.some(conflict => conflict.field === field))];
    const isCoordinate = ({ field }) => coordinates.includes(field);
    const others = listed
      .filter(conflict => !isCoordinate(conflict))
      .map(({ field }) => detailed.find(conflict => conflict.field === field));
    // Any edit would keep a record that was also deleted, so the peer takes that choice first.
    const deleted = detailed.some(isDeletion);
    return [
      ...others.filter(isDeletion).map(conflict => this.#fieldCard(conflict)),
      ...[
        ...others.filter(conflict => !isDeletion(conflict)).map(conflict => this.#fieldCard(conflict)),
        ...(listed.some(isCoordinate) ? [this.#positionCard(detailed.filter(isCoordinate))] : []),
      ].map(card => (deleted ? postponed(card) : card)),
    ];
  }

  #fieldCard({ id, field, root, values, before, combined }) {
    const show = value => {
      if (field === '_deleted') return value === true ? 'Delete the record' : 'Keep the record';
      if (field !== 'measurements' || !isMeasurements(value)) return value === null ? '(empty)' : plain(value);
      return measurementTable(value, isMeasurements(before) ? before : value);
    };
    const button = (verb, value) =>
      this.#button(verb, { id, field, root, value: field === '_deleted' ? value === true : value });
    const was =
      before === undefined || field === '_deleted'
        ? ''
        : isMeasurements(before)
          ? el('details', {}, el('summary', {}, 'Before'), show(before))
          : el('p', {}, 'Before: ', el('strong', {}, show(before)));
    return card(
      id,
      recordOf(id, root),
      field === '_deleted' ? 'Deleted or undone in one place, corrected in another' : field,
      was,
      combined
        ? sides([side(show(combined), [el('strong', {}, 'Both edits combined')], button('Keep both edits', combined))])
        : '',
      sides(values.map((value, i) => side(show(value.value), byline(value, !i), button('Choose this', value.value)))),
    );
  }

  /** One choice for the conflicts of latitude and longitude, among the positions that somebody reported. */
  #positionCard(conflicts) {
    const { id, root } = conflicts[0];
    const reports = new Map();
    for (const { field, values } of conflicts) {
      for (const value of values) {
        const text = value.position ? describePosition(value.position) : `${field} ${plain(value.value)}`;
        reports.set(`${value.writer} ${text}`, { ...value, text });
      }
    }
    const record = recordOf(id, root);
    const choices = [...reports.values()].map(report => {
      const about = byline(report, false);
      record.then(doc => doc && describePosition(doc) === report.text && about[1].append(' · shown now'));
      return side(
        report.text,
        about,
        report.position
          ? this.#button('Choose this', { id, root, position: report.position })
          : el(
              'p',
              { className: 'advice' },
              'Its other coordinate is out of reach. Try again in port, or edit the record.',
            ),
      );
    });
    return card(id, record, 'Latitude and longitude', sides(choices));
  }

  #button(verb, resolution) {
    const choose = el('button', { className: 'primary', hidden: !this.mayWrite }, verb);
    choose.onclick = busy(
      choose,
      async () => {
        const flaws = await flawsOfChoice(resolution);
        if (flaws.length && !(await ask(flaws.join('\n'), 'Choose it anyway'))) return;
        await api.post('resolve', resolution);
        await this.refresh({ redraw: true });
        this.onResolved();
      },
      complain,
    );
    return choose;
  }
}

// If it can't be read, the id alone will do.
const recordOf = (id, root) => api.get('record', { id, root, timeout: '2s' }).then(({ doc }) => doc, () => {});

function card(id, record, title, ...content) {
  const about = el('p', { className: 'id' }, id);
  const describe = doc => [doc.scientificName, doc.eventDate, ''].filter(v => v != null).map(plain).join(' · ');
  record.then(doc => doc && about.prepend(describe(doc)));
  return el('section', { className: 'conflict' }, el('h3', {}, title), about, ...content);
}

const isDeletion = ({ field }) => field === '_deleted';

function postponed(card) {
  card.querySelectorAll('button').forEach(button => (button.disabled = true));
  card.lastChild.before(el('p', { className: 'advice' }, 'First choose whether to keep this record or to delete it.'));
  return card;
}

const sides = choices => el('div', { className: 'sides' }, ...choices);
const side = (value, about, button) =>
  el('div', { className: 'side' }, el('div', { className: 'value' }, value), el('div', {}, ...about), button);
const byline = (value, shown) => [
  el('strong', {}, value.yours ? 'Yours' : author(value)),
  el('div', { className: 'id' }, when(value.time), shown ? ' · shown now' : ''),
];
