# The seal, and the proof of `fresh`

## The problem
One hostile station could make any peer read false records. It needed no epoch: it could put a root to the vote, name one in
a ping, or answer a boat's call with one ([the trials](bugs/what-a-hostile-station-can-send.md)). It could also call an old root
`fresh`. Three known-bug tests showed those. Building each root twice buys nothing while a root can come in by another door.

## The rule
A peer believes a settled root if two stations have signed for it, if it listed the root already, or if it has settled the commits
again. `seal.Keeper` alone decides the first two. Messages only *offer* seals to it, and the gates *ask* it:

| Gate | Covers |
|---|---|
| `Station.admit`, in `learn` | Votes, ballots' heads, feeds, pings, catching up, the sequencer's answers, an inventory's heads |
| `Boat.checkSeal` | Port calls and joins |
| `Named.Unsealed`, which `Locate` and custody set, and `DB.Prove` and `DB.vouch` go by | Reads by hash, tags, parents of commits, merges, `repair --back-to`, other stations' lists of roots |

So a message that lacks a seal is no hole. Ballots and inventories carry none: the gate asks for one with `seals`, and they bring news rarely.
Votes, feeds, answers and pings do carry it, as a round trip there would be on the path of every call.

## Roots that have no seal
Every root from before the upgrade has none, and a seal stops counting when a lead retires or is revoked.

| Option | Why not, or why |
|---|---|
| Sign all roots in the migration | A station opens alone, so it has only its own key |
| A sealed root vouches for all that it holds | It holds their commits. Their trees may still be false |
| Let retired leads count for ever | Whoever has had a station replaced holds two keys. They do count from boat to boat, as nothing can be renewed at sea |
| **Two stations sign that they list it** | Chosen. Each word stands alone, so any two make a seal, with no extra round. Pings and inventories pair them as they go |

An honest station's word is always true, as it lists only what was proved. An honest *lead's* signature is not: a liar on its side can
mislead it. If that signature could pair with the liar's word, one station would suffice. So the two have different labels.

Words carry no ancestry summary, as two stations' summaries may differ, and then no pair would form. The cost is at sea: a boat whose
base has only words can't show where that stands, so a boat on a later root may carry its commits unread until port.

### When only one station is left to vouch
- **An atlas grows from one.** Thirty stations may join at once, and none has the founder's older roots. A station that joins an atlas of
  one therefore believes that station, its *sponsor*, until it has first caught up. The first idea was "believe the only other station",
  which needs no note. But it gives the founder of an atlas of two the power to forge for ever, and fails for thirty.
- **A head that one station has,** as when all were stopped for the upgrade just after a vote. Refusing it would leave that station apart
  for good. The others settle its commits again, one root at a time, and then list it too.
- **Any other root.** Custody keeps it, marked unsealed, and a reader settles its commits again. The first design refused to list
  it. Then `retire` would wait for ever on a root that nobody takes, and a tagged root would have one copy.

A hostile station can use the last two to cost time and room. It could already, with `recompute` or any large commit.

### Collected roots
Their seals go with them, but their names stay, and stations take those from each other's lists. A forged root could thus be listed
as collected, then taken back as tagged, and would have counted as "listed already". Such a name is now unsealed from the start.

### Roots that the stations have forgotten
A boat's attestation used to show up a station that had gone back to a snapshot. Its seal does that now, for either signer. The first version
went by the sequencer alone, as the other lead may never hear that its root was published. `TestAWitnessResumedWithItsMemoryIsShownUpByABoat` failed.
A lead that is wrongly shown up only catches up again.

## Fresh
| Option | Signatures a witness makes for a vote of 1,000 calls | Bytes to one boat |
|---|---|---|
| A signature for each nonce | 1,000 | 270 |
| One over the list of nonces | 1 | 16,270 |
| **One over their Merkle tree** | 1 | 610 |
| The boat asks the witnesses itself | 1,000 | Four more handshakes, and three round trips |

The sizes are counted, with four of six signatures. `TestFreshness` holds the third under 640 bytes. A seal is about 270 more, where
an attestation was about 170. The signed text has the witnesses' ids. Without them, a station could keep a boat on a roster of three, and pass
two signatures of six for a majority. The boat accepts the witnesses as they were when the station began the call, or as they are at its end.

The boat can't check [lives](freshness.md). So a hostile sequencer can use the ballot of a witness that has since lost its disk. That takes a liar and a
loss in the same vote.

## Three or five witnesses
Among three, let hostile H and honest A call root 2 fresh while B is cut off. Then let A be down, and H and B sign for root 1. B and the boat
see exactly what they would if H were honest, root 2 had never been made, and A were merely down. In that run, promise 10 demands `fresh`.
So no rule can give both. Among five it is the same with two on each side. In general two majorities must share two witnesses, which among three means all,
and among five means four. That would end `fresh` with one of three or two of five down, which is far commoner than a liar beside a split.

A shared tag has the same proof, with "endorse" for "sign": H and A endorse one root, and H and B another.
`TestKnownBugAHostileStationAndOneThatItMisleadsGiveATagASecondRoot` therefore stays. Both roots must now be sealed, so each is a true root of the atlas.

## Descriptions of runs
Listing what a peer still took on one station's word turned these up. They were left open at first, and are [closed now](one-stations-word.md).

## Tests that changed
| Test | Now, and why it is as strict |
|---|---|
| `TestKnownBugAHostileStationPutsAWrongRootToTheVote` | `TestAHostileStationPutsNoWrongRootToTheVote`. The same forgery, with four kinds of seal, among two stations too. It also demands the reason of the refusal, so that a malformed message can't pass it |
| `TestKnownBugABoatBelievesTheRootThatAHostileStationAnswers` | `TestABoatRefusesTheRootThatAHostileStationAnswers`. The same forgery, with five kinds of seal. The sync must end on the true root |
| `TestKnownBugABoatBelievesAHostileStationThatARootIsFresh` | `TestABoatDoesNotBelieveAHostileStationThatARootIsFresh`. The old root has its true seal, and the liar holds real votes. A true vote must be believed, and a replayed one not |
| `TestMadeUpRoot`, `TestABoatsWordIsNoProofOfAnAncestor` | They forge seals where they forged attestations |
| `harness.NewWrongFleet` | Its wrong root has two stations' seal, as if both sides had erred. It would not spread otherwise |
| `TestRetireHandsOnRootsThatHaveNoSegmentOfTheirOwn` | Its root is made up, and the heir rightly refused to read it. The heir now has its seal, and still neither its name nor its nodes |
| `TestAllCopiesWaitsForTheCommitsOfASecondHead` | The only station signs for the root that it is told of |
| Tests and the checker's thief that spell out a vote or a bulletin | They lose the field `Ancestry` |
