# Commits that were handed over did not settle after a restart

**How it showed.** A boat handed over 400 commits, each of a new writer, as after so many reboots, and sailed. Both stations were killed and started again before those had settled.
Fifty seconds later none had, and nothing was moving. They were safe on both disks, and `status` listed them.

**Cause.** An inbox has 16 writers' runs settled at a time, chosen at random. Each of those built on another writer that had no slot, and held its own for two minutes. Then 16 others were drawn.

**Fix.** The writers that wait for the fewest others in the inbox go first. One gets a slot only if those have just got theirs, and then also if its own turn has not come.
It goes by numbers, which a fork can confuse. So a run that has been there for two minutes may use the four slots for long shots, whatever it seems to wait for.

**Test.** `TestAChainOfManyWritersSettlesFromAnInbox`, which failed first.

**Cost.** A chain settles at up to 16 writers every two seconds. A station may offer a run that another has in hand, if it builds on one that nobody has. No format changes.

## Attempts to break it
With real processes, the 400 commits then settled. At first a run that came too early took a long shot, and its pauses between offers held up all behind it for up to 8 s. It now waits in the inbox.

**Broken, and fixed.** A reader of the fix found that runs which may never settle were offered in a fixed order, and could keep all their slots from two writers who only seem to wait for each other.
They are now offered in random order (`TestRunsThatSeemToWaitForEachOtherGetATurnBesideStrandedOnes`). `TestAChainOfManyWriters…` now runs with the large tests, two at a time, and still under the race detector.
