// Searches that the page proposes: one to open on, and others in place of one that found nothing.
import * as api from './api.js';
import { ask, bytes, count } from './dom.js';
import { isAllTaxa } from './filter.js';

const unasked = 20_000; // records, some 2 MB, that may be read without the user asking
export const askAbove = 100_000; // records, some 10 MB, that a report or a download may read unasked
const timeout = '2s'; // for advice, which the user can do without
const day = 86_400_000;
export const without = (filter, ...names) => Object.fromEntries(Object.entries(filter).filter(([name]) => !names.includes(name)));

/** Asks before the whole of a search is read, if that would download much. */
export async function affordable(filter, signal) {
  // Only a search that isn't aboard needs a station to be measured. If that fails, the search itself will say so.
  const size = await api.get('measure', filter, signal).catch(error => {
    if (error.code !== 'unreachable') throw error;
  });
  return !(size?.records > askAbove) || size.aboard ||
    ask(`This reads up to ${count(size.records, 'record')}, and may download ${bytes(size.bytes)}.`, 'Go on');
}

/** Tells whether a search may be read for advice, which nobody has asked for. */
export async function costsLittle(filter, signal) {
  const size = await api.get('measure', { ...filter, timeout }, signal);
  return size.records <= (size.aboard ? 50 : 1) * unasked;
}

/** Returns the search to open on: what is sure to be aboard, or else everything if that is little, or else the newest records. */
export async function opening(kept, signal) {
  const last = kept.findLast(filter => !isAllTaxa(filter));
  if (last) return { filter: last };
  const all = await api.get('measure', {}, signal);
  if (all.records <= (all.aboard ? 50 : 5) * unasked) return { filter: {} };
  // Bisect for a day since which there are a few thousand. Measuring downloads no records.
  let [early, late] = [Date.UTC(1900) / day, Math.ceil(Date.now() / day) + 1];
  const since = days => ({ from: new Date(days * day).toISOString().slice(0, 10) });
  while (late - early > 1) {
    const middle = Math.floor((early + late) / 2);
    const { records } = await api.get('measure', since(middle), signal);
    if (records > unasked) early = middle;
    else if (late = middle, records > unasked / 5) break;
  }
  return { filter: since(late), note: 'The atlas is large, so these are its newest records.' };
}

/** Yields the names in each kept area, and then in the whole atlas if that costs little. */
export async function* names(kept) {
  for (const filter of [...kept, {}]) {
    if (!await costsLittle(filter)) continue;
    const { checklist } = await api.get('checklist', { ...filter, timeout });
    yield checklist.map(line => line.scientificName);
  }
}

/** Yields [what differs, filter, count] for each search near an empty one that finds something and costs little. */
export async function* alternatives(filter, knownNames, signal) {
  const { species = [], taxon = [] } = filter;
  const typed = [...species, ...taxon].filter(name => !knownNames.includes(name));
  const alike = knownNames.filter(name => typed.some(other => distance(name.toLowerCase(), other.toLowerCase()) <= 2)).slice(0, 3);
  const nearby = [
    ...alike.map(name => [`Spelled “${name}”`, { ...without(filter, 'taxon', 'stated_only'), species: [name] }]),
    species.length && !taxon.length && ['As a group, in any case and with any author', { ...without(filter, 'species'), taxon: species }],
    filter.absences !== 'include' && [filter.absences === 'only' ? 'With presences' : 'With absences', { ...filter, absences: 'include' }],
    ...[['At any date', 'from', 'to'], ['Anywhere', 'bbox', 'wkt'], ['At any depth', 'min_depth', 'max_depth'], ['Without the conditions', 'where'],
      ['In any data set', 'dataset'], ['Of any event', 'event'], ['Of any species', 'species', 'taxon', 'stated_only']]
      .map(([text, ...names]) => names.some(name => filter[name]) && [text, without(filter, ...names)]),
  ];
  for (const [text, other] of nearby.filter(Boolean)) {
    try {
      if (!await costsLittle(other, signal)) continue;
      const found = await api.get('map', { ...other, cell: 360, timeout }, signal);
      if (found.count) yield [text, other, found.count];
    } catch (error) {
      if (error.code !== 'unreachable' && error.code !== 'bad_input') throw error; // as a group, a misspelt name may be ambiguous
    }
  }
}

// distance counts the letters to insert, drop or change.
function distance(a, b) {
  if (Math.abs(a.length - b.length) > 2) return Infinity;
  let row = Array.from({ length: b.length + 1 }, (_, j) => j);
  for (let i = 0; i < a.length; i++) {
    const above = row;
    row = [i + 1];
    for (let j = 0; j < b.length; j++) row.push(Math.min(above[j] + (a[i] !== b[j]), above[j + 1] + 1, row[j] + 1));
  }
  return row.at(-1);
}
