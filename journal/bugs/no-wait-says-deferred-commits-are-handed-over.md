# `sync --no-wait` counted deferred commits as handed over

**Found by** the tests of the core, at `d98252e2`.

**How it showed.** A courier called at a station that lacked the root under a carried commit. It was told that both its commits were handed over, and
the carried one never settled.

**Cause.** `HandedOver` ignored deferred runs, which are listed only in the result, and `--no-wait` leaves before that.

**Fix.** A call with any deferred run gets no `HandedOver`. It runs to its result, which counts only what was taken, and says what is still carried.

**Test.** `TestNoWait_DoesNotCountACommitThatIsDeferred`.
