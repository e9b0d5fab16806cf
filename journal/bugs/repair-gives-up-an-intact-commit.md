# `repair` gave up intact commits for a moment of read errors

**How it showed.** A boat had lost one commit. While `repair` dealt with that, the disk failed three reads in a row, as with a loose cable. Another commit, which was intact, was given up too, and with nine errors all were.
A little later in the same command, such errors deleted the import log.

**Cause.** `repair` looks at the commits three times, but acted on the last look alone. A read that fails counts as damage.

**Fix.** Before anything is given up, the disk must serve a read and take a write with its fsync, and the chunk must then fail again. Otherwise `repair` exits 1, gives up nothing, and says to run it again.

**Test.** `TestRepairGivesUpNoCommitForAMomentOfReadErrors` in `internal/atlas` starts 3, 9 and 60 errors at each read in turn.

**Cost.** One more fsync in a `repair` that gives something up. A sector that fails throughout still counts as lost.

## Attempts to break it
A boat with a zeroed sector in a large commit ran `repair` on a tmpfs with 40, 64 and 600 KiB free. Each time it gave that commit up, and kept the later one.
With 0 or 8 KiB, `repair` fails earlier, as it can't save the index, and works once there is room. The test fails if the second look is taken out.
