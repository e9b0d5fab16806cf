// What the user must know before a draft is saved, as sentences.
import * as api from './api.js';
import { author } from './dom.js';
import { plain } from './exact.js';
import { coordinates, labelOf } from './fields.js';

const maxQuoted = 200;

function quote(value) {
  const text = plain(value);
  return !text ? 'empty' : `“${text.slice(0, maxQuoted)}${text.length > maxQuoted ? '…' : ''}”`;
}

export const describeChange = (draft, name) => `${labelOf(name)} has become ${quote(draft.old(name))} since you began.`;

/** What has been written since the user began, in the fields that a save would write. */
export const overtaken = draft =>
  draft.deleted
    ? ['This record has been deleted since you opened it. To save brings it back.']
    : [...draft.overtaken].map(name => `${describeChange(draft, name)} To save replaces that.`);

const describeConflict = ({ field, values }) =>
  field === '_deleted'
    ? 'This record was deleted in one place, and corrected in another.'
    : `${labelOf(field)} is in conflict: ${values.map(side => `${quote(side.value)} (${author(side)})`).join(' or ')}.`;

const unlistedConflicts = {
  spared: 'Another record may have this id, and is out of reach. Your edits replace none of its values.',
  replaced: 'This record has conflicts that are not aboard. To save a field replaces all its values.',
};

export const describeConflicts = ({ conflicts, unlisted }) =>
  [...conflicts.map(describeConflict), unlistedConflicts[unlisted]].filter(Boolean);

/** What a save would replace that the form doesn't show. */
export function replaced(draft) {
  const { written } = draft;
  const ended = draft.conflicts.filter(({ field }) => written.has(field));
  return [
    ...overtaken(draft),
    ...ended.map(conflict => `${describeConflict(conflict)} To save ends that conflict.`),
    ...(draft.unlisted === 'replaced' ? [unlistedConflicts.replaced] : []),
  ];
}

const flawsOf = async (edit, withRules = true) =>
  (await api.post('check', { edits: [edit] })).flaws.filter(({ kind }) => withRules || kind !== 'rule').map(
    ({ field, value, kind, problem }) => `${labelOf(field)} ${kind === 'rule' && !value ? '' : `“${value}” `}${problem}.`,
  );

/** The flaws that a record would gain. It is checked whole, as a position or a date may be in several fields. */
export async function newFlaws(doc, result, isNew) {
  const [before, after] = await Promise.all([flawsOf({ op: 'put', doc }, !isNew), flawsOf({ op: 'put', doc: result })]);
  return after.filter(flaw => !before.includes(flaw));
}

/** The flaws in a value, or a position, that is to end a conflict. */
export const flawsOfChoice = async ({ id, field, value, position }) =>
  field === '_deleted' ? [] : flawsOf({ op: 'patch', id, set: position ?? { [field]: value } });

/** What the record would lack, and the flaws that it would gain. */
export async function shortcomings({ doc, result, root }) {
  const missing = coordinates.filter(name => result[name] === undefined);
  return [
    !result.scientificName && 'This record has no species, so no search by name will find it.',
    missing.length &&
      `This record has no ${missing.length > 1 ? 'position' : labelOf(missing[0]).toLowerCase()}, so it will not be on the map or in any area.`,
    ...(await newFlaws(doc, result, !root)),
  ].filter(Boolean);
}
