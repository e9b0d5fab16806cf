# Voting on a root without its lowest top nodes

**Problem.** A burst rewrites most of the top tree: 2.5 MB at 48,000 segments, and about 25 at 730,000. Every call waited for that to reach the witnesses, and then its own station.

**Choice.** If those nodes take over 256 KiB, the vote leaves them out, and is then 254 kB for that burst. A call's station fetches up to 128 from the sequencer.
The rest follow down a tree of three branches. If the sequencer is lost first, the whole epoch is replayed, and must give the published root.

| The slowest of 100 calls on 250 stations, modelled, s | Whole vote | Small vote |
|---|---|---|
| With the fitted costs | 76.1 | 71.6 |
| With costs about half as high (assumed) | 54.7 | 49.7 |

Each is the mean of three fleets. No real fleet of that size has run it.

| Option | Verdict |
|---|---|
| Send the nodes to one near witness before the answer, and need no replay | No: the loss of one site would take both copies (reasoned) |
| Send them down the feeds | Built first. The sequencer sent them five times and each feeder eight, in front of the next small roots |
| Let any reader fetch from the sequencer | No: that is how [a large fleet](large-fleet.md) once collapsed |
| Keep only part of the top tree on each station | Not built, as repair and collection go by whole top trees. **So every station still receives every changed top node** |

**A trap.** Rows are described by the head's top tree. A replay's own rows would have waited for the nodes that it was to make, so a cover never fetches any.

`TestTopNodes` drops the sequencer while it alone has the nodes. With the replay switched off, both of its cases fail: the atlas is rebuilt from all its commits.
The checker's atlases are small, so one seed of it was also run with the limit set to zero, and passed.
