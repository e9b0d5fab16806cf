# The waits of `history` add up

Covers `history-waits-add-up`. **It is open,** and no fix has been tried yet.

**How it showed.** In two recorded runs with short retention and stations cut off, `history --root` took 6.3 s for `--timeout 2s`, and 8.4 s for `3s`.
The first made four waits in a row with no advance: for runs twice, for a station's word on a root, and for runs again. It was late, but no answer was wrong.

**Likely cause.** `History` looks up commits and their parents one after another, and each lookup has a whole timeout. `trustedBase` waits up to 2 s for a station's word on a parent,
and then `standIn` waits for that root's log. If both fail, the search of every commit starts afresh. Nor is a lookup charged that sits out a silent station and then succeeds.
In the first run two of the lookups may have found commits, which would be progress.

**To try.** Take those waits off the timeout, as `getUnlessCollected` does.

**Test.** `TestKnownBugTheWaitsOfAHistoryAddUp` in `internal/atlas`. The link falls silent when it is asked about a parent, and `History` then waits 6 s on a timeout of 2 s.
The test adds up the time that each vain request is allowed, and reads no clock. It doesn't cover lookups that are slow and then succeed.
