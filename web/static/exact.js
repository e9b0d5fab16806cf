// JSON that keeps every digit. JSON.parse would round 9007199254740993 and turn
// 1.50 into 1.5, and the page must never change a value by showing it.

/** A number whose text JavaScript would not give back. */
export class Exact {
  constructor(text) { this.text = text; }
  toString() { return this.text; }
}

const token = /"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g;
const mark = '\0exact';

export function parse(text) {
  JSON.parse(text); // throws on what isn't JSON, before the marks could hide that
  const marked = text.replace(token, t => t[0] === '"' || String(Number(t)) === t ? t : JSON.stringify({ [mark]: t }));
  return JSON.parse(marked, (_, value) => typeof value?.[mark] === 'string' ? new Exact(value[mark]) : value);
}

export function stringify(value) {
  if (value instanceof Exact) return value.text;
  if (Array.isArray(value)) return `[${value.map(stringify).join(',')}]`;
  if (value === null || typeof value !== 'object') return JSON.stringify(value);
  const members = Object.entries(value).filter(([, v]) => v !== undefined);
  return `{${members.map(([name, v]) => `${JSON.stringify(name)}:${stringify(v)}`).join(',')}}`;
}

/** A value as a table's cell or a form's input shows it. */
export const plain = value => value == null ? '' : typeof value === 'string' ? value : stringify(value);

export const isNumeral = text => /^-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?$/.test(text);
