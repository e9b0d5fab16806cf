// The search form. Its state is a filter as the API spells it, so that a kept
// filter from the command line, with parts that the form lacks, still loads.
import { describePolygon } from './area.js';
import { describeBox } from './box.js';
import { $, el, options } from './dom.js';
import { depth, depthFields, fieldMeant } from './fields.js';
import { restoreFocus } from './focus.js';

const lists = ['species', 'taxon', 'dataset', 'where'];
const texts = ['event', 'min_depth', 'max_depth'];
const formParts = [...lists, ...texts, 'bbox', 'wkt', 'from', 'to', 'absences'];
const missing = '_missing=';
const describeCondition = text => text.startsWith(missing) ? `lacks ${text.slice(missing.length)}` : text;
const maxNames = 5000;
const otherParts = filter => Object.keys(filter).filter(name => !formParts.includes(name));
const partsInWords = new Map([['stated_only', 'only records that name the group'], ['aboard', 'only what is aboard']]);
const describePart = (name, value) => partsInWords.get(name) ?? `${name.replace('_', ' ')} ${value}`;

const absencesInWords = new Map([['exclude', 'absences left out'], ['only', 'only absences']]);
export const describeAbsences = filter => absencesInWords.get(filter.absences);

/** The conditions that a record lacks what was typed. Quotes stay, as they have the peer take the name as it is spelled too. */
function lacking(typed) {
  const field = fieldMeant(typed);
  return (field === depth ? depthFields : [/^["“]/.test(typed) ? `"${field}"` : field]).map(name => missing + name);
}

/** Returns the fields that a search's records are to lack, and the search without those conditions. */
export function lackedIn({ missing: named, where = [], ...filter }) {
  const isLack = text => text.startsWith(missing);
  const fields = [...where.filter(isLack).map(text => text.slice(missing.length)), ...named ? [named] : []];
  return { fields, rest: { ...filter, where: where.filter(text => !isLack(text)) } };
}

const describeArea = ({ bbox, wkt }) => [bbox && describeBox(bbox), wkt && describePolygon(wkt)].filter(Boolean).join(' · ');

function describeDepths({ min_depth: least, max_depth: most }) {
  if (least && most) return `at a depth of ${least === most ? least : `${least} to ${most}`} m`;
  return (least || most) && `at a depth of ${least || most} m or ${least ? 'more' : 'less'}`;
}

export function describeFilter(f) {
  if (isAllTaxa(f)) return 'The whole classification';
  const parts = [f.species?.join(' or '), f.taxon?.join(' or '), describeArea(f), f.from && `from ${f.from}`, f.to && `before ${f.to}`,
    describeDepths(f), f.dataset && `data set ${f.dataset.join(' or ')}`, f.event && `event ${f.event}`, ...f.where?.map(describeCondition) ?? [],
    ...otherParts(f).map(name => describePart(name, f[name]))];
  return [parts.filter(Boolean).join(' · ') || 'Everything', describeAbsences(f)].filter(Boolean).join(' · ');
}

/** Tells the filter that `taxa keep` keeps, which has no records. */
export const isAllTaxa = f => f.id_from === '\u{10FFFF}taxon:';

/** Reads a search from the page's address, which spells it as the API does. */
export function filterInAddress() {
  const params = new URLSearchParams(location.hash.slice(1));
  return params.size ? Object.fromEntries([...params].map(([name, value]) => [name, lists.includes(name) ? params.getAll(name) : value])) : undefined;
}

export class FilterForm {
  onReset = () => {};
  names = []; // that this browser has met, the latest first
  onSearch = () => {};
  onEdit = () => {};
  onFirstTyping = () => {};
  #filter = {};
  #drawing;

  constructor(chart) {
    this.chart = chart;
    $('#search').onsubmit = event => {
      event.preventDefault();
      this.#change({});
    };
    $('#reset').onclick = () => this.onReset();
    $('#absences').onchange = () => this.#change({});
    this.suggest(JSON.parse(localStorage.getItem('names')) ?? []);
    $('#search').addEventListener('input', () => this.onFirstTyping(), { once: true });
    $('#clear-area').onclick = () => this.#change({ bbox: '', wkt: '' });
    $('#search-aboard').onclick = () => this.#change({ aboard: true });
    $('#draw').onclick = () => this.#draw();
    for (const name of ['from', 'to']) $(`#${name}`).oninput = ({ target }) => { this.#filter[name] = target.value; };
    // A date that is half typed causes no input event.
    for (const type of ['input', 'keyup', 'focusout']) $('#search').addEventListener(type, () => this.onEdit());
    addEventListener('keydown', event => event.key === 'Escape' && this.#drawing?.abort());
  }

  /** What the form says now, a name or a condition still being typed included. */
  get filter() {
    const withTyped = name => [...new Set([...this.#filter[name] ?? [], ...[$(`#${name}`).value.trim()].filter(Boolean)])];
    const filter = { ...this.#filter, ...Object.fromEntries(lists.map(name => [name, withTyped(name)])),
      ...Object.fromEntries(texts.map(name => [name, $(`#${name}`).value.trim()])), absences: $('#absences').value };
    const lacked = $('#missing').value.trim();
    if (lacked) filter.where = [...new Set([...filter.where, ...lacking(lacked)])];
    filter.stated_only = filter.taxon.length > 0 && String(filter.stated_only) === 'true';
    filter.aboard = String(filter.aboard) === 'true';
    return Object.fromEntries(Object.entries(filter).filter(([, value]) => value === true || value?.length));
  }

  /** The filter to keep or to fetch. Absences come aboard with the rest, whichever are shown. */
  get scope() {
    const { absences, aboard, ...scope } = this.filter;
    return scope;
  }

  /** Tells whether the form spells out just this filter. */
  says(filter) {
    const spelling = f => JSON.stringify(f, Object.keys(f).sort());
    return !$('#search :invalid') && spelling(this.filter) === spelling(filter);
  }

  /** Points out a date that is half typed or doesn't exist, which would otherwise read as no date. */
  check() { return $('#search').reportValidity(); }

  search(filter, how) {
    this.show(filter);
    this.onSearch(this.filter, how);
  }

  /** Searches for what the page has chosen. If the user has begun to type meanwhile, the form keeps that. */
  propose(filter, how) {
    if (this.blank) this.search(filter, how);
    else this.onSearch({ absences: 'exclude', ...filter }, how);
  }

  get blank() { return this.says({ absences: 'exclude' }); }

  show(filter) {
    this.#filter = { ...filter };
    for (const name of [...lists, 'missing']) $(`#${name}`).value = '';
    for (const name of texts) $(`#${name}`).value = filter[name] ?? '';
    $('#absences').value = filter.absences ?? 'exclude';
    this.#render();
  }

  /** Offers more names while one is typed, from now on. */
  suggest(names) {
    this.names = [...new Set([...names, ...this.names])].slice(0, maxNames);
    localStorage.setItem('names', JSON.stringify(this.names));
    const offer = (id, values) => $(id).replaceChildren(...options([...new Set(values)].sort()));
    offer('#known-species', this.names);
    offer('#known-groups', this.names.map(name => name.split(' ')[0]));
  }

  #change(parts) { if (this.check()) this.search({ ...this.filter, ...parts }, { asked: true }); }

  async #draw() {
    if (this.#drawing) return this.#drawing.abort();
    this.#drawing = new AbortController();
    $('#draw').ariaPressed = 'true';
    const bbox = await this.chart.drawArea(this.#drawing.signal);
    $('#draw').ariaPressed = 'false';
    this.#drawing = undefined;
    if (bbox) this.#change({ bbox, wkt: '' });
  }

  #render() {
    const f = this.filter;
    const chip = (text, without) => el('button', { type: 'button', title: 'Remove', onclick: () => this.#change(without) }, text, ' ×');
    $('#area').value = describeArea(f) || 'Anywhere';
    $('#clear-area').hidden = !f.bbox && !f.wkt;
    $('#chips').replaceChildren(
      ...['species', 'taxon'].flatMap(part => (f[part] ?? []).map(name =>
        chip(el('i', {}, part === 'taxon' ? `all ${name}` : name), { [part]: f[part].filter(other => other !== name) }))),
      ...otherParts(f).map(name => chip(describePart(name, f[name]), { [name]: '' })));
    $('#conditions').replaceChildren(...['dataset', 'where'].flatMap(part => (f[part] ?? []).map(text =>
      chip(part === 'dataset' ? `data set ${text}` : describeCondition(text), { [part]: f[part].filter(other => other !== text) }))));
    for (const name of ['from', 'to']) $(`#${name}`).value = f[name] ? `${f[name]}-01-01`.slice(0, 10) : ''; // "2020" is 2020-01-01
    this.chart.show({ area: f });
    restoreFocus(); // from a chip that is gone
    this.onEdit();
  }
}
