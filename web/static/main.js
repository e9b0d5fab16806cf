// Wires the parts of the page together. Each part owns some elements of
// index.html, and tells the others what happened through its on… properties.
import { Activity } from './activity.js';
import { names, opening } from './advice.js';
import { notAboard, queryString, unanswered } from './api.js';
import { Chart, NoChart } from './chart.js';
import { Conflicts } from './conflicts.js';
import { Corrections } from './corrections.js';
import { closeDialogsOfSearch } from './dom.js';
import { Editor } from './editor.js';
import { FilterForm, filterInAddress } from './filter.js';
import { HandOver } from './handover.js';
import { Importer } from './importer.js';
import { Peer } from './peer.js';
import { Results } from './results.js';
import { Stations } from './stations.js';
import { offerTaxaImport } from './taxa.js';
import { Review } from './review.js';
import { Undo } from './undo.js';

const chart = window.L && window.topojson ? new Chart() : new NoChart();
const form = new FilterForm(chart);
const results = new Results(chart, form);
const editor = new Editor(chart);
const conflicts = new Conflicts();
const peer = new Peer(chart, form);
const activity = new Activity();
const importer = new Importer();
const review = new Review();
const undo = new Undo();
const corrections = new Corrections();
const handOver = new HandOver();
const stations = new Stations();

let choosing = new AbortController(); // of a search to open on
form.onSearch = (filter, options) => {
  choosing.abort();
  const address = `#${queryString(filter)}`;
  if (address !== location.hash) history[location.hash && !options?.followed ? 'pushState' : 'replaceState'](null, '', address);
  results.search(filter, options);
};
form.onReset = () => {
  form.show({});
  chooseSearch();
};
async function chooseSearch() {
  choosing.abort();
  const { signal } = choosing = new AbortController();
  try {
    const { filter, note } = await opening(activity.status.kept ?? [], signal);
    form.propose(filter, { note });
  } catch (error) {
    if (signal.aborted) return;
    if (location.hash) history.pushState(null, '', location.pathname);
    results.forget(error.message === notAboard ? 'No area is kept aboard, and no station is in reach. You can still add and import records.' : error.message);
  }
}
form.onFirstTyping = async () => {
  try {
    for await (const found of names(activity.status.kept ?? [])) form.suggest(found);
  } catch (error) {
    if (error.code !== 'unreachable') throw error;
  }
};
const followAddress = () => filterInAddress() ? form.search(filterInAddress(), { followed: true }) : form.onReset();
addEventListener('popstate', () => {
  results.stop();
  closeDialogsOfSearch();
  editor.leave();
  followAddress();
});

results.onRecord = chart.onRecord = activity.onRecord = review.onRecord = undo.onRecord = id => editor.open(id);
activity.onUndo = review.onUndo = importer.onUndo = (target, question) => undo.revert(target, question);
review.listCommits = pages => activity.listCommits(pages);
peer.onShowKept = filter => form.search(filter, { asked: true });
const refresh = editor.onSaved = conflicts.onResolved = activity.onChanged = undo.onUndone = importer.onImported = () => {
  if (!results.refresh()) chooseSearch();
  peer.poll();
};
corrections.onCorrected = handOver.onTaken = refresh;
results.onCorrect = (filter, overview) => corrections.open(filter, overview);
offerTaxaImport(refresh);
peer.nextSearch = () => results.dueNext();
peer.onSynced = fetched => fetched ? form.search(form.filter) : refresh();

peer.onSilent = () => stations.showSilence();
peer.onBack = () => results.filter ? results.retry() : form.blank && chooseSearch();

let atlas, head, online, missed;
peer.onStatus = status => {
  if (!atlas) editor.start(atlas = status.atlas);
  if (status.atlas !== atlas) return location.reload(); // another is served at this address, and nothing here is of that one
  [activity.status, review.status, results.online] = [status, status, status.online];
  conflicts.mayWrite = status.role !== 'reader';
  stations.show(status);
  handOver.show(status);
  if (!head && !results.filter) {
    if (filterInAddress()) form.propose(filterInAddress(), { followed: true });
    else chooseSearch();
  }
  // A link, or a peer that answers again, may make known what was not.
  if (status.root !== head || status.online !== online || unanswered !== missed) {
    conflicts.refresh();
    editor.follow();
  }
  [online, missed] = [status.online, unanswered];
  results.noteHead(head = status.root);
};
peer.poll();
importer.resume();
