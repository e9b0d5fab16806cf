// What each member has handed in since the last publication, or since a snapshot, and its undoing.
import * as api from './api.js';
import { askForSnapshot } from './changes.js';
import { $, action, age, author, count, el, link, panel, table, when } from './dom.js';
import { labelOf } from './fields.js';
import { pagedTable, pagesOf } from './pages.js';
import { showRules } from './rules.js';

const whose = handIn => handIn.yours ? 'Your' : `${author(handIn)}’s`;

export class Review {
  onRecord = () => {};
  onUndo = () => {};
  listCommits = async () => [];
  status = {};

  constructor() { $('#show-review').onclick = () => this.#open(); }

  /** With no publication it asks first, as all that the atlas has may be a lot. */
  #open() {
    return panel('Review', async () => {
      const [last] = (await api.get('publications')).publications;
      if (last) return this.#handIns(last.source, `the publication of ${when(last.time)}`);
      return [el('p', {}, 'A review shows what each member has handed in, and can undo it. This peer has published nothing yet, so say since when.'), this.#chooser()];
    });
  }

  #show(since, words) { return panel('Review', () => this.#handIns(since, words)); }

  /** `mistyped` is a snapshot that was refused. */
  #chooser(mistyped) {
    const another = async () => {
      const since = await askForSnapshot('Review', mistyped);
      if (since) await this.#show(since, since);
    };
    const all = async () => {
      const [first] = (await api.get('publications')).publications;
      await this.#show(first?.source, first ? 'the last publication' : 'the beginning');
    };
    return el('p', { className: 'buttons' }, action('Since a snapshot…', another), action('All that is unpublished', all), action('The rules', showRules));
  }

  async #handIns(since, words) {
    const answer = await api.get('review', { since }).catch(error => ({ error }));
    if (answer.error) return [el('p', { className: 'error' }, answer.error.message), this.#chooser(since)];
    const again = () => this.#show(answer.since, words);
    const row = h => [author(h), when(h.last).slice(0, 10), link(h.commits.toLocaleString('en'), () => this.#commits(h, answer, again)),
      ...[h.added, h.changed, h.removed].map(n => n.toLocaleString('en')),
      h.breaches.count ? link(h.breaches.count.toLocaleString('en'), () => this.#breaches(h, again)) : '0',
      this.status.role === 'reader' ? '' : action('Undo all', () => this.#undo(h, answer.since, words))];
    return [age(answer),
      el('p', {}, `${count(answer.hand_ins.length, 'member')} made commits since ${words}. `,
        'The counts are of records, and leave out what has been undone or mended since, and the side of a conflict that is not shown. One that two members have edited counts for both.'),
      ...await pagedTable(['Member', 'Latest', 'Commits', 'Added', 'Changed', 'Removed', 'Breaches', ''], pagesOf(answer.hand_ins, 200), row),
      this.#chooser()];
  }

  #commits(handIn, { since, root }, back) {
    return panel(`${whose(handIn)} commits`, async () => {
      const { commits } = await api.get('log', { author: handIn.peer, since, root });
      return [el('p', {}, link('Back to the review', back)), ...await this.listCommits(pagesOf(commits, 200))];
    });
  }

  #breaches(handIn, back) {
    const { count: total, first } = handIn.breaches;
    return panel(`${whose(handIn)} breaches`, () => [
      el('p', {}, total > first.length ? `These are the first ${first.length} of ${total.toLocaleString('en')}. “Flaws” lists all. ` : '', link('Back to the review', back)),
      table(['Record', 'Field', 'Value', 'Problem'], first.map(b => [link(b.id, () => this.onRecord(b.id)), labelOf(b.field), b.value ?? '', b.problem]))]);
  }

  #undo({ peer, name, ...handIn }, since, words) {
    return this.onUndo({ author: peer, since, message: `Undo the commits of ${author({ peer, name })} since ${words}` },
      `Undo all the commits that ${handIn.yours ? 'you have' : `${author({ peer, name })} has`} made since ${words}?`);
  }
}
