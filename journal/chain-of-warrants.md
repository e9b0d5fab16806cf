# A chain of warrants

**Problem.** A used token can certify any key. A peer that had not heard of a station [took the thief of its token for it](bugs/used-token-passes-at-sea.md#still-open),
and any one station could have a boat list whom it liked. A root's seal is two stations' signatures, so one hostile station with a used token could have signed for both.

**Choice.** Each witness keeps a warrant on the roster: a signed list of the stations that it vouches for. A peer lists a station once two that it lists
already vouch for it. [The protocol](../docs/protocol.md#tokens-and-warrants) has the rule, and `internal/net/member/chain.go` the code.

| Question | Chosen | Passed over, and why |
|---|---|---|
| How many signatures make a link? | Two | One, as in a plain chain. The hostile station would vouch for its own puppet |
| But the second station has only the founder | One is enough where the judge lists no other current station | A link that says how many stations there were. The signer would say so itself, so a hostile founder could go on making stations for ever |
| Where are they kept? | One list for each witness, of 16 bytes a station: about 4 kB each for 250, beside a roster of over 60 kB | A signature for each pair, at over 100 bytes. Or inside the station's own entry, which one that is down during the upgrade, or has retired, can't renew |
| When does a witness vouch? | When it lists the station, or has itself heard most witnesses name it | On its own note of the token. Any station can plant one where a join was missed |
| Where does a newcomer start? | At the witnesses that its token names. `invite` has a roster, and the token comes by a trusted way | At the founder, by the atlas key's word. That key may be offline during the upgrade, a station could hide the word, and a hostile founder or second station could show a fleet of its own making. A token grows from 221 characters by 21 for each mark, and 7 more |
| Does a revoked station's warrant count? | Only for a peer with no current station left | Always: the station that was revoked for being hostile would be half a proof for ever. Never: a boat that knew only it could not go on |

## The traps
- **A restored station meets only later ones.** Its own later warrant comes back to it on their rosters, and the chain runs through retired stations.
- **A station that missed a join, and is cut off,** can't ask anyone. The newcomer's ping is refused, so it sends its roster, which proves it.
- **Many join before any serves.** Each has only the founder's warrant, which is too little once a second is listed. A station that is called by an unproved one
  has the witnesses vouch then. A station doesn't count itself as one more to ask, or the second would refuse what the founder had rightly listed.
- **The upgrade.** Each witness vouches for all that it lists when it first serves. So do the three oldest stations, as an old boat may list no two of today's witnesses.
  No chain can be made through a station that left before. A peer with no warrants, all of whose stations have left, believes the first that it meets, as it did before.

By hand, with real processes: a fleet of `d3ab02e9` had four stations, a fifth that had joined and not served, and two boats that knew only one and two of them. The founder retired, and the rest were upgraded.
Both boats got fresh roots at a station that they had never heard of. An unused old token still joined, and so did a new station, with a token from a boat that knew only the founder.

## Wrong guesses
Existing tests found each of these.
- **That a station should judge its own warrant like any other.** A founder then could not list the third station that had joined at it, once the second was listed and down.
- **That the newest warrant should stand.** A founder that was restored to when it was alone took in a new station, and its new warrant replaced the one that had the old stations.
  It never listed the one that was down, which alone had the newest root. Now the longer warrant stands, a station goes by any of its own that it is shown, and it admits no unknown
  station as a newcomer before it has seen that one's roster. A boat can still carry a longer new warrant to the old stations first. The founder then lists each of them when it calls, or when two vouch for it.
- **That a witness should count only those that have caught up.** Stations that don't list each other can't catch up. It now also counts their warrants, and its own note if its disk is not an old one.
- **That the witnesses would soon vouch for all that joined at a lone founder.** The first few listed each other, could not catch up without the rest, and so never vouched. A peer now remembers, while it runs, whom its only other station had vouched for.

## What went
The signed lists that boats carried and showed in swaps (`roster.signed`), the poll of the witnesses about a rival (`Defer`), a boat's taking one station's word on a rival,
the test of hearsay, and a boat's trust in any station that it had dialled. Keeping the first station of a token stays: two hostile stations could otherwise displace a true one.
The code is longer all the same.

## What is left
- **Three or five witnesses.** A join needs most of them, and two such majorities may share only the hostile one. To an honest witness that missed the first join, the second is a first join with
  one witness down. Wanting all three would close that, but no station could then be added while one is lost.
- **A boat's token, at sea.** A boat still takes an unknown station's word on another boat's join, as the proof comes with a request, before any roster does.
- A peer that lists the hostile station as its only current one believes it. [The threat model](../docs/threats.md#a-stolen-token) has the full list.

## Tests
`TestKnownBugAStationThatMissedAStationsJoinServesItsThief` is now `TestAStationThatMissedAStationsJoin_ServesItAndNotItsThief`, which also wants the true station listed. These were changed:

| Test | Change | Why it is as strict |
|---|---|---|
| `TestABookThatHeardOfARivalFirstIsPutRight` | The votes are warrants | The same voters put it right, and the same don't |
| `TestABarCountsOnlyOnAStationsWord` | The store lists the founder from the start | It took that entry from a stranger before, which it now refuses. The checks are the same |
| `TestABoatLearnsOfAStationInASwapOnTheWordOfThoseThatItLists` | Renamed. The forger shows the thief's own warrant in place of its list | An altered warrant can't be sent, as the whole roster is then refused |
| `TestAHostileStationLeavesNoListThatWeighsDownSwaps` | Deleted with those lists | A station has one warrant, of 64 KiB at most |
| The rogue stations of `test/attack` | They call `join`, and vouch for those that join | A real one does both. With a roster of only itself, a rogue would list nobody |
| `TestABoatCannotActAsAStation` | `roster.signed` is no longer open to boats | The method is gone |
| `TestKeeper_TakesAtSea` | Its new stations are vouched for | It has a further case: one that is not, and is refused |
| `TestAStationThatNobodySawJoinStopsNobodyAfterAPowerCut` | Its rogue still makes no `join`, and sends its roster first, as a real station does | It is listed, and the checks are the same |
| `certifiedBy`, in `test/attack` | It finds the seed by its place from the start | Tokens have a tail now |
