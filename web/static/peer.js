// The peer's state: its link, pending edits, sync, and what it keeps.
import * as api from './api.js';
import { $, action, ask, busy, bytes, count, el, explainStale, notify, panel, retract, saying } from './dom.js';
import { describeFilter } from './filter.js';
import { giveUpAfter } from './heartbeat.js';
import { describeFleet } from './stations.js';
import { needsStatedOnly } from './wording.js';

const lateAfter = 8000; // ms for a status, which may itself wait some seconds for a silent station
const waiting = 'Tidewater is not answering. The page is waiting for it.'; // of no failure, so it goes with its cause
const notSynced = 'The sync did not finish, as no station could be reached in time. Your edits are safe on this computer.';

export class Peer {
  onStatus = () => {};
  onSilent = () => {};
  onBack = () => {}; // the peer answers again, or a station has come into reach
  onSynced = () => {};
  nextSearch = async () => {}; // gives the filter that a plain sync should fetch
  onShowKept = () => {};
  #activity; // what this page has the peer doing
  #callOff = new AbortController(); // ends that
  #hungUp = false; // a sync with a limit has closed the link, and none has been made since
  #timer;
  #asked = 0; // readings of the status, which may be answered out of order
  #answered = 0;
  #overdue; // the timer of the oldest reading that has had no answer
  #silent = false;
  #online;
  #status; // the last
  #kept; // as last drawn

  constructor(chart, form) {
    this.chart = chart;
    api.heartbeat.onSilent = () => {
      this.#showSilence('Tidewater is not answering');
      if (!$('#notice.bad:not([hidden])')) notify(waiting, true); // the top bar may be out of sight
    };
    // The search's own answer offers the way on from a group that no classification has.
    const reporting = describe => error => needsStatedOnly(error) ? form.search(form.filter) : notify(describe(error), true);
    const syncs = (button, work) => button.onclick = busy(button, work, reporting(error =>
      !$('#refused').hidden ? 'The stations refuse this member, so nothing was synced.' : error.code === 'unreachable' ? notSynced : error.message));
    syncs($('#sync'), () => this.#syncNow());
    syncs($('#quick-sync'), () => this.#syncNow({ quick: true }));
    syncs($('#sync-search'), () => form.check() && this.#syncSearch(form.scope));
    syncs($('#hand-over'), () => this.#handOver());
    $('#progress button').onclick = () => this.#callOff.abort();
    $('#sync-cost').onclick = () => this.#showCost();
    $('#keep').onclick = busy($('#keep'), () => form.check() && this.#keep(form.scope), reporting(error => error.message));
  }

  /** Reads the status now, and again and again from then on. */
  async poll() {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.poll(), giveUpAfter); // in case this one's connection is dead
    this.#overdue ??= setTimeout(() => this.#showSilence('Tidewater is not answering'), lateAfter);
    const turn = ++this.#asked;
    const [status, error] = await api.status().then(status => [status], error => [undefined, error]);
    if (turn < this.#answered) return;
    this.#answered = turn;
    [this.#timer, this.#overdue].forEach(clearTimeout);
    this.#overdue = undefined;
    this.#timer = setTimeout(() => this.poll(), this.#activity || status?.syncing ? 300 : 2000);
    if (error) return this.#showSilence(describeFailure(error));
    this.#render(this.#status = status);
    this.onStatus(status);
    this.#noteReturn(status);
  }

  /** Shows nothing as up, safe or under way, as none of that is known. */
  #showSilence(text) {
    this.#silent = true;
    state($('#link'), false, text);
    state($('#pending'), false, 'Pending edits unknown');
    $('#progress').hidden = true;
    this.onSilent();
  }

  #noteReturn({ online }) {
    const [answers, inReach] = [this.#silent, online && this.#online === false];
    [this.#silent, this.#online] = [false, online];
    if ($('#notice').textContent === waiting) $('#notice').hidden = true;
    if (answers) retract(api.notAnswering, 'Tidewater did not answer, so that did not finish. It is back now.');
    if (inReach) retract(/(no station(?: that has them)?) is in reach/gi, '$1 was in reach');
    if (answers || inReach) this.onBack();
  }

  #render(status) {
    $('#role').textContent = `${status.role} ${status.name ?? status.peer.slice(0, 8)}`;
    $('#add').hidden = $('#import').hidden = $('#correct').hidden = $('#edit').disabled = status.role === 'reader';
    this.#hungUp &&= !status.online;
    state($('#link'), ...describeLink(status, this.#hungUp));
    const carried = status.carried ? `, ${count(status.carried, 'commit')} carried` : '';
    const aside = status.set_aside ? `, ${count(status.set_aside, 'commit')} of revoked members set aside` : '';
    state($('#pending'), !status.pending && !carried, (status.pending ? `${count(status.pending_edits, 'edit')} pending` : 'Nothing pending') + carried + aside);
    $('#sync-cost').hidden = $('#search-aboard').hidden = status.role === 'station';
    $('#hand-over').hidden = $('#quick-sync').hidden = $('#quick-note').hidden = !status.pending && !carried;
    this.#renderProgress(status.online ? status.syncing : undefined, status.online);
    this.#renderKept(status.kept);
  }

  #renderProgress({ stage, unit, done, total } = {}, online) {
    const amount = n => unit === 'bytes' ? bytes(n) : n.toLocaleString('en');
    const detail = done ? `, ${amount(done)}${total ? ` of ${amount(total)}` : ''}${unit === 'bytes' ? '' : ` ${unit}`}` : '';
    $('#progress').hidden = !stage && !this.#activity;
    $('#progress button').hidden = !this.#activity;
    $('#progress span').textContent = stage ? `Syncing: ${stage}${detail}` : online ? this.#activity ?? '' : 'Looking for a station…';
    if (total) $('#progress progress').value = done / total;
    else $('#progress progress').removeAttribute('value');
  }

  #renderKept(kept) {
    if (this.#kept === JSON.stringify(kept)) return;
    this.#kept = JSON.stringify(kept);
    this.chart.show({ kept });
    $('#kept').replaceChildren(...kept.length ? kept.map(filter => {
      const release = el('button', {}, 'Release');
      release.onclick = busy(release, () => this.#release(filter));
      return el('li', {}, el('button', { className: 'show', title: 'Search this', onclick: () => this.onShowKept(filter) }, describeFilter(filter)), release);
    }) : [el('li', {}, 'Nothing yet. Keep an area before you leave port.')]);
  }

  async #doing(activity, path, body) {
    this.#activity = activity;
    if (this.#callOff.signal.aborted) this.#callOff = new AbortController();
    const { signal } = this.#callOff;
    this.#hungUp = false;
    this.poll();
    try {
      const result = await api.post(path, body, { signal });
      this.#hungUp = Boolean(body.max_bytes);
      return result;
    } catch (error) {
      this.#hungUp = isAtLimit(error);
      if (signal.aborted) notify('Cancelled. Your edits are safe on this computer, and the next try goes on from there.');
      throw error;
    } finally {
      this.#activity = undefined;
      await this.poll();
    }
  }

  async #sync(options) {
    const result = await this.#doing('Syncing…', 'sync', options);
    const warnings = warningsOf(result);
    notify([result.edits ? `Synced: ${count(result.edits, 'edit')} handed over.` : 'Synced.',
      result.conflicts ? `${count(result.conflicts, 'record')} now in conflict.` : '',
      !result.settled ? 'They are safe ashore, and show as pending until the next sync, which tells of any conflicts.'
        : result.conflicts === null ? 'Whether your edits met conflicts could not be read; the next sync tells.' : '',
      result.fresh || !result.settled ? '' : 'Some stations were out of reach or restored, so the newest records may be missing.',
      describeTraffic(result), ...warnings].join(' '), warnings.length > 0);
  }

  async #syncNow(options) {
    await this.#sync({ ...options, filter: await this.nextSearch() });
    this.onSynced(false);
  }

  async #syncSearch(filter) {
    if (!Object.keys(filter).length && !await ask('This search has no limits, so it downloads every record of the atlas.', 'Download')) return;
    await this.#sync({ filter });
    this.onSynced(true);
  }

  /**
   * Says what a sync would carry, and offers one that stops at a limit. It fetches no search.
   * A peer that was last at sea dials no station unless there is a timeout.
   */
  async #offerLimit(timeout) {
    const { edits, up_bytes: up, down_bytes: down } = await api.post('sync', { dry_run: true }, { timeout });
    const estimate = el('p', {}, `A sync would send ${count(edits, 'edit')}, in about ${bytes(up)}. `,
      down === undefined ? 'What it would fetch is not known until a station answers.' : `It would fetch about ${bytes(down)}.`);
    const limit = el('input', { type: 'number', min: 1, step: 1, required: true });
    const again = action(down === undefined ? 'Look for a station' : 'Estimate again', () => this.#showCost('30s'));
    const syncs = (text, options) => action(text, async () => {
      if (!limit.reportValidity()) return;
      await this.#sync({ ...options, max_bytes: 1000 * limit.valueAsNumber }).catch(error => {
        if (!isAtLimit(error)) throw error.code === 'unreachable' ? new Error(notSynced) : error;
        estimate.textContent = this.#describeRest(); // a new estimate would cost bytes beyond the limit
        again.textContent = 'See what is left';
        throw new Error('The sync has stopped at the limit. The next goes on from there.');
      });
      $('#panel').close();
      this.onSynced(false);
    });
    return [estimate, el('label', { className: 'field' }, el('span', { className: 'label' }, 'Stop after so many kB'), limit),
      el('p', { className: 'buttons' }, syncs('Sync within this limit'), edits ? syncs('Quick sync within it', { quick: true }) : '', again)];
  }

  #describeRest() {
    const { pending, carried, pending_edits: edits } = this.#status;
    if (!pending && !carried) return 'All your edits are settled ashore. Some of what the sync fetches is left.';
    return `${count(edits, 'edit')} still pending here. Some or all may be ashore, which only a station can tell, for a few kB.`;
  }

  #showCost(timeout) { return panel('The cost of a sync', () => this.#offerLimit(timeout)); }

  async #handOver() {
    const result = await this.#doing('Handing over…', 'sync', { no_wait: true });
    const warnings = warningsOf(result);
    notify([`${count(result.edits, 'edit')} handed over and safe ashore. The page shows pending edits until the next sync.`,
      describeTraffic(result), ...warnings].join(' '), warnings.length > 0);
  }

  async #keep(filter) {
    const size = await saying(api.waitingFor('to keep this search'), () => api.get('measure', filter));
    if (!size.aboard && api.atSea()) throw new Error(api.outOfReach());
    const cost = size.aboard ? `about ${bytes(size.bytes)}, all downloaded already` : `about ${bytes(size.bytes)} to download`;
    const age = size.stale ? ` ${explainStale(size.stale)}` : '';
    const taxa = size.taxa_bytes ? ` The classification is downloaded too: up to ${bytes(size.taxa_bytes)}.` : '';
    if (!await ask(`${describeFilter(filter)}: up to ${count(size.records, 'record')}, ${cost}.${taxa}${age}`, 'Keep')) return;
    const { records } = await this.#doing('Downloading for offline use…', 'keep', filter);
    notify(`${count(records, 'record')} kept for offline use.`);
  }

  async #release(filter) {
    if (!await ask(`Stop keeping ${describeFilter(filter)}? You will need a station to see it again. Your own edits stay.`, 'Release')) return;
    await api.post('release', filter);
    await this.poll();
  }
}

const isAtLimit = error => Boolean(error.description?.includes('at its limit'));

const describeTraffic = ({ sent_bytes: up, received_bytes: down }) => up ? `The link carried ${bytes(up)} up and ${bytes(down)} down.` : '';

/** What a sync warns of. Most of it is told only once. */
function warningsOf({ lost = [], late_tags: tags = [], import_again: imports = [], revoked_commits: revoked = [] }) {
  const brief = roots => roots.slice(0, 10).map(root => root.slice(0, 10)).join(', ') + (roots.length > 10 ? '…' : '');
  return [...lost,
    ...tags.map(name => `the tag ${name} came too late, as the stations had collected its root, or lost it in a restore`),
    imports.length && `${count(imports.length, 'import')} may have left out rows, not knowing of another copy of this folder. ` +
      `Find ${brief(imports)} under “Changes”, and import each file again`,
    revoked.length && `${count(revoked.length, 'commit')} of revoked members went ashore, as others build on them. “Changes” can undo ${brief(revoked)}`,
  ].filter(Boolean).map(text => `Warning: ${text}.`);
}

function describeFailure({ code, message }) {
  if (code === 'unauthorized') return 'No token: reload the page';
  return code ? `Tidewater can't tell its state: ${message}` : 'Tidewater is not answering';
}

function describeLink(status, hungUp) {
  if (status.refused) return [false, 'Shut out'];
  return status.role === 'station' ? describeFleet(status) : [status.online, status.online ? 'Station in reach' : hungUp ? 'Hung up, to save bytes' : 'Offline'];
}

function state(element, good, text) {
  element.classList.toggle('good', good);
  if (element.textContent !== text) element.textContent = text; // a screen reader announces every change
}
