# The root of a recent swap was collected

**Found by** a trial of [the fix for young commits' roots](young-commit-root-is-collected.md).

**How it showed.** With a retention of 20 s, the root that a boat had after a swap could not be read at an age of 9 s.

**Cause.** Only the bases that commits were made on were renewed. A swap is read over the newer of two boats' bases, on which nobody need have committed.

**Fix.** When a call has handed commits over, its station notes the caller's bases too. It tells the record keepers of those on which no commit was made, as it may be down at the next collection.
A first version noted them only once the call had settled, which missed `--no-wait`, and told nobody.

**Cost.** One more write of metadata for such a call, with no flush, and after a swap one message to each record keeper.

**Test.** `TestRetention_StartsAgainForTheBaseOfASwap`, `TestRetention_OfASwapByFileOutlastsTheStationThatWasCalled`. A swap by file was suspected, wrongly: its test made the base old only after the call, which no clock does.

## A boat that calls after its base has expired
It finds that base collected. Until it calls, the stations can't tell it from a boat that has swapped nothing, or has sunk, so they could only keep every root that any boat sailed with for ever.
The test that asked for the base to stay could therefore never pass. What is promised is that the head can be read.

**Fix.** The swap's head is treated as [a late commit](commit-on-collected-root-unreadable.md) is. A station that hears of it after it has collected the base says so, and any peer then reads it from its commits.
The station notes that as a second copy of the alias, which an earlier build takes for any other. A head whose boat called in time still ends with its base.

**Tests.** `TestSwapOnACollectedRoot_IsReadFromItsCommits`, `TestSwapOnACollectedRoot_IsCollectedIfItsBoatCalledInTime`.

**Still open.** It has a late commit's limits. A head over two settled roots, of which neither holds the other, is not read so. A witness that retires doesn't hand such an alias on.
