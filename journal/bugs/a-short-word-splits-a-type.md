# A short word split a measurement's type

**Found by** the test of the clients.

**How it showed.** A sum of `measurement:wet wt` left out `Wet Wt`, and a condition on `no. of eggs` left out `No. of eggs`.

**Cause.** [The fix for `Co` and `CO`](cobalt-replaces-carbon-monoxide.md) took every word of two letters for a symbol.

**Fix.** Any word may start with a capital, so a word of two letters is a symbol only if its second is one, or if it starts with the M
of mega. Nor is one that has a point after it, as in `NO. OF EGGS`, or a word such as `wt` or `at` beside others.
At first `wt` was none even by itself, and the test of the fixes found a water temperature, `WT`, added to weights.

**Cost, and what is left.** `co` now means `Co`. `TL` and `tl` stay two types, as `Tl` is thallium. A boat that upgrades at sea,
and keeps only the matches of a measurement, exits 3 for that until it has synced.

**Test.** `TestAShortWordOfATypeMayStartWithACapital`.

A later trial found that the point of `Co.conc`, as R writes a heading, joined cobalt with `CO.conc`. A point now marks an abbreviation only before a space or the end.
