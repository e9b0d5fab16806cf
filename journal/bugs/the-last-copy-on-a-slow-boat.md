# The last copy was not found on a boat that was slow to answer

Covers the former exception to promise 29.

**How it showed.** If only a boat had a root, a commit or a chunk, and it took over 1.25 to 2.5 s for every answer, only its own station could get it. All others exited 3, whatever their timeout.

**Cause.** A station that is asked on another's behalf must answer in time, so it gave up on the boat, and each pass of the search began afresh.
Longer waits would slow every search, as among thousands of boats some are always silent.

**Fix.** The searches keep their times. The station asks such a boat again in the background, for up to 30 s, and has the answer or the chunks for a later pass (`internal/exchange/slowboats.go`).
What it says is still hearsay, and is checked as before.

**Test.** `TestTheLastCopyIsFoundOnABoatThatIsSlowToAnswer` in `internal/exchange`.

**Cost.** Up to four more requests may be open at a silent boat, and their answers are kept for up to 30 s. Each step of such a read takes about twice the boat's delay and 5 s more, and the timeout must allow for that.

**Limits.** A question whether a collected root is still aboard somewhere ends a second after most witnesses have answered. A slow boat's answer is then heard only by a second try, within 30 s.

## Attempts to break it
A boat that was slow on purpose could have its station keep four answers of any size that a message allows. One of over 1 MiB is no longer kept (`TestALargeAnswerOfASlowBoatIsNotKept`).
