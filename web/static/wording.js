// The peer's errors and notes name the command line's flags and commands. This names the page's controls in their place.
import { $ } from './dom.js';

export const statedOnly = 'Show only the records that name the group';

/** Tells the refusal of a search for a group that could miss records. */
export const needsStatedOnly = error => error.description?.includes('--stated-only');

const controls = new Map([
  ['--stated-only (over HTTP, stated_only=true)', `“${statedOnly}”`],
  ['--stated-only', `“${statedOnly}”`],
  ['`taxa import`', '“Import”'],
  ['pending --edits', '“Save the pending edits”'],
  ['run sync', 'press “Sync now”'],
  ['with log', 'under “Changes”'],
  ['log lists', '“Changes” lists'],
  ['log shows', '“Changes” shows'],
  ['pending lists', 'the pending edits in the top bar list'],
  ['history still shows', '“History” still shows'],
  ['patch that field', 'edit that field'],
]);
const quoted = String.raw`"(?:[^"\\]|\\.)*"`; // a user's own text, which is left alone
const flag = String.raw`(?<=^|[ (])--([a-z][a-z-]*)(?: NAME| "([^"]*)")?`;
const whole = words => String.raw`(?<!\w)${words.replace(/[()]/g, '\\$&')}(?!\w)`;
const term = new RegExp([quoted, ...[...controls.keys()].map(whole), flag].join('|'), 'g');

const labelOf = ({ labels: [label] }) => (label.querySelector('.label') ?? label).textContent;

export const inPageTerms = message =>
  message.replace(term, (text, flag, value) => {
    if (!flag) return controls.get(text) ?? text;
    const option = $('#importer form').elements.namedItem(flag.replaceAll('-', '_'));
    return option ? `“${labelOf(option)}”${value ? ` ${value}` : ''}` : `the command line's ${text}`;
  });
