// The atlas's rules, and what a write or an archive has to say of them.
import * as api from './api.js';
import { $, action, count, el, panel, uncommittedRules } from './dom.js';
import { labelOf } from './fields.js';

const example = `# For example:
required: [scientificName, eventDate]
ranges: {minimumDepthInMeters: [0, 11000]}
values: {sex: [male, female]}`;

export const showRules = () => panel('Rules', async () => {
  const opened = await api.get('rules');
  const { serial, text, doubt, editable } = opened;
  let replaces = opened.root ?? '';
  const hindrance = !editable ? 'This peer lacks the atlas key, so the rules can only be read here.'
    : !api.hasToken() && 'To do so, use “tidewater rules FILE”, or serve this page with --api-token-file.';
  const describe = serial => serial ? `The rules in force have serial ${serial}.` : 'This atlas has no rules.';
  const outcome = el('p', { role: 'status' }, describe(serial) + (doubt ? ` But ${doubt}.` : ''));
  const input = el('textarea', { className: 'rules', defaultValue: text ?? '', placeholder: example, readOnly: Boolean(hindrance), rows: 10,
    spellcheck: false, autocapitalize: 'off' });
  const commit = async () => {
    const saved = await api.post('rules', { text: input.value, replaces });
    replaces = saved.root;
    input.defaultValue = saved.text;
    outcome.textContent = `Saved. ${describe(saved.serial)}`;
  };
  return [outcome, el('label', { className: 'field' }, el('span', { className: 'label' }, 'The rules, as YAML'), input),
    el('p', {}, 'A record that breaks them is saved with a warning, and “Flaws” lists it. Only the holder of the atlas key can change them.'),
    el('p', {}, hindrance || action('Commit these rules', commit))];
});

// Escape would close the dialog, and lose what was typed.
addEventListener('keydown', event => {
  if (event.key !== 'Escape' || !uncommittedRules() || $('#question[open]')) return;
  event.preventDefault();
  $('#panel .error').textContent = 'These rules are not committed. Commit them, or press “Close” to drop your changes.';
});

/** What a write has saved against the rules, or would, as sentences that each start with a space. */
export function breached({ breaches }, saved = true) {
  if (!breaches) return '';
  const [first] = breaches.first;
  const values = count(breaches.count, 'value');
  const found = first && (saved ? ` This is saved, but breaks the rules in ${values}, which “Flaws” lists. ` : ` The file breaks the rules in ${values}. `) +
    `In “${first.id}”, ${labelOf(first.field)} ${first.value ? `“${first.value}” ` : ''}${first.problem}.`;
  return (found ?? '') + (breaches.unchecked ? ' This could not be checked against the newest rules.' : '');
}

/** Reads the header in which an archive's answer has TERM=RECORDS. */
export function lacksForOBIS(header) {
  const parts = header.split(', ').map(part => part.split('=')).map(([term, n]) => `${term} in ${count(Number(n), 'record')}`);
  return `This archive lacks terms that OBIS requires: ${parts.join(', ')}.`;
}
