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
