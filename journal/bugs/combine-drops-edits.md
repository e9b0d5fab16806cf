# Keeping both edits dropped one

Covers `combine-drops-edits`.

**How it showed.** If both sides had saved a list twice, `resolve --combine` undid one side's first save. And a remark could land on another fish's row.

**Cause.** The value before was looked for only one commit back. Rows of one type were paired in order, whatever had been dropped.

**Fix.** Each side is followed back to the first value that another had seen. Nothing is offered unless that is one value, and no import has displaced one on the way.
Nor is anything offered if both sides changed a row that could be paired in two ways.

**Test.** `TestEditsAreCombinedFromTheValueThatBothSidesHad`; `TestLists` in `internal/combine`.

**Cost.** A read for each save, up to 256 for one conflict. A conflict of an import has no `before`. Some lists that were combined by a guess must now be merged by hand.

## Attempts to break it
The code was read, and `TestNoCommandMakesAValueVanish`, which combines lists wherever that is offered, played 120 seasons with voyages and swaps. Nothing broke.

**Broken, and fixed.** Of two equal rows, one side edited the first and also added a row before it. The edit was then put on the second, and combined with the other side's edit of the first as if they were two fish.
Nothing is offered there now (a case of `TestLists`). In 120,000 random lists whose rows had hidden ids, that happened 110 times, and since the fix never. No new value was ever dropped.
What still differs is an edited row that changed places with its equal, or a row that was replaced by another of its type: the lists are then those of an edit in place.

**Broken, and fixed,** by one of 400 new seasons of `TestNoCommandMakesAValueVanish`. A rescue [unsets a field that an import had left out](a-rescue-shows-what-an-import-left-out.md). Combining took that for the removal of every row, and offered a list without them,
where the boat's own sync would have offered none. Nothing is offered now if a side has unset a list that had rows (`TestARescuedImportIsNotCombinedWithAListThatItLeftOut`).
**Cost:** such a conflict is resolved by hand, also if somebody did mean to unset the list. An empty list is combined as before.

One other season failed, and that was the model's doing. `--replace` wrote a value again, and a patch on an older root replaced its first writing. A boat that had only the patch in its head rightly didn't show it, but the model knows a value by its text.
A second reader ran that season, number 20278, and agrees. After the swap, the other boat carried the import, which was made on a newer base, and had the patch in its head. After its own sync it showed both values, as a conflict.
