// One import on its way to the peer. It goes on a ticket, which this browser keeps until the outcome is known.
// So the page can stop it, and can say what became of it, even if the tab was closed meanwhile.
import * as api from './api.js';
import { Stored } from './stored.js';

const unfinished = new Stored('import');

export class Upload {
  #abort = new AbortController();
  #ticket;

  /** The uploads that some page began, and didn't see the end of. */
  static unfinished() {
    return unfinished.all().map(([ticket, name]) => new Upload(name, ticket));
  }

  constructor(name, ticket) {
    [this.name, this.#ticket] = [name, ticket];
  }

  get cancelled() {
    return this.#abort.signal.aborted;
  }

  cancel() {
    this.#abort.abort();
  }

  /** Calls post(params, signal) with a new ticket. Any earlier try must have been refused. */
  async send(post, params) {
    this.forget();
    this.#ticket = (await api.post('import/ticket')).ticket;
    unfinished.set(this.#ticket, this.name);
    return post({ ...params, ticket: this.#ticket }, this.#abort.signal);
  }

  /** Waits until the peer has ended the import, and resolves to { imported, root, records }. */
  async outcome() {
    if (!this.#ticket) return { imported: false };
    const outcome = await api.post('import/outcome', { ticket: this.#ticket, cancel: this.cancelled }).catch(error => {
      if (['forgotten', 'not_found'].includes(error.code)) this.forget(); // the peer will never know
      throw error;
    });
    this.forget();
    return outcome;
  }

  forget() {
    unfinished.delete(this.#ticket);
    this.#ticket = undefined;
  }
}
