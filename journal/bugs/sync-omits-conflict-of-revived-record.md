# A sync didn't report the conflict of a record that its revert had brought back

**Found by** the oracle of edits, seeds 10200 and 11210.

**How it showed.** A record in conflict was deleted, and that was reverted. The sync said that there were no conflicts.

**Cause.** Only the writers of a conflict's values counted as its parties, and such a revert writes only a mark.

**Fix.** An undo that wrote only a mark is a party too. Stations and boats now share one rule, `State.Parties`.

**Test.** `sync_reports_the_conflict_of_a_record_that_it_brings_back` in `test/oracle`.
