// A record's measurements as a table, to read or to edit. Cells that aren't edited keep their exact values.
import { el, onEnter, table } from './dom.js';
import { Exact, isNumeral, plain } from './exact.js';

const columns = { measurementType: 'Measurement', measurementValue: 'Value', measurementUnit: 'Unit' };
const others = row => Object.keys(row).filter(name => !Object.hasOwn(columns, name));

export const isMeasurements = value => Array.isArray(value) && value.every(row => row?.constructor === Object);

/** Rows that `before` lacks are marked. */
export function measurementTable(rows, before = rows) {
  const old = new Set(before.map(plain));
  const result = table(Object.values(columns), rows.map(row => Object.keys(columns).map(name => plain(row[name]))));
  rows.forEach((row, i) => Object.assign(result.tBodies[0].rows[i],
    { className: old.has(plain(row)) ? '' : 'changed', title: others(row).map(name => `${name}: ${plain(row[name])}`).join('\n') }));
  return result;
}

export class MeasurementEditor {
  #body = el('div', { className: 'measurements' });
  #cameEmpty;

  constructor(rows, onChange) {
    [this.rows, this.onChange] = [[], onChange];
    rows.forEach(row => this.#add(row));
    this.#cameEmpty = new Set(this.rows.filter(row => !Object.keys(row).length));
    const add = el('button', { type: 'button', onclick: () => this.#begin() }, 'Add a measurement');
    this.element = el('div', { className: 'field wide' }, el('span', { className: 'label' }, 'Measurements'), this.#body, add);
  }

  /** The rows, but for those that the user has left or made empty. */
  get value() { return this.rows.filter(row => this.#cameEmpty.has(row) || Object.values(row).some(value => value !== undefined)); }

  #begin() { this.#add({}).querySelector('input').focus(); }

  // After the last cell comes a new row, unless that cell's row is still empty.
  #leave(input, row) {
    const cells = [...this.#body.querySelectorAll('input:not(details:not([open]) input)')];
    const next = cells[cells.indexOf(input) + 1];
    if (next) next.focus();
    else if (this.value.includes(row)) this.#begin();
  }

  #add(old) {
    const row = { ...old };
    const input = name => el('input', {
      value: plain(old[name]), placeholder: columns[name] ?? '', ariaLabel: `${columns[name] ?? name} of measurement ${this.rows.length + 1}`,
      oninput: ({ target }) => {
        const text = target.value.trim();
        row[name] = text === plain(old[name]) ? old[name] : name === 'measurementValue' && isNumeral(text) ? new Exact(text) : text || undefined;
        this.onChange();
      },
    });
    const remove = () => {
      this.rows.splice(this.rows.indexOf(row), 1);
      line.remove();
      this.onChange();
    };
    const line = el('div', {}, ...Object.keys(columns).map(input), el('button', { type: 'button', ariaLabel: 'Remove this measurement', onclick: remove }, '×'));
    if (others(old).length) {
      line.append(el('details', {}, el('summary', { className: 'id' }, 'More fields'), ...others(old).map(name => el('label', { className: 'id' }, name, input(name)))));
    }
    line.querySelectorAll('input').forEach(cell => onEnter(cell, () => this.#leave(cell, row)));
    this.rows.push(row);
    return this.#body.appendChild(line);
  }
}
