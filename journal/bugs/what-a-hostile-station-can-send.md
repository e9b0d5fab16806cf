# Chunks that nobody asked for, and false rows

Both had been found by reading, and never tried.

## A copy's frames were not always checked
**How it showed.** A source sent other bytes under some hash, and none of the segments that were asked for. The receiver stored them, and took itself to hold that chunk until a read or the scrub came to it.

**Cause.** Frames were queued for their check only if a segment came whole, so those of a copy that broke off weren't either.

**Fix.** They are queued however the copy ends.

**Test.** `TestAWrongChunkThatNobodyAskedForIsFoundUnread`. **Cost.** An idle station reads those frames too.

Sound chunks that nobody asked for still stay until the next collection. That is no bug of its own: they change no answer, and any boat can fill the stations' disks with commits. To refuse them, a copy would have to be read as it comes.

## Still open: false rows
A station that offers a run serves its sorted edits too, and owners don't compare those with the signed run. Well-formed false ones make a wrong root, which only `verify --commits` notices.
`TestKnownBugAStationsFalseRowsMakeAWrongRoot` in `internal/attack` shows it. Checking the rows would not close it: an owner can as well report a false segment. Only doing every job on two stations would, and the
[threat model](../../docs/threats.md) trusts stations instead.

The same rows were also put into a false uncopied epoch, and the true commit was then settled, by a call or by an offer. In six runs the later epoch had the true record. That doesn't rule it out, but it would give a station nothing that an offer doesn't.

## Why no check between the stations is enough
A station needs no epoch for this. It can answer a boat's call with the newest log over an older tree, and the boat moves its head there: `TestKnownBugABoatBelievesTheRootThatAHostileStationAnswers`.
So the boat would have to notice, and it has two ways. It can settle all the commits since its last call itself, but then a call costs what the whole fleet did, against promise 32. Or it can want the word of a second station
that has done so, but then no call ends in an atlas of one station, or with two of three down, against promise 15. Short of a cryptographic proof of each epoch, 15, 32 and 90 can't all hold against a station.
Where more stations are up, the second way would work, with every job done twice and signed roots. That is another design, and was not tried.

## Two smaller fixes that were tried
| Tried | It stops the test's attack | But |
|---|---|---|
| The sequencer has each other station's offer sorted again from the signed run | Yes | The station puts a root of its own to the witnesses' vote, with a true log over a planted record. That became the honest stations' head, and a query there gave the record |
| A boat asks the other witnesses whether they know the root of its call | Yes | The station first has them save that root, by a vote. The boat then believed it as before |

A witness saves any root that a station sends, and must, as any station may have led on the other side of a split. To check one it would have to settle that epoch again.
So neither fix keeps a hostile station from anything. The first has every call sorted twice, and the second adds connections and round trips to each call. Both were taken out.

## Since second opinions
[A second station](../second-opinions.md) now reads each run and builds each segment, so the false rows above make no root (`TestAStationsFalseRowsMakeNoRoot`). That stops a fault, and no liar. An owner can report
a false segment without asking anyone, and any station can put its own root to the vote: `TestKnownBugAHostileStationPutsAWrongRootToTheVote`.

To close it, each confirmation would be signed, and every station and boat would refuse a root without two signatures. The second signer would have to check those of all jobs, and of the base, back to a root that it knows.
The sums would need a hash that can't be steered, where XXH3 can. Every existing root has no signatures, and a station that has been away must still take those. And a liar could no longer be excused for a full disk,
so neither could anyone. That is another design, and was not built. Until it is, a boat's second question after a call stops nothing, as the table above shows.

## Why it needs a new protocol
The one check that needs no new message is to take a vote only from the sequencer. But a liar needs no vote. In a trial it only listed the same forged root among its heads, in its answer to a ping.
Within a second an honest station's head had the planted record. Stations must take each other's heads, as that is how a split heals and a restored disk catches up. And nothing that comes with a head shows
that a second station has confirmed it. That takes the signatures above, in votes, pings and saved heads, and so new versions of both the protocol and the folder.

## Since the seal
That protocol has been built: see [the seal](../the-seal.md), which also names the successors of the tests above.
