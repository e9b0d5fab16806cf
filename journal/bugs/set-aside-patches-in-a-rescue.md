# A rescue dropped a patch that was set aside, or brought back one that was replaced

Both were found by the tester of the fixes to imports and rescues, who compared a rescue of [such patches](rescue-drops-a-value.md#patches-that-a-repair-has-set-aside) with the boat's own sync.

## Dropped
**How it showed.** A swap brought another member's put of the record, and the boat then patched another field. `pending --edits` left out the patch that was set aside.

**Cause.** It asked whether the last edit was this member's, and whether any was a put or delete. Those need not be the same edit.

**Fix.** The patch is left out only for a put of this member's that it had not seen, or for such a delete while the record is still deleted.

A field that such a later patch has written is left out too. It used to be a conflict, in which the older value was shown.

**Test.** `TestARescueKeepsASetAsidePatchBesideAnothersPut` and `TestARescueShowsTheCorrectionOfASetAsidePatch`. **Cost.** None.

## Brought back
**How it showed.** The boat replaced the record by a put, and a swap then took the patch back into the head. Its field was shown again, without a conflict, and a rescue made that last.

**Cause.** A swap [replaces such values again](lost-commit-is-not-reported.md), but gave up altogether if any one of their records was out of reach. Here that was another record, which had been imported at sea.

**Fix.** It mends the records that it can read, and looks at all again at the next swap or sync.

**Test.** `TestASetAsidePatchIsReplacedAgainWhileAnotherRecordIsOutOfReach`. **Cost.** A swap may make one small commit that the next sync would have made.

## A patch before a delete
Found by a tester of the fixes, by reading. Edits in a row that are set aside were folded into one line, so a patch and then a delete were listed as the delete.
If another's edit brought the record back, it lacked the values that a sync would have kept. The patch now has its own line, and the delete comes [`after`](rescue-drops-edits-before-a-delete.md) it,
unless some edit beside them has brought the record back already. That costs one more side. `TestARescueKeepsASetAsidePatchBeforeItsDelete` failed without it, as a known bug.

A tester of that fix found that such a delete then hid an edit ashore, if the head's base had moved since: it came after the other lines' newer root too. It is now folded as before in that case (`TestARescuedDeleteOnAnOlderBaseHidesNoLaterEdit`).

## Still open
**On an older base,** the patch before a delete is therefore still dropped: `TestKnownBugARescueDropsASetAsidePatchBeforeItsDeleteOnAnOlderBase`.

**One more value in a listed conflict.** A rescue and a sync still differ in two ways.
- If a swap has taken the patch back into the head while its record is out of reach, a rescue lists it beside its correction, which is shown (`TestKnownBugARescueListsASetAsidePatchBesideItsCorrection`).
- After a put or patch, and then an import that disagrees with it on a field, the boat's own sync lists the replaced value beside those two. A field that is a conflict anyway is left alone, as a write would end that conflict (`TestKnownBugASyncListsASetAsideValueInALaterConflict`).

## Replaced by replay
Repair and rescue [copy commits one for one](../replay.md), so the mechanisms above are gone: nothing is set aside, reconciled or listed by sides. That page lists the tests.
