# Saying that a root is old

A boat that isn't serving moves its head only on `sync`. One that joined before the records were imported answered every
query with nothing, and `keep` said "Keeping 0 records", with all stations up. Each answer was true of its root, but nothing said
that the root was old.

| Option | Why or why not |
|---|---|
| Sync before each query | It would spend a metered link unasked, hand over commits, and make each query at sea wait for a timeout |
| Ask a station whether it has a newer root | It is exact in port, but also waits at sea, where a kept query now touches no network |
| Give the time of the root's newest commit | That is another computer's clock, and a quiet atlas would look old just after a sync |
| **Note the time of the last sync with a station** | Chosen. It costs one small write a sync, with no fsync of its own |

The note is shown with every answer from the head, unless the peer syncs by itself and did so within the last minute. There
is no threshold for other peers: in the case above the root was only seconds old. A swap with a boat doesn't count as a sync.
A folder from an earlier build has no note until it next syncs, and a station keeps none, as its head also moves between
its syncs. They say only that the root may be old.

Queries name the command to run, and never stop to ask: at sea they would ask every time, and the answer would always be no.
`keep` needs a link anyway, so it asks, if stdin and stderr are both a terminal, and the last sync is over a minute old or there is
nothing to keep.
