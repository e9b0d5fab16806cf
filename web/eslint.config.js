import js from '@eslint/js';
import globals from 'globals';

// These scripts are older than the project's use of ESLint. Every other script is checked.
const unchecked = [
  'static/activity.js', 'static/advice.js', 'static/api.js', 'static/box.js', 'static/chart.js', 'static/coast.js',
  'static/conflicts.js', 'static/degrees.js', 'static/dom.js', 'static/editor.js', 'static/exact.js',
  'static/filter.js', 'static/importer.js', 'static/main.js', 'static/measurements.js', 'static/peer.js',
  'static/reports.js', 'static/results.js', 'test/fleet.js', 'test/page.test.js', 'test/parts.test.js',
  'test/season.test.js',
];

export default [
  { ignores: [...unchecked, 'static/lib/'] }, // static/lib holds copies of npm's packages
  js.configs.recommended,
  { files: ['static/**'], languageOptions: { globals: globals.browser } },
  { files: ['test/**'], languageOptions: { globals: { ...globals.node, ...globals.browser } } }, // tests run functions in the page
];
