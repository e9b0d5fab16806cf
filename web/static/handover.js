// Handing commits over by file, for a boat with no link, and saving the edits of one that is shut out.
import * as api from './api.js';
import { $, action, busy, complainIn, count, el, notify, panel, save } from './dom.js';

export class HandOver {
  onTaken = () => {};

  constructor() {
    $('#by-file').onclick = () => panel('Hand over by file', () => this.#offer());
    $('#refused button').onclick = busy($('#refused button'), async () =>
      save('pending-edits.ndjson', (await api.file({}, 'pending/edits')).blob),
    );
  }

  show({ refused, role }) {
    $('#by-file').hidden = role === 'reader';
    $('#refused').hidden = !refused;
    $('#refused span').hidden = role === 'reader';
  }

  #offer() {
    const input = el('input', { type: 'file' });
    input.onchange = busy(input, () => this.#take(input), complainIn('#panel .error'));
    const write = async () => {
      const { name, blob } = await api.file({}, 'sync/file');
      save(name, blob);
    };
    return [
      el('p', {}, 'With no link, another boat or a station can take your edits from a file. They stay yours, and stay aboard too.'),
      el('p', {}, action('Save my commits', write)),
      el('label', { className: 'field' }, el('span', { className: 'label' }, "Take in another member's file"), input),
    ];
  }

  async #take(input) {
    const [file] = input.files;
    input.value = ''; // so that a better copy of the same name counts as a change
    if (!file) return;
    const { commits, edits } = await api.upload('sync/file', {}, file);
    $('#panel').close();
    notify(`Took in ${count(commits, 'commit')} with ${count(edits, 'edit')}. The next sync settles those that are new.`);
    this.onTaken();
  }
}
