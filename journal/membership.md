# Membership: a chain of three keys, and a roster that merges

## The problem
Any station must admit a newcomer while the atlas key is offline, and boats at sea must check each other with no
station and no good clock. Stations must come to agree on who keeps what, with nobody in charge of the list.

## Credentials
| Option | Verdict |
|---|---|
| The atlas key signs the member's key at `join` | The atlas key would have to be online |
| The token holds the member's private key | Whoever sees a used token *is* that member, and can sign its commits |
| **The token holds an invite key, which certifies a fresh member key** | Chosen: 195 bytes, two signature checks |

These were reasoned, not built. The price of the third is that a token can be redeemed twice offline. For stations,
where it would mean several copies in one pair of hands, the roster has one slot per invite key.

Revocations name the first 8 bytes of a key, which is what `status` shows; a collision could only get its maker
revoked. A boat's invite key isn't known to whoever revokes it, so the bar is a statement of its own, whose proof is
the revoked member's credential. Only stations make it, as [a used token can forge that proof](bugs/a-used-token-still-admits.md).

## The roster
Each slot keeps the best statement under a total order, so merging is commutative, associative and idempotent.
An entry's version is the clock in milliseconds, or one more than the last known, whichever is greater: a counter
alone fails a restored disk, and a clock alone fails a dead battery. Retirement is a separate, permanent statement.
As a flag in the entry, a restored disk would have undone it just by serving.

`go test -run xx -bench Roster ./internal/member`, 250 stations:

| | |
|---|---|
| Decode and verify everything | 56 ms |
| Merge an encoded roster with one new statement / none new / equal | 1.05 ms / 0.24 ms / 0.06 ms |
| Open the folder's roster (checksum, no signatures) | 1.1 ms |
| `Rank` / `Custodians` | 23 µs / 1.9 µs |

Verifying at every open would have added 56 ms to each command on a boat.

## Placement
These figures, and `Rank` and `Custodians` above, are from before [groups](placement.md), which kept the rule for sites.
`go test -v -run Balanced ./internal/member`: 12,000 keys, three copies, 250 stations.

| Stations in each site | Fullest station, against the mean |
|---|---|
| 250 | 1.29x |
| 5 of 50 | 1.25x |
| 84, 83, 83 | 1.23x |
| 100, 60, 40, 30, 20 | 1.62x |
| 150, 75, 25 | 3.67x |

The first three rows are the noise of 144 segments a station (the prototype gave 1.35x). The last is arithmetic: with
three sites each holds a whole copy, so **a site of one station holds everything**. We kept the rule, as losing a site
must not lose data. A station that names no site counts as a site of its own; otherwise one `--site` flag in a fleet
without them would send a copy of everything to that station.

Witnesses are the oldest stations, at most two of five from a site. With sites of 9, 1 and 1 no five can outlive the
large site, so there are three. The set follows the roster and is not voted on: stations with different rosters can
disagree about it until they have merged.
