# A station lacked what it had just settled for a boat

**How it showed.** Two tests failed now and then: a boat's `sync` had returned, and the next command on its station didn't see the boat's commits. A `patch` there said that there was no such record,
and a `put` was concurrent with what it was meant to replace. With a delay of 0.7 s put in on purpose, eight tests failed.

**Cause.** A station's own head follows the settled one in the background, and has to be saved first. The answer to the boat doesn't wait for that.

**Fix.** A command that uses a serving station's head first waits until that has followed, for a second at most, as the move may itself be waiting for a long write. Calls are not held up.
Only `sync` promises the newest root, as before.

**Test.** `TestAStationShowsWhatItHasJustSettledForABoat`, on a slow disk.

**Cost.** On a station that is settling, a command at the head may start a moment later.

## Attempts to break it
Four boats synced 371 times in 10 s with one station of three, which patched each new record at once with `--timeout 500ms`. None failed, and the slowest took 0.2 s. Killed, and not serving, the station then counted them all in 0.1 s.

The test then failed on a busy machine, as the move itself took over a second. So would it on a slow disk. The limit of a second now holds only while the move is waiting for a write or for other stations.
Otherwise a command waits up to 8 s, or its timeout (`TestAStationShowsWhatItHasJustSettledHoweverSlowItsDisk`).
