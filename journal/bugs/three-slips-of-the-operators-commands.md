# Three slips of the operator's commands

Found by the tester of the operator's tools, and repeated with real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A revoked station that went on serving answered from its old head, and didn't say `stale` | Any working station counted as following the others. Nobody tells a station that it is revoked | A station says `stale` while most witnesses are out of its reach, as `status` already said | `TestARevokedStationSaysThatItsHeadIsStale` |
| `atlas.key` was put into the folder of a serving peer, and `invite` still exited 1 | It was read only when the folder was opened | A peer that was opened without it looks for it at each use | `TestAnAtlasKeyThatIsPutBackWhileServingIsUsed` |
| `retire PEER` at a boat exited 2 for a station that had joined since its last sync, or called the one that it knew the last | It went by its own roster | It first asks the stations. If none answers, it exits 3 | `TestRetireAsksTheStationsBeforeItGoesByAnOldRoster` |

**Cost.** The stations that are left while most witnesses are down say `stale` too, as they can't tell that from being cut off.
`retire` with a wrong id, or that of the last station, takes a round trip more or, out of reach, its timeout.

## Left as it is
- `revoke` takes an id that nobody is known to have. A member may never have called the stations that are in reach, and must be shut out all the same. Its help now says so.
- `revoke` takes the last station. That may be stolen, and a boat must then be able to stop calling it.
- A peer that was opened with `atlas.key` keeps it in memory until it stops.
