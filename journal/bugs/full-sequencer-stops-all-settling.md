# One full disk, the sequencer's, stopped all settling

Covers `full-sequencer-stops-all-settling`.

**How it showed.** Once the sequencer's disk had reached its reserve, every `sync` with commits exited 3, at every station.

**Cause.** Each epoch writes its log and top tree at the sequencer. Its heartbeat said only that `Sync` had returned, so it kept the lead.

**Fix.** Twice a second a station asks its store for room. After a job, an epoch or a sync of the disk has failed, or while copies lag by 30 s, it also writes
a few bytes, as nothing else shows a disk that gives errors. One that can't write says so in its heartbeat and to its sequencer. It then ranks after all that can,
gets no jobs, doesn't hold back large epochs by lagging, and is named by every station's `status`. Withholding the heartbeat would have been simpler,
but a fleet of full disks would then have no sequencer, and a `sync` without commits needs one.

**Tests.** In `test/sim`: `TestWorkGoesOnBesideAStationThatCannotDoItsPart`, `TestOneStationLeadsWhateverDisksAreFull` and `TestTheSequencerNamesAStationThatItPassesOver`.
Every seed now ends with such a flaw, after all that it did before. In `internal/station`: `TestAStationFindsOutThatItCannotWriteAndThatItCanAgain`.

**Cost.** One `statfs` twice a second. New fields in `Heartbeat`, `Hello`, `Up` and `Ping`, all between stations. A disk that hovers at its reserve moves the lead back and forth.

## Attempts to break it
With six real stations, every write of the sequencer's was made to fail, by a limit on the size of its files. Calls of 100 to 40,000 records and their queries took under a second, `status` named the station,
and it took the lead back once the limit was lifted. Then its disk was filled and freed every 0.6 s, with another station down. All of 175 calls ended well, the slowest in 1.8 s. Errors on reading [were another bug](a-station-whose-disk-fails-reads.md).
