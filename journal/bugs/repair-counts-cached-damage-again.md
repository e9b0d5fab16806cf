# A boat's second repair counts the same damaged chunks

**Found by** the checker's work, in a draft of `TestRepair_CountsTheDamagedChunks`.

**How it showed.** Two leaves on a boat were damaged. `Repair` reported two damaged chunks and a whole peer, and so did the next `Repair`.

**Cause.** The boat had only read those leaves, and didn't keep them. The scrub marks a damaged chunk, leaves it in the index, and counts
every entry that can't be read. A repair fetches only what the peer should hold. So nothing replaces these entries until a query fetches them again.
`whole` is right, and so are the answers. But the crew is led to think that the disk is still decaying, or that the repair failed.

Two controls confirm it. The second count is 0 if the records are kept (`TestRepair_LeavesNoDamageInWhatIsKept`),
or were read in between (`TestRepair_CountsTheDamagedChunks`).

**Fix.** Once a boat is whole, `repair` drops the entries whose bytes are wrong, as a collection might have. One that only a read
error hides stays. Four fixes were weighed, and that is the third.
- Count only new marks. A first repair would then report nothing of what a read or the background scrub had found.
- Leave out what the file `damaged` lists. The background scrub writes that too, so a first repair could still report nothing.
  To note what a repair has reported would change the folder's format.
- Drop marked entries once the peer is whole. A mark may come from a passing read error, and a sound delta is marked while its base is damaged.
  Both can be read again later, which matters at sea. But such a delta is only cached too.
- Fetch them again. The index has only half of each hash, and a repair at sea should not wait for what it doesn't need.

**Test.** `TestRepair_CountsCachedDamageOnce`, in `test/e2e/repair`.
