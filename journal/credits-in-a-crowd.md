# Credits in a crowd

**The problem.** On 64 stations, 400 boats queried 2,000 records in under 2 s. They then kept those records, and 399 exited 3, as the credits
were out of reach. A boat made one request for each commit that had written a kept record, only to read its message. Its station sorted all the runs
that it had found again for each answer, which was 58% of its CPU. And a boat with no open connection waited only 3 s, whatever its timeout.

| Change | Gain alone |
|---|---|
| The runs are fetched by one request, each under its own key, and so are the outlines. A search sorts only the runs of the writers in each answer | Among 16 stations, a `keep` took 21 requests where it had taken 912, and 146 ms of the shore's CPU for 814. The two were not measured apart |
| A run's description says if its commit is plain, and then it isn't fetched | Its walks went from 10 to 2. A boat's word for that doesn't count. A station's does, as it already did for a run's length |
| A station that must ask one custodian of a writer picks one that it asks anyway | 29 requests for runs among 64, from 56 |
| `keep` waits as long as for its records. So does an answer that was given a timeout | In a stall of 5 s, it exits 0 after 5.2 s |

| 64 stations and 500 boats on 32 crowded cores, one run each | Before | After |
|---|---|---|
| One boat's `keep`: requests; the shore's CPU, ms; kB | 1,816; 1,606; 3,053 | 31; 273; 1,659 |
| 400 at once: failed; s | 399; 16.9 | 0; 10.1 |

## What is left
The query took 9 requests, so a `keep` is still over twice that. Its station must hear from a custodian of each writer, which is half of the fleet. Every run of
those writers is described, at about 190 bytes, though nearly all are plain. When the cores are full, the custodians miss their 1.5 s, and the search asks every station: 116 requests a boat.

The next step would be for a station to answer from its own notes of credits, in which a writer's plain runs are one stretch. Only the first boat at
each station would then cause a search. A mark in the log of writers would spare that too, but would change every root's hash.
