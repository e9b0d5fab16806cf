# A station whose disk failed reads, or hung, stopped calls

Four stations in one process took calls of 20 and 5,000 records from three boats for 25 s. The disk of the sequencer, or of another, gave EIO on a tenth, six tenths or all of its reads,
its writes, its syncs, or all three. Each sync was followed by a query. Afterwards the records were counted, and all copies verified. Files for sorting were not made to fail.

Nothing was lost and no answer was wrong in any of the 24 cases. With errors on writes or syncs no call failed. `status` names such a station only while its test writes fail, so on and off if only some do.

**How it showed.** With most reads failing on the sequencer, or all on any station, calls everywhere exited 3, and `status` named nobody.

**Cause.** A station tested only its writes. It kept the lead, and built segments that it could not read. It also said that it held those, so they were not replayed.

**Fix.** For 30 s after a read has failed three times, a station says that it can't write, and is passed over. Meanwhile it vouches only for segments whose first node it can read.
When a station is passed over, the others also stop putting off their copies, or a query of what it had just built would wait 30 s for the replay (`TestCopiesStopGivingWayOnceAStationIsPassedOver`).
All calls then ended well, the slowest in 8 s. The test is `TestWorkGoesOnBesideAStationWhoseDiskFailsReads`.

**Cost.** One bad sector keeps a station from settling for 30 s, and may move the lead.

## A disk that hung during a call
The call then stood still without a word, and the boat waited for its whole timeout. Only a sequencer noticed that its own disk hung.

When a call has not moved for 2 s, the station now syncs its disk. If that takes 8 s (23 s in a fleet of 100 or more), it says `Waiting` to its boats, which call elsewhere, and turns new ones away.
The test is `TestABoatLeavesAStationWhoseDiskHangsDuringItsCall`.

**Cost.** One more sync every 2 s on a station whose calls are waiting. The boat loses about 11 s, so a shorter `--timeout` ends first. A disk that hangs only on reads is not noticed.

## Attempts to break it
In fleets of one, two and three, every station had a read fail at the same moment, so all said that they could not write. Calls of 20 and 6,000 records then settled within 0.2 s each. The test fails if failed reads are ignored.
