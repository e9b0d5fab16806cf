# `resolve` replaced values that came after the list

**Found by** the tests of edits.

**How it showed.** A third position arrived with a listed latitude and a new longitude. Or a third value arrived after a first `resolve`, and the user chose again. Both were replaced unseen.

**Cause.** A field with no note of its list was not checked. The other coordinate had none, and `resolve` dropped the note.

**Fix.** A position has one note, which tells its reports apart by origin. So a third report of the very same position is refused too, until it is listed.
`resolve` leaves a note that no value matches, as any later conflict has a value that the user never saw. Over HTTP the next list replaces that note, as it is the first of a new conflict.
A damaged note, which passed for none, now has the choice refused. A conflict that this peer has never listed can still be resolved without a root.

The check of edits found one more beside it: under a pending import, a chosen latitude got a null for its longitude, as that was read without the record under the row.

**Test.** `TestResolveRefusesWhatHasComeSince`, `TestResolveRefusesIfTheNoteOfTheListIsDamaged`, `TestConflictsOfAPendingImport/over_a_position`.
