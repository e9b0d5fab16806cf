// What an answer rests on, and what it can't tell. Every view of an answer shows all of that, so none picks among it.
import { without } from './advice.js';
import * as api from './api.js';
import { describeStale, el } from './dom.js';
import { depthFields } from './fields.js';
import { describeFilter, lackedIn } from './filter.js';
import { inPageTerms } from './wording.js';

/** The reservations that an answer has, as texts. */
export const caveatsOf = ({ unclassified, other_datums: unshifted, stale, unjudged = [] }) => [
  unclassified && 'only those that name the group, as no classification has it',
  unshifted && `${unshifted.toLocaleString('en')} not on WGS 84, and not shifted`,
  describeStale(stale),
  ...unjudged.map(({ message }) => inPageTerms(message)),
].filter(Boolean);

export const caveats = answer => caveatsOf(answer).map(text => el('p', { className: 'advice' }, text[0].toUpperCase() + text.slice(1)));

/**
 * The paragraphs that head a report: its search, and the caveats of its answer. It has those of the search's `overview`
 * too, as an answer from a root that is named doesn't say how old that is.
 */
export function basis(search, overview, answer = {}) {
  const notes = new Map([...overview.unjudged ?? [], ...answer.unjudged ?? []].map(note => [note.message, note]));
  return [el('p', { className: 'id basis' }, `The search: ${describeFilter(without(search, 'root'))}`),
    ...caveats({ ...overview, ...answer, unjudged: [...notes.values()] })];
}

export const noRecordHas = field => `No record here has “${field}”, so that name may be misspelt.`;

/** Resolves to a note of each field that a search finds missing, if all that the rest of the search finds lacks it. */
export async function lackedByAll(filter, { root, count }, signal) {
  const { fields, rest } = lackedIn(filter);
  if (!fields.length || !count) return [];
  const counted = async missing => (await api.get('map', { ...rest, missing, root, cell: 360 }, signal)).count;
  const doubtful = fields.filter(field => !depthFields.includes(field)); // records differ in which of those they use
  const notes = (fields, say) => fields.map(field => ({ message: say(field.replace(/^"(.*)"$/, '$1')) }));
  try {
    const [all, ...lacking] = await Promise.all([undefined, ...doubtful].map(field => field && fields.length === 1 ? count : counted(field)));
    return notes(doubtful.filter((_, i) => lacking[i] === all), noRecordHas);
  } catch (error) {
    if (error.code !== 'unreachable') throw error; // a boat may keep only the matches
    return notes(doubtful, field => `Whether any record has “${field}” can't be told from what is in reach.`);
  }
}
