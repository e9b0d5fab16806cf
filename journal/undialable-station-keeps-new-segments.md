# A station that could not be dialled kept new segments to itself

Covers `undialable-station-keeps-new-segments`.

**How it showed.** One station had a wrong `--advertise`. `sync` exited 0, and queries of its root exited 3.

**Cause.** The station's own stream to the sequencer was taken as proof that it could do a job. Nobody could fetch what it built, and the replays went to it again.

**Fix.** The sequencer passes over a station that hasn't answered its pings for 3 s: no jobs, no replays, and no handing back of the lead. Its calls' edits are sorted again elsewhere.
What it built before that was noticed is replayed by others. `status` names it.

**Tests.** `TestWorkGoesOnBesideAStationThatCannotDoItsPart` and `TestTheSequencerNamesAStationThatItPassesOver` in `test/sim`.

**Cost.** A station that is too busy to answer pings gets no jobs until it does. Only the sequencer's view counts: a station that it can dial, and some others can't, still gets jobs.
