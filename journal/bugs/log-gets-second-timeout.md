# Beside another boat, `log` got a second timeout

**Found by** the recorder.

**How it showed.** At sea, `log --root ROOT --timeout 6s` exited 3 after 9 s.

**Cause.** The wait for a station ended without an error when only a boat was in reach, and so counted as answered.

**Fix.** It ends with `ErrNoAnswer`, which leaves its time on the clock.

**Test.** `TestALogBesideAnotherBoatGetsNoSecondTimeout`.
