# Replays kept starting from a checkpoint that had lost the same segment

**How it showed.** The packs of three stations were damaged at random under load, and one leaf of the head was lost on all. Nothing settled for two minutes, and `repair --timeout 30s` on each ran as long.
Promise 37 says one minute. The commits were all there, and making the segment from them then took half a second.

**Cause.** A pass that finds a segment of the head lost first asks for a replay from its checkpoint. The versions of a segment share most of their nodes, so the checkpoint had lost that leaf too.
The replay waited 20 s for it and failed. Each later pass, and each turn beside an audit, asked for the same one: four in a row.

**Fix.** That short cut is not taken if some of the station's share of the checkpoint is on no station in reach (`hasLostPartOf` in `custody/replay.go`). The pass then picks a base that is whole, or the empty root.

**Test.** `TestNoReplayStartsFromACheckpointThatHasLostTheSameLeaf`.

**Cost.** One more survey before such a replay, and only if the station lacks part of its checkpoint.

## Attempts to break it
Three more fleets were damaged in the same way, more heavily and again every half minute or so. Nothing was lost. The longest `repair` took 46 s, and without one `all_copies` took up to 84 s, as damage is found only when it is read.
Two fleets of the old build did not meet the long stall again, so only the test shows the difference. A replay still fails once if its base has damage that nobody has read yet.

After a change of the roster, a station lacks the new part of its share of the checkpoint. By reading, that doesn't count as lost while any station that is up has it, and otherwise only the short cut is left out.
[Runs that emptied a disk just after a retirement](retire-stalls-on-a-busy-fleet.md#attempts-to-break-it) all came back to `all_copies` within a minute.
