# A sequencer with a thin link benched a sound station, and kept the lead

**Found by** the promise checker, with seed 11, on a busy machine.

**How it showed.** Among five stations, five syncs hung for the three minutes that the sequencer's link had 1 Mbit/s. Its log has one station benched for a thin link, which was not itself. Nothing was lost.

**Cause,** from that log and the code. A single backlog counts against its receiver. That station took the only seat, and kept it, as the sequencer's backlogs to it went on.
A sequencer could bench itself without a free seat only if fewer than all seats were taken for thin links.

**Fix.** One that is late to most stations gets one seat more. With no bound, the lead would go round a fleet whose links are all thin.

**Not shown.** The stall didn't come again in 14 more runs of that seed without the fix, 8 of them at `d98252e2`, which has the same rule. So no real fleet has shown that this ends it.

**Test.** `TestSymptoms_chokedSequencerThatHasBlamedAnother` in `sequencer`.
