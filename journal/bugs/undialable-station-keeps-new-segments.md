# A station that could not be dialled kept new segments to itself

Covers `undialable-station-keeps-new-segments`.

**How it showed.** One station had a wrong `--advertise`. `sync` exited 0, and queries of its root exited 3.

**Cause.** The station's own stream to the sequencer was taken as proof that it could do a job. Nobody could fetch what it built, and the replays went to it again.

**Fix.** The sequencer passes over a station that hasn't answered its pings for 3 s: no jobs, no replays, and no handing back of the lead. Its calls' edits are sorted again elsewhere.
What it built before that was noticed is replayed by others. `status` names it.

**Tests.** `TestWorkGoesOnBesideAStationThatCannotDoItsPart` and `TestTheSequencerNamesAStationThatItPassesOver` in `test/sim`.

**Cost.** A station that is too busy to answer pings gets no jobs until it does.

## Attempts to break it
With real processes, the first of six stations and the first of two were put behind an address that refuses everybody. Every root that a `sync` returned could be read.
With two, a boat's commits can't be handed over at the other station, as when one is down.

**A station that only the sequencer could dial brought the whole bug back,** as with an address on a private network that the two share. `sync` exited 0 and queries exited 3.
No replay was made, as the sequencer found the segments in reach. In the simulator later calls got no root either.

Stations now tell the sequencer whom they can't reach. It passes over one that two of them miss, since those may be the other custodians of a segment, and a replay doesn't count what such a station has.
One that misses most stations has no say. In a fleet too large for all to ping each other, a station keeps pinging those that it has missed and the sequencer has not.
The tests are the flaw "station hardly dialled" in `test/sim`, and the scenario `hidden` in `sequencer`. `Up` and `Hello` have a new field each.
In a large fleet it takes some seconds until two stations have pinged the hidden one, and longer if only a few miss it. Two hostile stations can keep up to half the fleet from getting jobs.
Seeds 2003001 to 2012000, which have this flaw too, had no violation.
