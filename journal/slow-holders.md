# A slow holder is waited for

A fetch ended a request that had brought nothing for 1.5 s, asked the next holder, and began again with twice the limit. On a
busy station a new request joins the end of the queue. So with a builder's few seconds of timeout, three holders that each needed
a little over 1.5 s supplied nothing. The error then often said "no peer in reach has chunk": always when a station passed the failure of a
request for single chunks to a boat, and whenever the time ran out before any source had been given up. The search for commits said the
same of stations that had not answered.

| Option | Verdict |
|---|---|
| A longer limit | A dead or hostile holder then costs that much more, and no limit suits every load |
| Wait without limit for the last holder | The first two have lost their places by then, and the last may be the one that hangs |
| **Ask the next holder, and leave the slow request open** | Chosen. The first to bring the data ends the others |

I didn't build the first two. To bound the extra load, a fetch leaves one request open for each source and subtree, and a slow
request ends at its next node if another source has brought that node meanwhile. I have not measured that load on one-core stations.

In `TestAStationWaitsForHoldersThatAreSlow` each holder answers its first request only after it has been asked again, and answers
no other. The old fetch failed after its whole minute, and the new one ends in 4.6 s. `TestABoatWaitsForAStationThatIsSlow` is the same for a boat.

The error now tells four cases apart: a peer has not answered yet, a source failed, the search had not ended, or everyone
denied it (and whether a custodian is down). `TestAFetchSaysWhetherHoldersDeniedOrHaveNotAnswered` holds the first and the last, for
stations, boats and commits. With three of four real stations stopped, a query on the fourth said "peer 1b2c5d4edabb3722 (and 2 more)
may have chunk f859e6252098, but has not answered yet".

Parcels are unchanged, as a busy packer sends heartbeats, and what it fails to bring falls to this fetch. The `seek` of the whole fleet is still
asked anew in each pass, with a limit that grows from 5 s.
