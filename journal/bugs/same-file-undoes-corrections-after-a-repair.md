# The same file undid corrections after a repair

**How it showed.** A boat put some records, imported the same rows, and corrected them. `repair` then gave up an unrelated commit before all that. The same file wrote its rows again, and the corrections became conflicts. Found by the tester of [the fix before](same-file-undoes-corrections.md).

**Cause.** The import log lists the pending commits that showed a row. A repair commits the later ones again under a new writer, so those seemed lost. So it was with the journal's intact entries.

**Fix.** A row rests on a put that was committed again, if that has just its fields (`lentAgain`).

**Test.** `TestTheSameFileChangesNothingOnceThePutOfItsRowIsCommittedAgain`, for both.

**Cost.** A repair sorts one more row for each put that it commits again.

## Still open
A row that a patch had made the record show still counts again (`TestKnownBugARowThatAPatchShowedCountsAgainAfterARepair`). Later corrections become conflicts, and no value is lost.
To give every such commit its new writer would mend that. But the lost commit may have removed a field of that record, which is then back, and nothing tells whether it had. The row would be left out in silence, although the record differs.

## Since the ledger
A row that pending commits show is written, and not borrowed, so its entry in [the ledger](../import-ledger.md) rests on no other commit (`TestSameFileAfterARepair`).
