// Wires the parts of the page together. Each part owns some elements of
// index.html, and tells the others what happened through its on… properties.
import { Chart, NoChart } from './chart.js';
import { Conflicts } from './conflicts.js';
import { Editor } from './editor.js';
import { FilterForm } from './filter.js';
import { Peer } from './peer.js';
import { Results } from './results.js';

const chart = window.L && window.topojson ? new Chart() : new NoChart();
const form = new FilterForm(chart);
const results = new Results(chart);
const editor = new Editor(chart);
const conflicts = new Conflicts();
const peer = new Peer(chart, form);

form.onSearch = filter => results.search(filter);
results.onSpecies = names => form.suggest(names);
results.onRecord = chart.onRecord = id => editor.open(id);
peer.onShowKept = filter => form.search(filter);
const refresh = editor.onSaved = conflicts.onResolved = () => {
  results.refresh();
  peer.poll();
};
peer.onSynced = fetched => fetched ? form.search(fetched) : refresh();

let head;
peer.onStatus = ({ root, kept }) => {
  results.kept = kept;
  // Start with what is sure to be aboard; or else with everything, if that is little.
  if (!head && !results.filter) {
    if (kept.length) form.search(kept.at(-1));
    else results.search({}, { asked: false });
  }
  if (root !== head) conflicts.refresh();
  results.noteHead(head = root);
};
peer.poll();
