// Positions as a chart gives them. internal/front/dwc/entry.go reads the same for files and commands.

const n = String.raw`(\d+(?:[.,]\d+)?)`;
const syntax = new RegExp(String.raw`^([-+NSEW]?)\s*${n}(?:\s*[°º:]\s*|\s+|\b)(?:${n}(?:\s*['′’:]\s*|\s+|\b)(?:${n}\s*(?:["″”]|'')?\s*)?)?([NSEW]?)$`);

/** Reads such as 55°30.2'N or W 3 15 20, for the letters 'NS' or 'EW'. Returns decimal degrees as text, or undefined. */
export function degrees(text, letters) {
  const decimal = text.trim().replace(',', '.');
  if (/^-?(0|[1-9]\d*)(\.\d+)?$/.test(decimal)) return decimal;
  const [, before, whole, minutes, seconds, after] = text.trim().toUpperCase().replace(/[NSEW]$/, ' $&').match(syntax) ?? [];
  const parts = [whole, minutes, seconds].filter(Boolean).map(part => part.replace(',', '.'));
  if (!whole || before && after || !`+-${letters}`.includes(before + after) ||
    parts.slice(1).some((part, i) => part >= 60 || parts[i].includes('.'))) return undefined;
  const sign = /[-SW]/.test(before + after) ? -1 : 1;
  if (!minutes) return String(sign * parts[0]); // only a sum of parts is rounded
  return String(sign * Number(parts.reduce((sum, part, i) => sum + part / 60 ** i, 0).toFixed(6)));
}
