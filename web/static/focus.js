// Keeps the keyboard's place. A browser forgets it when the element that has it is hidden, disabled or replaced.

const remembered = 30;
let trail = []; // of what has had the focus, the latest first
let byKeyboard = false; // else to focus an input would bring up a phone's keys

addEventListener('focusin', ({ target }) => { trail = [target, ...trail.filter(other => other !== target)].slice(0, remembered); });
addEventListener('keydown', () => { byKeyboard = true; }, { capture: true });
addEventListener('pointerdown', () => { byKeyboard = false; }, { capture: true });

function isLost() {
  const { activeElement: element, body } = document;
  return element === body || element.matches(':disabled') || !element.getClientRects().length;
}

/** If the focus is lost, gives it to the first that can take it: of `likeliest`, and then of what had it before. */
export function restoreFocus(...likeliest) {
  for (const element of [...likeliest, ...trail]) {
    if (byKeyboard && isLost()) element?.focus({ preventScroll: true });
  }
}
addEventListener('close', () => restoreFocus(), { capture: true });

/** Has keys open a list of actions. They would otherwise choose from it unseen, and so start the first. */
export function openByKeys(select) {
  select.addEventListener('keydown', event => {
    const chooses = /^(Arrow.*|Home|End|Page.*|\S)$/.test(event.key) && !event.altKey && !event.ctrlKey && !event.metaKey;
    if (!chooses || !select.showPicker) return;
    event.preventDefault();
    select.showPicker();
  });
}
