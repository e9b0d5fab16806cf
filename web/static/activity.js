// Who did what: this boat's pending edits, the atlas's latest commits with their undoing, and the members.
// No request here names a timeout, so that at sea the peer answers at once from what is aboard.
import * as api from './api.js';
import { caveats } from './caveats.js';
import { $, action, age, ask, author, count, el, link, notify, panel, table, unseen, when } from './dom.js';
import { plain } from './exact.js';
import { commitPages, pagedTable, pendingPages } from './pages.js';

const pendingOps = { put: 'Written', patch: 'Corrected', delete: 'Deleted' };

export class Activity {
  onRecord = () => {};
  onChanged = () => {};
  onUndo = () => {};
  status = {};

  constructor() {
    $('#pending').onclick = () => this.#pending();
    $('#show-log').onclick = () => this.#log();
    $('#show-members').onclick = () => this.#members();
  }

  #pending() {
    return panel('Pending edits', async () => {
      const {
        first: { count: total },
        pages,
      } = await pendingPages();
      const row = p => [
        p.doc ? link(plain(p.doc.scientificName) || p.id, () => this.onRecord(p.id)) : p.id,
        plain(p.doc?.eventDate),
        pendingOps[p.op] ?? p.op,
        author(p),
        when(p.time),
      ];
      const none = this.status.pending
        ? 'Your latest commits are not yet settled ashore. Together they change no record.'
        : 'All your edits are settled ashore.';
      return [
        el(
          'p',
          {},
          total
            ? 'These are saved here, and not yet settled ashore. You can open and correct them wherever they lie.'
            : none,
        ),
        ...(await pagedTable(['Record', 'Date', 'Edit', 'By', 'When'], pages, row)),
      ];
    });
  }

  #log() {
    return panel('Changes', async () => {
      const { first: answer, pages } = await commitPages();
      const tags = api.snapshots();
      return [
        unseen(answer),
        age(answer),
        ...(await this.listCommits(pages)),
        el(
          'p',
          {},
          tags.length ? `Named snapshots: ${tags.join(', ')}. ` : '',
          this.#mayWrite ? action('Name this snapshot', () => this.#tag()) : '',
        ),
      ];
    });
  }

  get #mayWrite() { return this.status.role !== 'reader'; }

  /** Resolves to a table of some pages of commits, each of which can be undone. */
  listCommits(pages) {
    const size = c => count(c.edits, 'edit') + (c.parts ? `, part ${c.part} of ${c.parts}` : '');
    const undoable = c => this.#mayWrite && (c.parts ? c.part === c.parts : c.edits);
    return pagedTable(['When', 'By', 'Size', 'Message', 'Commit', ''], pages, c => [
      when(c.time),
      author(c),
      size(c),
      c.message?.split('\n')[0] ?? '',
      el('span', { className: 'id' }, c.root?.slice(0, 10) ?? ''),
      undoable(c) ? action('Undo', () => this.#revert(c)) : '',
    ]);
  }

  #revert(commit) {
    const what = commit.parts ? `all ${commit.parts} parts of the command` : count(commit.edits, 'edit');
    const old = commit.kind
      ? ''
      : ' An older version made this commit. If it was the last part of an import, the earlier parts are undone too.';
    return this.onUndo({ root: commit.root }, `Undo ${what} of ${when(commit.time)}?${old}`);
  }

  async #tag() {
    const name = await ask(
      'Name the atlas as it is now, for every member. Sync first, so that it includes your edits.',
      'Name it',
      { input: 'Name' },
    );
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
      const manages = ashore && answer.has_token;
      const row = m => [
        `${m.name || 'No name'}${m.yours ? ' (you)' : ''}`,
        m.revoked ? `${m.role}, revoked` : m.role,
        m.called ? when(m.called) : '',
        m.peer.slice(0, 12),
        manages && !m.revoked && !m.yours ? action('Revoke', () => this.#revoke(m)) : '',
      ];
      return [
        unseen(answer),
        ...caveats(answer),
        table(['Name', 'Role', 'Last called', 'Id', ''], answer.members.map(row)),
        el(
          'p',
          {},
          ...(manages
            ? ['boat', 'reader'].flatMap(role => [action(`Invite a ${role}`, () => this.#invite(role)), ' '])
            : []),
          ashore && !manages ? 'To invite or revoke, use the command line, or serve this page with --api-token-file.' : '',
        ),
      ];
    });
  }

  async #invite(role) {
    const name = await ask(`What is the new ${role} called?`, 'Invite', { input: 'Name' });
    if (!name) return;
    const { token } = await api.post('invite', { role, name });
    await panel('Invited', () => [
      el('p', {}, `Give ${name} this token, for "tidewater join". It is shown only now, and admits one member.`),
      el('p', { className: 'id' }, token),
    ]);
  }

  async #revoke({ name, peer }) {
    if (!(await ask(`Shut ${name || peer} out of the atlas? That can't be undone.`, 'Revoke for good'))) return;
    await api.post('revoke', { member: peer });
    await this.#members();
  }
}
