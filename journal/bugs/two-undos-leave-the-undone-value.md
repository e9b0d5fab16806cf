# Two undos apart left the undone value

**Found by** the testing of edits and merging.

**How it showed.** A patch and a corrected import were in conflict. Each was reverted, apart. The record then showed the patch's value
alone, and not what both had replaced.

**Cause.** The patch's revert put the old value behind the import, where it waits until that has an undone source. The import's revert
removed its row, and left none.

**Fix.** A revert whose values stood beside another commit's leaves undone nulls under its target's origin (`undoing.trace`). The old value
then counts, in conflict with the patch's, which the other revert wrote again. It costs one idle source. A record with values from before
stamps gets none, as the nulls would count once its rows were undone.

**Test.** `TestUndo_OfTwoSidesApartKeepsWhatBothReplaced`.
