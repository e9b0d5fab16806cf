# A position of -9, -9 in JSON was a place

**Found by** the testing of the known list.

**How it showed.** A search off Ascension found a cod of the North Sea.

**Cause.** Only tables were checked for the code, and only if another cell showed it.

**Fix.** A position that is the same nines in both coordinates is refused in any format, unless the table shows it to be
a code. `--positions degrees` says that it is a place. Exports are exempt, and so is NDJSON that is restored with
`--no-made-dates`.

**Test.** `TestMissingCodes`, whose case `no_code` now wants the refusal.
