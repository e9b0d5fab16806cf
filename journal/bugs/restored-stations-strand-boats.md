# After a full restore, boats were told for ever that their commits were safe

**Reproduction:** `restored-stations-strand-boats`.

**How it showed.** Every `sync` exited 3 with "safe ashore ... sync again later", and `--no-wait` exited 0. The commits never settled.

**Cause.** The boat's base holds a commit that was made after the backup and that no peer has. A root can't take a commit without its past, and
a commit's hash covers its parent, so those very commits can never settle. Their edits can, as new commits.

**Fix.** The station withholds `HandedOver` until it has the boat's bases, and says `Lost` once every station has answered that it lacks one of
their commits. It also has those of their other commits settled that the boat can supply and that build on nothing lost. If the call then runs out of time, `sync` exits 1 and says how to save the edits. It isn't done unasked, as the missing commit may be on
a boat that is still at sea. The operator's guide has the steps.

**Tests.** `TestABoatIsToldHowToSaveItsEditsOnceItsBaseIsLostAshore` in `internal/attack`, which also follows the steps.

**Cost.** Protocol 3 has `Notice.Lost`. A boat of protocol 2 exits 3 as before, but is no longer told that its commits are safe.

## Attempts to break it

With real processes, a boat settled a put, a patch, a delete and an import on top of the lost commit, and then followed the steps. **All four were lost**, as `pending --edits` had only
what was pending. A pending patch of one of those records made `commit` refuse the whole file. The hint that `pending --edits` prints named the lost root for `--root`.

`Lost` now comes with all the commits of the bases that the station's head lacks. The boat saves that, and until its base changes or turns up, `pending` lists its own commits among them
before the pending ones (`atlas/orphans.go`). `status` has `base_lost`. `TestCommitsThatHadSettledOnALostOneAreSavedWithThePendingOnes` shows it.

That costs `Notice.Lacks` and the note `lost-base`. The edits are made again as one commit, so they win over what others have written since the restore.
A record that was both imported and edited comes back as a put. If the sync ends before the station has settled what it can, those edits are listed too.

`settleRemains` was read as a way in for a revoked member's commits. Like `bringIn`, it starts only on a writer's word, which [the threat model](../../docs/threats.md) allows.

## Replaced by replay
The edits are made again commit by commit, on what is left of their parents, so they conflict with what others have written since the restore: see [replay](../replay.md).
