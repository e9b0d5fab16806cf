# A boat with many commits could never hand them over

**Reproductions:** `long-voyage-can-never-be-handed-over`, `a-swap-keeps-a-boat-from-ever-syncing`.

**How it showed.** With 1,300 writers pending, or 1,600 large runs that a hostile boat had swapped, every `sync` exited 1: "the call has too many
commits". A swap failed on the size of a batch, or passed the load on.

**Cause.** A call brought everything aboard, a swap listed all its runs in one message, and the receiver shelved them in one batch. Each has a limit.

**Fix.** `boat/instalments.go` cuts the runs into calls of 8 MiB of descriptions, pending before carried and each after its past. A swap lists them
in messages of that size, and `Shelve` saves them so. `--no-wait` leaves only at the hand-over of the last call. A station takes a revoked member's
commits only beside a run that builds on them, so a call whose runs were refused is repeated with such a run from a later call. Refused writers are
given up in one save. A swap tries all its commits on the head at once, and halves them only if that fails; one at a time took cubic time.

**Tests.** `TestAnyAmountOfCarriedCommitsGetsThroughASwapAndLetsABoatSync` in `internal/attack` has the real sizes.
`TestCommitsGoAshoreInAsManyCallsAsItTakes` and `TestARevokedMembersCommitsSettleIfThoseOfALaterCallBuildOnThem` make each run a call.

**Cost.** With several calls, `sync --no-wait` waits for all but the last to settle. Protocol 3 has `swapItem.Runs`, and numbers before a swap's last
word. A boat of protocol 2 gets one message as before, so it must be upgraded to swap, or hand over, that much.

## Attempts to break it
With each of ten runs a call of its own, the link was cut for good at 16 places, with and without `--no-wait`. No such sync said "handed over".
After a restart and one more commit, the next settled everything without a conflict.
