// A station's view of the fleet: who is down or slow, missing copies, waiting calls and disks.
import { $, bytes, count, el, panel, table } from './dom.js';

/** Returns [whether all is well, a few words for the top bar]. Any state but "up" is named as the peer names it. */
export function describeFleet({ peers, all_copies: copied }) {
  const ailing = peers.map(station => (station.disk_full ? 'out of disk' : station.state)).filter(state => state !== 'up');
  const tally = state => `${ailing.filter(other => other === state).length} of ${count(peers.length, 'station')} ${state}`;
  if (ailing.length) return [false, [...new Set(ailing)].map(tally).join(', ')];
  return copied ? [true, 'Online'] : [false, 'Online, copies missing'];
}

export class Stations {
  #view = el('div', { id: 'fleet' });

  constructor() {
    $('#show-fleet').onclick = () => panel('Fleet', () => [this.#view]);
  }

  showSilence() {
    this.#view.replaceChildren(el('p', { className: 'error' }, 'This station is not answering, so the state of the fleet is unknown.'));
  }

  show(status) {
    $('#show-fleet').hidden = status.role !== 'station';
    const next = el('div', {}, ...describe(status));
    if (next.textContent !== this.#view.textContent) this.#view.replaceChildren(...next.childNodes); // which ends a selection
  }
}

function describe(status) {
  const lag = Math.round(status.checkpoint_lag_seconds);
  const row = s => [
    `${s.name ?? s.peer.slice(0, 8)}${s.peer === status.peer ? ' (this one)' : ''}`,
    el('span', { className: s.state === 'up' ? '' : 'error' }, s.state),
    [s.peer === status.sequencer && 'sequencer', s.witness && 'witness'].filter(Boolean).join(', '),
    s.state === 'down' ? '' : (s.calls ?? 0),
    el('span', { className: s.disk_full ? 'error' : '' }, describeDisk(s)),
    [s.addr, s.site].filter(Boolean).join(', '),
  ];
  const named = text => status.peers.reduce((text, s) => text.replaceAll(s.peer, () => s.name ?? s.peer.slice(0, 8)), text);
  return [
    el(
      'p',
      { className: status.all_copies ? '' : 'advice' },
      status.all_copies ? 'Everything has all its copies.' : 'Some copies are missing, or on stations that are down.',
      lag ? ` Copying is ${lag} s behind.` : '',
      status.unsettled ? ` Handed over here, and waiting to be settled: ${count(status.unsettled, 'run')} of commits.` : '',
    ),
    el(
      'div',
      { className: 'wide-table' },
      table(['Station', 'State', 'Duties', 'Calls waiting', 'Disk', 'Address'], status.peers.map(row)),
    ),
    el('ul', {}, ...(status.waiting ?? []).map(text => el('li', {}, named(text)))),
  ];
}

function describeDisk({ disk_bytes: used, disk_free_bytes: free, disk_full: full }) {
  return [used && `${bytes(used)} used`, full ? 'full' : free && `${bytes(free)} free`].filter(Boolean).join(', ') || 'Not known';
}
