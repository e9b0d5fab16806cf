// What the page knows of a record's fields: their labels, and how their values are read from what is typed.
import { degrees } from './degrees.js';
import { Exact, isNumeral, parse, plain } from './exact.js';

export const labels = new Map([
  ['scientificName', 'Species'],
  ['eventDate', 'Date and time (UTC)'],
  ['decimalLatitude', 'Latitude'],
  ['decimalLongitude', 'Longitude'],
  ['individualCount', 'Count'],
  ['occurrenceRemarks', 'Remarks'],
]);
export const labelOf = name => labels.get(name) ?? name;

/** Stands for a record's depths, in whichever of these fields it has them. */
export const depth = '_depth';
export const depthFields = ['minimumDepthInMeters', 'maximumDepthInMeters', 'depth'];

/** Returns the field, or `depth`, that the page heads or offers by a name, whatever its case and punctuation. */
function fieldCalled(name, others = []) {
  const letters = text => text.toLowerCase().replace(/[^\p{L}\p{N}]/gu, '');
  const headings = [...document.querySelectorAll('[data-sort]')].map(th => [th.dataset.sort, th.textContent]);
  const known = [...headings, ...labels].flatMap(([field, label]) => [[field, label], [field, field]]);
  const offered = [...[...document.querySelectorAll('#usual-fields option')].map(option => option.value), ...others];
  return [...known, ...offered.map(field => [field, field])].find(([, label]) => letters(label) === letters(name))?.[0];
}

/**
 * Reads the name of a field, in any form of the page. It may give `depth`. One of the `own` fields of the records at hand,
 * or one in quotes, is meant as it is spelled.
 */
export function fieldMeant(typed, own = []) {
  const name = typed.trim();
  const quoted = name.match(/^["“](.+)["”]$/)?.[1];
  if (quoted || !name || name.startsWith('_') || own.includes(name)) return quoted ?? name;
  return fieldCalled(name, own) ?? name;
}

/** Likewise, where it must be one field. */
export function oneField(typed, own) {
  const [name, field] = [typed.trim(), fieldMeant(typed, own)];
  if (field !== depth || name === depth) return field;
  throw new Error(`Name ${depthFields[0]} or ${depthFields[1]}, as the table shows both. For a field called “${name}”, put that in quotes.`);
}

/** Says that a name was not taken as it was typed, if so. */
export const takenFor = (typed, field) =>
  typed.replace(/^\s*["“]?|["”]?\s*$/g, '') === field ? '' : `“${typed.trim()}” is taken for the field ${field}. To mean it as it is spelled, put it in quotes.`;

/** How the id of a record that was added on the page starts. The rest is random. */
export const addedPrefix = 'tidewater:';

export const hemispheres = new Map([
  ['decimalLatitude', 'NS'],
  ['decimalLongitude', 'EW'],
]);
export const coordinates = [...hemispheres.keys()];

export const isNumber = value => typeof value === 'number' || value instanceof Exact;
export const isNumeric = name => /^(decimalL|individualCount$|year$|month$|day$)|InMeters$/.test(name);

export const describePosition = doc =>
  coordinates.every(name => doc[name] == null)
    ? 'No position'
    : coordinates.map(name => `${labelOf(name)} ${plain(doc[name]) || '(empty)'}`).join(', ');

/** Reads what was typed as the kind of value that the field holds. */
export function valueOf(name, text, old) {
  const label = labelOf(name);
  const decimal = hemispheres.has(name) ? (degrees(text, hemispheres.get(name)) ?? text) : text;
  if ((isNumeric(name) || isNumber(old)) && isNumeral(decimal)) return new Exact(decimal);
  if (hemispheres.has(name))
    throw new Error(`Write the ${label.toLowerCase()} as -3.25, or as 3°15.0'${hemispheres.get(name)[1]}.`);
  if (isNumeric(name)) throw new Error(`${label} must be a plain number.`);
  if (old === undefined || typeof old === 'string' || isNumber(old)) return text;
  try {
    return parse(text);
  } catch {
    throw new Error(`${label} must be JSON, as it was before.`);
  }
}
