// Who did what: this boat's pending edits, the atlas's latest commits with their undoing, and the members.
// No request here names a timeout, so that at sea the peer answers at once from what is aboard.
import * as api from './api.js';
import { $, age, ask, author, busy, count, el, link, more, notify, panel, table, unseen, when } from './dom.js';
import { plain } from './exact.js';

const limit = 200;

function action(text, work) {
  const button = el('button', {}, text);
  button.onclick = busy(button, work, error => { $('#panel .error').textContent = error.message; });
  return button;
}

export class Activity {
  onRecord = () => {};
  onChanged = () => {};
  status = {};

  constructor() {
    $('#pending').onclick = () => this.#pending();
    $('#show-log').onclick = () => this.#log();
    $('#show-members').onclick = () => this.#members();
  }

  #pending() {
    return panel('Pending edits', async () => {
      const { pending, count: total } = await api.get('pending', { limit });
      const row = p => [p.doc ? link(plain(p.doc.scientificName) || p.id, () => this.onRecord(p.id)) : p.id, plain(p.doc?.eventDate),
        { put: 'Written', patch: 'Corrected', delete: 'Deleted' }[p.op], author(p), when(p.time)];
      return [el('p', {}, total ? 'These are saved here, and not yet settled ashore. You can open and correct them wherever they lie.' : 'All your edits are settled ashore.'),
        table(['Record', 'Date', 'Edit', 'By', 'When'], pending.map(row)), more(total - pending.length)];
    });
  }

  #log() {
    return panel('Changes', async () => {
      const answer = await api.get('log', { partial: true });
      const tags = Object.entries({ ...this.status.tags, ...this.status.shared_tags });
      const mayWrite = this.status.role !== 'reader';
      const row = c => [when(c.time), author(c), count(c.edits, 'edit'), c.message?.split('\n')[0] ?? '', mayWrite && c.edits ? action('Undo', () => this.#revert(c)) : ''];
      return [unseen(answer), age(answer), table(['When', 'By', 'Size', 'Message', ''], answer.commits.map(row)),
        el('p', {}, tags.length ? `Named snapshots: ${tags.map(([name]) => name).join(', ')}. ` : '', mayWrite ? action('Name this snapshot', () => this.#tag()) : '')];
    });
  }

  async #revert(commit) {
    if (!await ask(`Undo ${count(commit.edits, 'edit')} of ${when(commit.time)}, and the earlier parts of its import if it is the last of several? What was written since stays.`, 'Undo')) return;
    const result = await api.askingFirst('Undo anyway', options => api.post('revert', { root: commit.root, anyway: true, ...options }))
      .catch(error => { throw new Error(error.description ?? error.message); }); // which says what else can be done at sea
    if (!result) return;
    this.onChanged();
    await panel('Undone', () => [el('p', {}, result.edits ? `That is undone by a new commit, which changes ${count(result.edits, 'record')}. ` : 'Nothing was left to undo. ',
      result.left_alone_count ? `${count(result.left_alone_count, 'record')} had fields that were written since, and those were left alone${result.ended ? ', or had conflicts that can’t be brought back' : ''}:` : ''),
    table(['Record', 'Fields'], (result.left_alone ?? []).map(({ id, fields }) => [link(id, () => this.onRecord(id)), fields?.join(', ') ?? '']))]);
  }

  async #tag() {
    const name = await ask('Name the atlas as it is now, for every member. Sync first, so that it includes your edits.', 'Name it', { input: 'Name' });
    if (!name) return;
    await api.post('tag', { name, share: true });
    $('#panel').close();
    notify(`This snapshot is now called ${name}.`);
    this.onChanged();
  }

  #members() {
    return panel('Members', async () => {
      const answer = await api.get('members', { partial: true });
      const ashore = this.status.role === 'station';
      const row = m => [`${m.name || 'No name'}${m.yours ? ' (you)' : ''}`, m.revoked ? `${m.role}, revoked` : m.role, m.called ? when(m.called) : '',
        m.peer.slice(0, 12), ashore && !m.revoked && !m.yours ? action('Revoke', () => this.#revoke(m)) : ''];
      return [unseen(answer), table(['Name', 'Role', 'Last called', 'Id', ''], answer.members.map(row)),
        el('p', {}, ...ashore ? ['boat', 'reader'].flatMap(role => [action(`Invite a ${role}`, () => this.#invite(role)), ' ']) : [])];
    });
  }

  async #invite(role) {
    const name = await ask(`What is the new ${role} called?`, 'Invite', { input: 'Name' });
    if (!name) return;
    const { token } = await api.post('invite', { role, name });
    await panel('Invited', () => [el('p', {}, `Give ${name} this token, for "tidewater join". It is shown only now, and admits one member.`),
      el('p', { className: 'id' }, token)]);
  }

  async #revoke({ name, peer }) {
    if (!await ask(`Shut ${name || peer} out of the atlas? That can't be undone.`, 'Revoke for good')) return;
    await api.post('revoke', { member: peer });
    await this.#members();
  }
}
