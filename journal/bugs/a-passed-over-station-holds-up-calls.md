# A station that was passed over still held up the others' calls

It could do so in two ways.

**Runs that nobody has.** The edits of such a station's calls are sorted again. If it offered runs that don't exist, their epoch waited while one station after another
searched for them, and the lane waited behind it. The sequencer now takes such an offer only once it has read the runs or, if it is large, another custodian says that it holds them.
That happens outside the lanes, as the fetching of bases does.

**New streams.** A station that had spoiled the sums came back as soon as it opened a new stream. One that kept doing so spoiled every try, and no call settled.
If others' calls or a replay were in the epoch that failed, it now stays out of all epochs that are cut in the next 10 s.

**Tests.** `TestAStationThatIsPassedOverGetsNoEpochForRunsThatNobodyHas` in `internal/attack`, and `TestAStationThatLosesRowsCannotSpoilEveryTryByOpeningNewStreams` in `test/sim`.

**Cost.** A small call at a station that is passed over is read once more, at the sequencer. A large one takes a round trip more, or 5 s if a custodian has just fallen silent.
A hostile station can still spoil one try every 10 s, or take a job and sit on it for 10 s. That costs time, and all calls settle.
