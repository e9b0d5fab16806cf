# `sync --no-wait` counted deferred commits as handed over

**Found by** the tests of the core, at `d98252e2`.

**How it showed.** A courier called at a station that lacked the root under a carried commit. It was told that both its commits were handed over, and
the carried one never settled.

**Cause.** `HandedOver` ignored deferred runs, which are listed only in the result, and `--no-wait` leaves before that.

**Fix.** A call with any deferred run gets no `HandedOver`. It runs to its result, which counts only what was taken, and says what is still carried.

**Test.** `TestNoWait_DoesNotCountACommitThatIsDeferred`.

The reproduction lists such a count among the right outcomes, but its script accepts only a failure, so it still exits 1. The call now gives what a
plain `sync` does: `commits: 1`, `carried: 1`, exit 0. Exit 3 would let one commit that can never settle fail every call of whoever carries it.
