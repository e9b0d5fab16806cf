// The form for an archive's title and other metadata.
import { $, action, el, panel } from './dom.js';

const parts = [
  ['title', 'Title'],
  ['abstract', 'Abstract'],
  ['creator', 'Organisation'],
  ['email', 'Email of its contact'],
  ['licence', 'Licence, such as CC0, CC-BY or CC-BY-NC'],
  ['citation', 'How to cite it'],
];

/** Asks for the metadata, and passes what was given to `download`. */
export const publish = download =>
  panel('Archive to publish', () => {
    const field = ([name, label]) =>
      el('label', { className: 'field' }, el('span', { className: 'label' }, label), el(name === 'abstract' ? 'textarea' : 'input', { name }));
    const fields = parts.map(field);
    const given = () => fields.map(({ control }) => [control.name, control.value.trim()]).filter(([, value]) => value);
    const save = () => download(Object.fromEntries(given())).then(() => $('#panel').close());
    return [...fields, el('p', {}, action('Download the archive', save))];
  });
