# One faulty station stopped large calls

Covers `one-faulty-station-stops-large-calls`.

**How it showed.** One station of six served its rows wrongly. No wrong root was made, but the commit never settled, and nothing said which station it was.

**Cause.** The sums are only a total. After they had disagreed, the same stations got the same shares.

**Fix.** All that took part are suspects, and each new try leaves some out (`sequencer/passedover.go`). Of six or fewer it is one at a time, so that the try which succeeds names
the station in `status`. Halving alone fails if two stations are faulty: with one left out the other spoils the try, and the wrong half is cleared. So once all suspects have been cleared, halves are drawn by lot.
A single station that is left out comes back when it opens a new stream, as after a restart, and stays the first suspect.
The same goes for two owners that disagree, and for a replay that gives another hash.

**Tests.** `TestNoRootIsPublishedWithRowsMissing` demanded that the commit not settle while the station was faulty. It now demands that an epoch fails, that the root which comes
is what its commits give, and that `status` names the station. The rogues of `TestMangledOffersCrashNoSequencer` and `TestMangledReportsCrashNoSequencer` now open new streams, or they would be left out, and their messages with them. In `test/sim`: `TestWorkGoesOnBesideAStationThatCannotDoItsPart` and `TestTwoStationsThatLoseRowsAreFoundAmongMany`.

**Cost.** A fault that happens once leaves an innocent station without jobs for 30 minutes, or half of a large fleet for two. If the base itself is wrong, half the fleet gets no jobs while the commit that
meets it keeps being tried. A new sequencer starts the search again. The search doesn't cover a fault in the sequencer's own planning or checking.

## Attempts to break it
`TestNoRootIsPublishedWithRowsMissing` and the two tests with rogues were compared with their old forms, and 3,000 new seeds were run, of which 745 end with a station that loses rows. Nothing broke.
A hostile station that was passed over [could still hold up calls](a-passed-over-station-holds-up-calls.md).
