# A restored boat listed settled records as deleted

**Found by** the testing of the operator's tools.

**How it showed.** A restored boat got its own later commit back from a file. `pending` listed that writer's settled records too, and none
had a `doc`.

**Cause.** A carried writer was listed from its first commit, and its records were given no state.

**Fix.** The list starts after the commits that the base holds, and each record has the state that its edits leave.

**Test.** `TestPending_OfARestoredBoatsOwnCarriedCommit`.
