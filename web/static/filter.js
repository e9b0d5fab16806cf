// The search form. Its state is a filter as the API spells it, so that a kept
// filter from the command line, with parts that the form lacks, still loads.
import { describeBox } from './box.js';
import { $, el } from './dom.js';

const formParts = ['species', 'bbox', 'from', 'to', 'where'];
const otherParts = filter => Object.keys(filter).filter(name => !formParts.includes(name));
const describePart = (name, value) => name === 'wkt' ? 'inside a polygon' : `${name.replace('_', ' ')} ${value}`;

export function describeFilter(f) {
  const parts = [f.species?.join(' or '), f.bbox && describeBox(f.bbox), f.from && `from ${f.from}`, f.to && `before ${f.to}`,
    ...f.where ?? [], ...otherParts(f).map(name => describePart(name, f[name]))];
  return parts.filter(Boolean).join(' · ') || 'Everything';
}

export class FilterForm {
  onSearch = () => {};
  #filter = {};
  #drawing;

  constructor(chart) {
    this.chart = chart;
    $('#search').onsubmit = event => {
      event.preventDefault();
      this.#change({});
    };
    $('#reset').onclick = () => this.search({});
    $('#clear-area').onclick = () => this.#change({ bbox: '' });
    $('#draw').onclick = () => this.#draw();
    for (const name of ['from', 'to']) $(`#${name}`).onchange = ({ target }) => { this.#filter[name] = target.value; };
    addEventListener('keydown', event => event.key === 'Escape' && this.#drawing?.abort());
  }

  /** What the form says now, a name or a condition still being typed included. */
  get filter() {
    const withTyped = name => [...new Set([...this.#filter[name] ?? [], ...[$(`#${name}`).value.trim()].filter(Boolean)])];
    const filter = { ...this.#filter, species: withTyped('species'), where: withTyped('where') };
    return Object.fromEntries(Object.entries(filter).filter(([, value]) => value?.length));
  }

  /** Points out a date that is half typed or doesn't exist, which would otherwise read as no date. */
  check() { return $('#search').reportValidity(); }

  search(filter) {
    this.#filter = { ...filter };
    $('#species').value = $('#where').value = '';
    this.#render();
    this.onSearch(this.filter);
  }

  /** Offers more names while one is typed. */
  suggest(names) {
    const known = new Set([...$('#known-species').options].map(option => option.value));
    $('#known-species').append(...names.filter(name => !known.has(name)).map(value => el('option', { value })));
  }

  #change(parts) { if (this.check()) this.search({ ...this.filter, ...parts }); }

  async #draw() {
    if (this.#drawing) return this.#drawing.abort();
    this.#drawing = new AbortController();
    $('#draw').ariaPressed = 'true';
    const bbox = await this.chart.drawArea(this.#drawing.signal);
    $('#draw').ariaPressed = 'false';
    this.#drawing = undefined;
    if (bbox) this.#change({ bbox });
  }

  #render() {
    const f = this.filter;
    const chip = (text, without) => el('button', { type: 'button', title: 'Remove', onclick: () => this.#change(without) }, text, ' ×');
    $('#area').value = f.bbox ? describeBox(f.bbox) : 'Anywhere';
    $('#clear-area').hidden = !f.bbox;
    $('#chips').replaceChildren(
      ...(f.species ?? []).map(name => chip(el('i', {}, name), { species: f.species.filter(other => other !== name) })),
      ...otherParts(f).map(name => chip(describePart(name, f[name]), { [name]: '' })));
    $('#conditions').replaceChildren(...(f.where ?? []).map(text => chip(text, { where: f.where.filter(other => other !== text) })));
    for (const name of ['from', 'to']) $(`#${name}`).value = f[name] ? `${f[name]}-01-01`.slice(0, 10) : ''; // "2020" is 2020-01-01
    this.chart.show({ area: f.bbox });
  }
}
