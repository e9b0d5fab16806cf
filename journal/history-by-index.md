# A record's history in a large atlas

## The problem
`history` follows a record through the parents of its commits. Once those roots are collected, a station read every commit instead, and gave up
beyond 5 million edits. Even a record that was written once needs that search, as nothing else shows that it had no earlier edit.
So in the real atlas nearly every `history` would have exited 3 after the first month.

## Options
Only the last was built.

| Option | Trouble |
|---|---|
| Keep the replaced dots in each record | It changes the roots' hashes, and does nothing for existing records |
| Have every custodian search its runs | Each question costs the fleet all its commits: 3 hours of CPU at 3 billion edits |
| A filter for each run | Each question still reads some bytes for each edit |
| Index each run as it is shelved, in the store | It is work beside every port call, and a new stored shape. And nothing would show that the indexes together have all of a root's commits, as runs overlap, fork and move |
| **Share out the log, and index when asked** | The first question is slow |

A shard is a function of a writer and a commit's number. So whoever indexes one can tell from a root's log exactly which commits it must have, and
fails if it can't get one. Any station can stand in for another, and a change of the roster needs no hand-over. The index only names
candidates: the asker follows their writers back from the log, and reads the signed runs. Leaving an edit out takes two stations, as for a filter.

The rows are an `extsort.Set`, which already has sorted files, merging in tiers, and checksums. That is why they don't outlive the process.

## Figures
Each is one run of five stations as processes, at a load average of 20 to 160 on 32 cores. The cells are seconds, and the CPU seconds of all stations.

| Atlas | Before | The first question | A later one |
|---|---|---|---|
| 1.5 million survey records, in one import | 4.3; 5.2 | 5.9; 11.6 | 0.05; 0.03 |
| 4 million tiny edits, in 40 commits of which 7 edit the record | 1.6; 1.8 | 1.5; 4.6 | 0.43; 0.64 |
| 6 million, and 10 of 60 | **Exit 3,** with 1 edit of 10 | 2.5; 7.5 | 0.51; 0.68 |

A later question pays for reading the runs that have the record. A row takes 10 bytes of scratch, and a survey record 4 µs to index, on each of two stations.
No station passed 245 MiB. **Extrapolated** to 3 billion edits on 250 stations, that is 240 MB and a minute and a half for the mean station.

With 6 million edits, the answer was whole with one station paused, and with one killed while it was indexing.

## What went wrong
- After a full disk had emptied the index, the failed update put back its note of the root that it had covered. The next answer lacked an edit, and
  passed for whole. `TestIDIndex/takes_no_room_on_a_full_disk` found that. The note is written only after a success.
- On a station that was cut off, a timeout of 8 s became 19. It stood in for the others, and reading its own runs counted as progress. And a failed
  description of the runs passed for too many of them, which began another wait. It ends on time, or 2 s late, as it did before the index. No test holds that.
- Taking only the commits after the last known number is wrong if the two roots are from different parts of the shore. We saw that in time, and
  `TestRandomForks` leads an index through roots that don't hold one another.

`TestAHistoryThatEndsAtCollectedRootsIsAPart` demands the same as before, of a station whose disk is too full for an index. It also demands the whole answer once there is room.

## What is left
| Cost | A way |
|---|---|
| A station makes its index again after each start, and only while a question waits. A boat waits two minutes at most, so at the real size it may have to ask again | Save the files and the covered roots. Or go on after the asker has left |
| The asker has a writer's runs described from its last back to the edit. One member that imported everything would have 30,000 | Have the indexers name the commit's hash too |
| Each question goes to every station | Sort the index by id over the whole fleet |
| A commit on a collected root still searches backwards for its records | Look up many ids at once |

## The index outlasts a start
The first row above is done, both ways. Rows are saved in `scratch/`, as sorted files of 26 bytes a row with a checksum on each page, and a list says which roots
they cover. A lookup saves once it has added 65,536 rows, and so does a stop. About every hour a station adds what is new, giving way to calls, and merges its smaller files.
So a `history` reads an hour or two of commits, whatever the atlas's age. A new station, or one whose shards have moved, still reads its part once.

| Option | Why not |
|---|---|
| Rows in the store's notes | Some notes can be lost and others kept. A list without its rows would pass for a whole answer |
| A second Pebble | It needs the store's guard against a full disk |
| Index each run soon after it settles | Two more stations would fetch and read each upload just after a burst |

The files are about signed commits, so no restore makes them false. A damaged or missing one fails that lookup, and all is made again. A lookup about a root
that the covered one holds by its stamp adds nothing: otherwise a boat on an older root would have had whole writers read again after a start.
At 3 billion edits on 250 stations the files would take 620 MB on each, which is extrapolated. `TestIDIndex_afterAStart` takes the place of the known bug's test, with its restart and a tighter bound.

`bench aged` now also asks after a restart of all stations. It was run only on an atlas too small for the index to be used, so the gain has been counted in tests, and not timed.
No test runs the hourly timer, only the update that it calls.
