// Tells a peer that is working from one that is paused or cut off, for api.js. A sync or an import may rightly take
// hours to answer, so the deadline is for any sign of life: while a request waits, the peer is asked for a trifle.

const probeEvery = 1500; // ms that a request waits
const silentAfter = 3000; // ms that a probe waits before the page says so
export const giveUpAfter = 20_000; // and before requests fail. A crowded Wi-Fi must not end an upload

export class Heartbeat {
  onSilent = () => {};
  #line = new AbortController();
  #deadlines = [];
  #probing = false;

  /** Runs work(signal), and aborts it if the peer stays silent. From then on all work fails at once, until it answers. */
  async watch(work) {
    if (this.#line.signal.aborted) this.#probe();
    const timer = setInterval(() => this.#probe(), probeEvery);
    try {
      return await work(this.#line.signal);
    } finally {
      clearInterval(timer);
    }
  }

  heard() {
    this.#deadlines.splice(0).forEach(clearTimeout);
    if (this.#line.signal.aborted) this.#line = new AbortController();
  }

  async #probe() {
    if (!this.#deadlines.length) {
      this.#deadlines = [setTimeout(() => this.onSilent(), silentAfter), setTimeout(() => this.#line.abort(), giveUpAfter)];
    }
    if (this.#probing) return;
    this.#probing = true;
    const init = { method: 'HEAD', cache: 'no-store', signal: AbortSignal.timeout(giveUpAfter) };
    await fetch('static/icon.svg', init).then(() => this.heard(), () => {}); // the deadlines stand
    this.#probing = false;
  }
}
