# The next day's table replaced the last

**Found by** the testing of the known list.

**How it showed.** A logger wrote each count of six sites over one file, with the ids 1 to 6. The second table replaced
the first, with exit 0.

**Cause.** One difference throughout passed for a correction.

**Fix.** [Such a table is refused](../another-table-or-a-correction.md) unless its ids are unique. A column that is
mended throughout now takes `--corrects`.

**Test.** `TestSecondTable` and `TestTablesThatShareIDs`, in which eleven such corrections now want the refusal first.
