# Revert asked every later patch about a removed field

**How it showed.** An import had dropped a column, and others had since patched other fields. Undoing it took 148 s over a slow link, for 40 patches. It left the column out, and listed it, after 200 patches of one record, once a patch's parent was collected, or at sea. Found by the tester of [the fix that caused it](revert-misjudges-later-commits.md).

**Cause.** Any later value may hide a put that lacked the field too. So the record was read as each later commit had found it, one after the other, and doubt counted as a write.

**Fix.** The edits of all later commits are read once, side by side. A record that they only patch needs no more asking (`onlyPatched`).

**Test.** `TestARevertBringsBackAFieldAfterManyPatchesOfOthers`.

**Cost.** Such a revert reads up to 20,000 later edits, in up to 1,000 runs, whatever records they are of.

## Still open
If there are more, if one is out of reach, or if the record has been put, imported or deleted since, its later commits are asked as before, at about six round trips each. The field may then be left alone and listed (`TestKnownBugARevertAtSeaLeavesARemovedFieldBesideAnothersPatch`). Nothing is lost.
That the record still has a value of the commit to undo is not enough. Another member may have put it apart, without the field, and in the record that can look just like a patch. That removal would be undone in silence.

## Closed
A put now leaves a stamp, so [the new revert](../revert-by-states.md) asks no later commit. `TestRevertAtSeaBringsBackAFieldBesideAnothersPatch`.
