// Small helpers for the page. Records come from other people, so their text
// only ever enters the page as text nodes.
import { restoreFocus } from './focus.js';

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

export const when = time => `${new Date(time).toISOString().slice(0, 19).replace('T', '\xa0')}\xa0UTC`;

/** Shows a message at the foot of the page, over any dialog. Bad news stays until it is clicked or replaced, or a later search works. */
export function notify(text, bad = false) {
  const notice = showNotice(text, bad);
  if (!bad) setTimeout(notice.onclick, 6000);
}

/** Shows a message for as long as some work takes. */
export const saying = (text, work) => work().finally(showNotice(text, false).onclick);

function showNotice(text, bad) {
  const notice = el('p', { id: 'notice', role: 'status', popover: 'manual', className: bad ? 'bad' : '' }, text);
  notice.onclick = () => { notice.hidden = true; };
  $('#notice').replaceWith(notice);
  raiseNotice();
  document.body.style.setProperty('--notice', `${notice.offsetHeight}px`); // for a dialog to keep clear of
  return notice;
}

/** Puts a claim that has ceased to be true in the past. Its message stays, as it also tells that something was left undone. */
export function retract(claim, past) {
  for (const { firstChild: text } of document.querySelectorAll('#notice, .error, .advice')) {
    if (text instanceof Text) text.data = text.data.replaceAll(claim, past);
  }
}

// While a dialog is open, only what is inside it can be clicked.
function raiseNotice() {
  const notice = ([...document.querySelectorAll('dialog[open]')].at(-1) ?? document.body).appendChild($('#notice'));
  if (notice.popover) notice.showPopover?.();
}
addEventListener('close', raiseNotice, { capture: true });

/** Returns a function that shows an error in an element, and brings that into view. */
export const complainIn = selector => error => {
  $(selector).textContent = error.message;
  $(selector).scrollIntoView({ block: 'nearest' });
};

/** Has Enter in an element do a job of its own, and not submit the form. */
export const onEnter = (element, work) => element.addEventListener('keydown', event => {
  if (event.key !== 'Enter' || event.isComposing) return;
  event.preventDefault();
  if (!event.repeat) work();
});

/** Makes an event handler that disables a button while it runs, and reports its failure. */
export const busy = (button, work, report = error => notify(error.message, true)) => async event => {
  event?.preventDefault();
  if (button.disabled) return;
  button.disabled = true;
  try {
    await work();
  } catch (error) {
    if (error.name === 'AbortError') return; // a new search has overtaken it
    if (!(button.form ?? button).getClientRects().length) notify(`“${button.textContent}” did not finish: ${error.message}`, true); // its form has been closed, and so has the place for errors
    report(error);
  } finally {
    button.disabled = false;
    restoreFocus();
  }
};

const held = new Set(); // dialogs whose write is under way

/** Runs a write that can't be called back. Meanwhile its dialog takes no input, and stays open, so as not to look cancelled. */
export async function holdingOpen(dialog, write) {
  const [form, cancel] = [dialog.querySelector('form'), dialog.querySelector('.close')];
  held.add(dialog);
  form.inert = cancel.disabled = true;
  try {
    return await write();
  } finally {
    held.delete(dialog);
    form.inert = cancel.disabled = false;
  }
}
addEventListener('cancel', event => held.has(event.target) && event.preventDefault(), { capture: true });
// A browser lets a page refuse only one Escape in a row.
addEventListener('close', ({ target }) => held.has(target) && !target.open && target.showModal(), { capture: true });

/** Closes the dialogs that may be about a search. A question is thereby declined. Rules that are not committed stay. */
export function closeDialogsOfSearch() {
  const stays = dialog => held.has(dialog) || dialog.contains(uncommittedRules());
  for (const dialog of document.querySelectorAll('#question, #panel, #corrector')) if (!stays(dialog)) dialog.close();
}

export function uncommittedRules() {
  const input = $('#panel[open] textarea.rules');
  return input?.value === input?.defaultValue ? null : input;
}

// By the second half of a double click, another conflict, another question or the map may be under the pointer.
let beganInDialog;
addEventListener('click', event => {
  const inDialog = event.target.closest('dialog button');
  if (event.detail < 2) beganInDialog = inDialog;
  if (event.detail < 2 || !inDialog && !beganInDialog) return;
  event.preventDefault();
  event.stopPropagation();
}, { capture: true });

let lastQuestion = Promise.resolve(); // There is one dialog, so each waits for the answer to the one before.

/** Asks a question. Resolves to false if it is declined, and otherwise to true or what was typed in the input of that name. */
export const ask = (...question) => lastQuestion = lastQuestion.then(() => askNow(...question));

function askNow(text, verb, { input: label, secret = false, decline = 'Cancel', choices = [], value = '' } = {}) {
  const dialog = $('#question');
  const input = Object.assign($('#question input'), { hidden: !label, ariaLabel: label, type: secret ? 'password' : 'text', value });
  $('#question datalist').replaceChildren(...options(choices));
  $('#question p').textContent = text;
  $('#question .primary').textContent = verb;
  $('#question button[value=""]').textContent = decline;
  dialog.returnValue = '';
  dialog.showModal();
  input.select();
  if (!label) $('#question button[value=""]').focus(); // so that a second Enter doesn't agree unread
  return new Promise(resolve => dialog.addEventListener('close',
    () => resolve(dialog.returnValue === 'yes' && (!label || input.value.trim())), { once: true }));
}

/** Says how old an answer's root is, if the peer isn't keeping it new. */
export const describeStale = stale => !stale ? '' : stale.restored ? 'restored from a copy' : stale.synced
  ? `last synced ${new Date(stale.synced).toLocaleString('en-GB', { dateStyle: 'medium', timeStyle: 'short' })}` : 'not synced lately';

export const explainStale = stale => `This computer was ${describeStale(stale)}: ${stale.restored
  ? 'if the atlas has no other station, run “tidewater repair --accept-loss”.' : '“Sync now” brings what is newer.'}`;

export const options = values => values.map(value => el('option', { value }));

export const link = (text, onclick) => el('button', { type: 'button', className: 'link', onclick }, text);

/** Each cell knows its heading, for a screen that is too narrow for columns. */
export function tableRow(headings, cells) {
  const row = el('tr', {}, ...cells.map(cell => el('td', {}, cell)));
  [...row.cells].forEach((cell, i) => headings[i] && cell.textContent && (cell.dataset.heading = headings[i]));
  return row;
}

export const table = (headings, rows) => el('table', { className: 'plain', hidden: !rows.length },
  el('thead', {}, el('tr', {}, ...headings.map(text => el('th', {}, text)))),
  el('tbody', {}, ...rows.map(cells => tableRow(headings, cells))));

/** A button of the panel, which shows its failure there. */
export function action(text, work) {
  const button = el('button', {}, text);
  button.onclick = busy(button, () => {
    $('#panel .error').textContent = ''; // which was of an earlier try
    return work();
  }, complainIn('#panel .error'));
  return button;
}

/** Names the member who wrote a commit, a value or a pending edit. */
export const author = ({ yours, name, peer }) => yours ? 'You' : name ?? (peer ? `Member ${peer.slice(0, 8)}` : 'Another member');

/** Says what an answer from at sea may lack. */
export const unseen = answer => answer.unseen ? el('p', { className: 'advice' }, answer.unseen) : '';

export const age = answer => answer.stale ? el('p', { className: 'id' }, explainStale(answer.stale)) : '';

/** Opens a dialog, and fills it with the elements that `content` resolves to. */
export async function panel(title, content) {
  const body = el('div', { id: 'panel-body' }, 'Loading…');
  $('#panel-body').replaceWith(body);
  $('#panel h2').textContent = title;
  $('#panel .error').textContent = '';
  if (!$('#panel').open) $('#panel').showModal();
  try {
    body.replaceChildren(...await content());
  } catch (error) {
    body.replaceChildren(el('p', { className: 'error' }, error.message));
  }
  restoreFocus(body.querySelector('input, button'), $('#panel button'));
}

export function save(name, blob) {
  const anchor = el('a', { href: URL.createObjectURL(blob), download: name });
  anchor.click();
  setTimeout(() => URL.revokeObjectURL(anchor.href), 60_000);
}
