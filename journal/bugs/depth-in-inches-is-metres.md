# Depths under `Depth (in)` were taken for metres

**Found by** following up the leads.

**How it showed.** 30 inches were 30 m, with no note.

**Cause.** `in` was in no list of units, as it is also a preposition. Any unknown unit counted as metres.

**Fix.** Alone in brackets, `in` is inches. An unknown word there stops the import, unless it says which depth is meant, as `(max)` does. So does `depth_in`, unless another heading ends in `out`.

**Test.** `TestUnitsInHeadings`.
