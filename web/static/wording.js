// The peer's errors and notes name the command line's flags and commands. This names the page's controls in their place.
import { $ } from './dom.js';

export const statedOnly = 'Show only the records that name the group';

/** Tells the refusal of a search for a group that could miss records. */
export const needsStatedOnly = error => error.description?.includes('--stated-only');

export const onlyAboard = 'Show only the records that are aboard';

const controls = new Map([
  ['--stated-only (over HTTP, stated_only=true)', `“${statedOnly}”`],
  ['--stated-only', `“${statedOnly}”`],
  ['add --aboard (over HTTP, aboard=true)', `search, and press “${onlyAboard}”`],
  ['`taxa import`', '“Import”'],
  ['`tidewater flaws`', '“Flaws”, under “Reports”,'],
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
const revert = String.raw`\brevert ([0-9a-f]{64})\b`;
const whole = words => String.raw`(?<!\w)${words.replace(/[()]/g, '\\$&')}(?!\w)`;
const term = new RegExp([quoted, ...[...controls.keys()].map(whole), flag, revert].join('|'), 'g');

const labelOf = ({ labels: [label] }) => (label.querySelector('.label') ?? label).textContent;

export function inPageTerms(message) {
  let last = {}; // a flag that is repeated for a list of values is named once
  return message.replace(term, (text, flag, value, root, at) => {
    if (root) return `undo the commit ${root.slice(0, 10)} under “Changes”`;
    if (!flag) return controls.get(text) ?? text;
    const option = $('#importer form').elements.namedItem(flag.replaceAll('-', '_'));
    if (!option) return `the command line's ${text}`;
    const repeated = flag === last.flag && /^( [^\s,;]+)? $/.test(message.slice(last.end, at));
    last = { flag, end: at + text.length };
    return `${repeated ? 'and' : `“${labelOf(option)}”`}${value ? ` ${value}` : ''}`;
  });
}
