# A revert's message did not begin as it was given

**How it showed.** `revert -m TEXT` was logged as `Revert ROOT: TEXT`, and a script that knows its commits by the start of their messages failed. Found by running the recorder's judge. It was in no release.

**Cause.** [A fix](revert-undoes-a-later-write.md) needs every revert to name its target, and put that first.

**Fix.** It is `TEXT (Revert ROOT)`, or `Revert ROOT` without a text. One function reads it (`revertedBy`), and takes only those two forms, before any credit. An import used to take any message that began with "Revert " for a revert's.

**Test.** `TestARevertsMessageBeginsAsItWasGiven`, `TestOnlyTheMarkTellsARevert` in `internal/atlas`.

**Cost.** The text may have 4,074 bytes, not 4,096. A commit whose message is made by hand in exactly one of those forms still [passes for a revert](revert-misjudges-later-commits.md#still-open).
