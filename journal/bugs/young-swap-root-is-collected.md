# The root of a recent swap was collected

**Found by** a trial of [the fix for young commits' roots](young-commit-root-is-collected.md).

**How it showed.** With a retention of 20 s, the root that a boat had after a swap could not be read at an age of 9 s.

**Cause.** Only the bases that commits were made on were renewed. A swap is read over the newer of two boats' bases, on which nobody need have committed.

**Fix.** When a call has handed commits over, its station notes the caller's bases too. It tells the record keepers of those on which no commit was made, as it may be down at the next collection.
A first version noted them only once the call had settled, which missed `--no-wait`, and told nobody.

**Cost.** One more write of metadata for such a call, with no flush, and after a swap one message to each record keeper.

**Test.** `TestRetention_StartsAgainForTheBaseOfASwap`, `TestRetention_OfASwapByFileOutlastsTheStationThatWasCalled`. A swap by file was suspected, wrongly: its test made the base old only after the call, which no clock does.

**Still open.** A boat that calls only after its base has expired finds it collected (`TestKnownBugTheRootOfASwapIsCollectedWithItsOlderBase`). Until it calls, the stations can't tell it from a boat that has swapped nothing,
or has sunk. They could only keep every root that any boat sailed with for ever, or [build it again](copied-folder-gives-up-a-tagged-root.md).

**Reading it from its commits** was built and run, as for [a late commit](commit-on-collected-root-unreadable.md). A station that heard of the head after it had collected the base noted that, and said so when asked.
The boat, a station and a new reader then read it, among one and three stations. A head whose boat had called in time was still called collected.

It was taken out, as that note is a new stored key, and so needs a new folder version. Nothing in folder 10 tells the two heads apart: a station doesn't keep when it collected a root, and a late commit's note is by its run,
whose own base may be retained. Without the note every old head would be answered, where promise 46 has it called collected.
