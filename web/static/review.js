// What each member has handed in since the last publication, or since a snapshot, and its undoing.
import * as api from './api.js';
import { $, action, age, ask, author, count, el, link, panel, table, when } from './dom.js';
import { labelOf } from './fields.js';
import { pagedTable, pagesOf } from './pages.js';

export class Review {
  onRecord = () => {};
  onUndo = () => {};
  status = {};

  constructor() { $('#show-review').onclick = () => this.#open(); }

  /** With no publication it asks first, as all that the atlas has may be a lot. */
  #open() {
    return panel('Review', async () => {
      const [last] = (await api.get('publications')).publications;
      if (last) return this.#handIns(last.source, `the publication of ${when(last.time)}`);
      return [el('p', {}, 'This peer has published nothing yet.'), this.#chooser()];
    });
  }

  #show(since, words) { return panel('Review', () => this.#handIns(since, words)); }

  #chooser() {
    const another = async () => {
      const since = await ask('Since which snapshot? Give its name, or its root.', 'Review', { input: 'Snapshot' });
      if (since) await this.#show(since, since);
    };
    const all = async () => {
      const [first] = (await api.get('publications')).publications;
      await this.#show(first?.source, first ? 'the last publication' : 'the beginning');
    };
    return el('p', {}, action('Since a snapshot…', another), ' ', action('All that is unpublished', all));
  }

  async #handIns(since, words) {
    const answer = await api.get('review', { since });
    const again = () => this.#show(answer.since, words);
    const row = h => [author(h), when(h.last).slice(0, 10), link(h.commits.toLocaleString('en'), () => this.#commits(h, answer, again)),
      ...[h.added, h.changed, h.removed].map(n => n.toLocaleString('en')),
      h.breaches.count ? link(h.breaches.count.toLocaleString('en'), () => this.#breaches(h, again)) : '0',
      this.status.role === 'reader' ? '' : action('Undo all', () => this.#undo(h, answer.since, words))];
    return [age(answer), ...(answer.unjudged ?? []).map(({ message }) => el('p', { className: 'advice' }, message)), el('p', {}, `${count(answer.hand_ins.length, 'member')} made commits since ${words}. `,
      'Records count by how they differ now, so what is undone or mended does not.'),
    ...await pagedTable(['Member', 'Latest', 'Commits', 'Added', 'Changed', 'Removed', 'Breaches', ''], pagesOf(answer.hand_ins, 200), row),
    this.#chooser()];
  }

  #commits(handIn, { since, root }, back) {
    return panel(`Commits of ${author(handIn)}`, async () => {
      const { commits } = await api.get('log', { author: handIn.peer, since, root });
      const row = c => [when(c.time), count(c.edits, 'edit'), c.message?.split('\n')[0] ?? '', el('span', { className: 'id' }, c.root.slice(0, 10))];
      return [el('p', {}, link('Back to the review', back)), ...await pagedTable(['When', 'Size', 'Message', 'Commit'], pagesOf(commits, 200), row)];
    });
  }

  #breaches(handIn, back) {
    const { count: total, first } = handIn.breaches;
    return panel(`Breaches of ${author(handIn)}`, () => [
      el('p', {}, total > first.length ? `These are the first of ${total.toLocaleString('en')}. “Flaws” lists all. ` : '', link('Back to the review', back)),
      table(['Record', 'Field', 'Value', 'Problem'], first.map(b => [link(b.id, () => this.onRecord(b.id)), labelOf(b.field), b.value ?? '', b.problem]))]);
  }

  async #undo(handIn, since, words) {
    const whose = handIn.yours ? 'your' : `${author(handIn)}’s`;
    if (await ask(`Undo all ${whose} commits since ${words}? Those are ${handIn.commits.toLocaleString('en')}, and any that have just come. What others wrote since stays.`, 'Undo')) {
      await this.onUndo({ author: handIn.peer, since });
    }
  }
}
