// Small helpers for the page. Records come from other people, so their text
// only ever enters the page as text nodes.

export const $ = selector => document.querySelector(selector);

export function el(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const count = (n, noun) => `${n.toLocaleString('en')} ${noun}${n === 1 ? '' : 's'}`;

export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(n, 1)) / 3));
  return `${Number((n / 1000 ** power).toPrecision(2))} ${['bytes', 'kB', 'MB', 'GB', 'TB'][power]}`;
}

export const when = time => `${new Date(time).toISOString().slice(0, 19).replace('T', ' ')} UTC`;

/** Shows a message at the foot of the page. Bad news stays until it is clicked or replaced. */
export function notify(text, bad = false) {
  const notice = el('p', { id: 'notice', role: 'status', className: bad ? 'bad' : '' }, text);
  notice.onclick = () => { notice.hidden = true; };
  $('#notice').replaceWith(notice);
  if (!bad) setTimeout(notice.onclick, 6000);
}

/** Makes an event handler that disables a button while it runs, and reports its failure. */
export const busy = (button, work, report = error => notify(error.message, true)) => async event => {
  event?.preventDefault();
  if (button.disabled) return;
  button.disabled = true;
  try {
    await work();
  } catch (error) {
    report(error);
  } finally {
    button.disabled = false;
  }
};

/** Asks a question. Resolves to false if it is declined, and otherwise to true or the secret typed. */
export function ask(text, verb, { secret = false } = {}) {
  const dialog = $('#question');
  const input = Object.assign($('#question input'), { hidden: !secret, value: '' });
  $('#question p').textContent = text;
  $('#question .primary').textContent = verb;
  dialog.returnValue = '';
  dialog.showModal();
  return new Promise(resolve => dialog.addEventListener('close',
    () => resolve(dialog.returnValue === 'yes' && (!secret || input.value.trim())), { once: true }));
}

/** Says how old an answer's root is, if the peer isn't keeping it new. */
export const describeStale = stale => !stale ? '' : stale.synced
  ? `last synced ${new Date(stale.synced).toLocaleString('en-GB', { dateStyle: 'medium', timeStyle: 'short' })}` : 'not synced lately';
