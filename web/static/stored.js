// Values of one kind that outlive the page, in the browser's storage. Each has a key of its own there, as other tabs write too.
import { parse, stringify } from './exact.js';

export class Stored {
  constructor(kind) {
    this.prefix = `${kind}:`;
  }

  get(key) {
    return parse(localStorage.getItem(this.prefix + key) ?? 'null') ?? undefined;
  }

  /** Returns whether there was room for it. */
  set(key, value) {
    try {
      localStorage.setItem(this.prefix + key, stringify(value));
      return true;
    } catch {
      this.delete(key); // an older value must not pass for this one
      return false;
    }
  }

  delete(key) {
    localStorage.removeItem(this.prefix + key);
  }

  /** Calls changed(key) whenever another tab has set or deleted a value. */
  watch(changed) {
    addEventListener('storage', ({ key }) => key?.startsWith(this.prefix) && changed(key.slice(this.prefix.length)));
  }

  /** Returns every [key, value]. */
  all() {
    const keys = Object.keys(localStorage)
      .filter(key => key.startsWith(this.prefix))
      .map(key => key.slice(this.prefix.length));
    return keys.map(key => [key, this.get(key)]);
  }
}
