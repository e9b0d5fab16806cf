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
`pending --edits` has only what was pending: a commit that had settled on top of the lost one is lost with it.
