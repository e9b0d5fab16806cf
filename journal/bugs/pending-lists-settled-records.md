# `pending` listed a settled record as if deleted

**Found by** the promise checker, and listed as K36. The tests of `d98252e2` reproduced it.

**How it showed.** At sea, an old file brought a restored boat one of its own commits, long settled. `pending` listed its record with no `doc`.

**Cause.** The base has later commits of that writer, whose runs are not aboard, so the commit can't be told from a fork, and is carried. All of a
member's own carried commits were listed.

**Fix.** Such a commit is checked with a station. With none in reach, `pending` lists the rest, says what it left out, and exits 3. `pending --edits`
keeps it, as a rescue skips what has settled.

**Test.** `TestPending_LeavesOutASettledCommitThatAFileBringsBack`.
