# What the sequencer's station does between the stages

On 250 stations of one core, a large epoch changes about 38,000 of 48,000 segments. While the sequencer's station lists the
tasks, gives them out, checks the result and makes the root, every other station and every boat waits.

`BenchmarkALargeEpoch` in `internal/station` runs the real sequencer, roster, top tree and store at that size, with made-up results.
Its anchors have 42 bytes. The figures are for one epoch with `-cpu 1`: the range of three runs of each build, taken alternately on a
shared machine under load. They leave out TLS, the network and the plan.

| Step | Before, ms | After, ms | What changed |
|---|---|---|---|
| List the tasks of documents | 23–32 | 12–17 | The top tree comes from a cache |
| List those of the indexes | 240–285 | 103–116 | That too. A scattered cover is counted, and not parsed a second time |
| Assign the documents | 40–54 | 19–35 | The fleet is asked once about each station and group |
| Assign the indexes | 118–174 | 70–84 | The same |
| Encode 498 orders | 83–103 | 45–54 | Tasks and inputs are byte strings, with each key once |
| Decode 498 reports | 38–48 | 11–16 | So are segments, without their spans |
| Take the reports in | 42–48 | 43–52 | Nothing |
| Check | 137–200 | 5–7 | The tasks are summed while the indexes are built |
| Make both roots | 92–109 | 69–74 | The cache |
| **All of these** | **834–989** | **393–450** | |
| While the stations build | 0 | 80–90 | Reading ahead, and summing the tasks |
| On every station: list its share of the root | 145–183 | 95–109 | Other custodians' segments are dropped as they are read |
| On every station: store the frames, hold the top, note the builders | 12–15 | 12–15 | Nothing |

| Bytes | Before | After |
|---|---|---|
| Orders | 21.1 MB | 12.6 MB |
| Reports | 12.1 MB | 8.4 MB |
| A vote, and so each station's broadcast | 2.6 MB | 2.6 MB |

Assignment makes the same choices as before. The 36 lines of timings that two of the simulator's tests print are the same.

## Wrong guesses, and what was left
- **Remembering custodians by anchor.** Placement is by groups, and no longer ranks all stations, so it is cheap. The time went on
  looking up 32-byte ids in maps, dozens of times for each task.
- **A bitmap for the union of covers**, in place of merging sorted runs, took 43 ms against 42. Half of that is reading the
  varints. It was dropped, although the "after" column was measured with it.
- **Caching top nodes as they are written.** A chunk that was read from the store knows its chain of deltas, which packing its
  successor needs. So a new root is read back instead, giving way to all other work.
- **Sending each order as it is made.** None is complete before the last task is assigned, and one core can't overlap the rest.
- **The vote's frames** are deltas where the store would keep deltas. They hold 1.2 MB of new hashes, which nothing can shrink.
- Every order for documents still has the whole plan, and every order for indexes lists 249 sources, of 50 bytes each.
