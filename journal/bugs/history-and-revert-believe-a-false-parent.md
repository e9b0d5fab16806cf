# Readers believed the tree of a commit's parent

Covers `history-and-revert-believe-a-false-parent`.

**How it showed.** A boat signed a commit on a true log over a false tree. `history` then left out edits, and `revert` deleted the record or wrote the boat's values.

**Cause.** Nothing checked that a station had settled a parent's base before its records were read.

**Fix.** `DB.Trusted` asks for a station's word on a base that the peer doesn't know. Failing that, it lays the commits of that base's log over the newest known root that the log holds.
`history`, `revert`, a conflict's `before`, `merge`, `diff`, `commit --root` and every read at a commit's root go through it, so such a commit can still be undone. If a parent lacks its past, `history` searches the commits.

**Test.** `TestNoReaderBelievesTheTreeOfACommitsParent` in `internal/attack`.

**Cost.** A round trip for each base that is new to the process, and 2 s for a false one. If no known root is within 250,000 edits of a false one, the command exits 3 after 20 s more, and `history` searches or says that it is cut short.
At sea, the root of another boat's commit can't be read if this boat never knew its base.

## Attempts to break it
The attack was repeated after the false root had been read by its hash, tagged at a station and at a boat, merged, and claimed by the rogue. `history`, `before` and `revert` stayed right.
A commit made on the rogue's commit read true values. With `Trusted` taken out, the test fails.
