# Deposing a sequencer that stalls

**Problem.** A station followed any sequencer whose heartbeats came. One that was first in line could say that it led and
do nothing, and no commit settled until it was revoked. [An earlier try](bugs/a-greeting-ends-a-term.md#still-open) deposed one that
gave no answer for 6 s. One more message beat it, and it deposed honest ones that were only waiting.
A [benched sequencer](bugs/benched-sequencer-keeps-the-lead.md) on a thin link kept the lead for a like reason: its claim won by rank.

## What a follower can know
| Evidence of progress | How a hostile sequencer makes it |
|---|---|
| `Moved`, `Queue`, `Returned` | It says so |
| The follower's own jobs move | It orders work that leads nowhere |
| An empty call, as a probe, is answered | It answers those, which takes one vote |
| New sealed roots | It settles others' calls, and starves this one |
| The call ends well | It can't |

So only the last counts, and a long epoch or a lost segment looks the same as a stall. **No rule can tell them apart.** What is
left is the usual way out: a deadline, a mistake that costs little, and mistakes that grow rare. A new sequencer already takes
over the large epochs from the backup, so a mistake costs about what a killed sequencer does, [1 to 8 s](replacing-the-sequencer.md#measurements).

## The choices
| Question | Chosen | Passed over, and why |
|---|---|---|
| Whose word? | One station's | Most stations'. In a quiet harbour only one has a call. Having the others watch its offer too proves nothing more, as a liar can offer commits that never settle |
| What is timed? | Each call, by its first run, since the last call ahead of it ended well | The call's number: a boat with a short timeout makes new ones. Its whole wait: a backlog of 3,750 calls rightly takes 25 minutes. Any call of the station's: the sequencer would answer the easy ones |
| How many are deposed? | One. The next deposal pardons it | A list. A hostile follower could depose all the others in turn, and then lead for good |
| What does it mean? | It ranks last, like one that is unfit | Hanging up. A station whose word nobody heeds would then lead alone, with no owners |
| What stops it happening over and over? | The gap between deposals doubles from 30 s to 16 minutes, and the same commits wait eight times as long each time | Only the gap, with no cap. One commit whose parent never comes would make it endless, and leave the shore open to a staller |

The benched sequencer is mended by the same rule: a claim for one that ranks last loses to any other, firm or not. Its
followers go on asking down the line, and don't vouch for it to others.

A sequencer that has not even answered the hello gets 6 s. That only spares a `sync` with a short timeout from a sequencer
that is wedged or lazy. One that lies gets 30 s.

## Wrong guesses
- That a mistake always costs little. With a whole group down, `TestGroupDown_smallCallsAreHeldTogether` had 65 failed epochs where 20 are
  allowed, as the next sequencer had to find out again which calls were blocked. A returned call then got 3 minutes.
  A liar could use that excuse, [and did](#a-sequencer-that-returns-every-call).
- That a benched station could leave the judging to others. A hostile sequencer would bench them all. It only waits eight times as long,
  and drops the bench of one that it has deposed.

## A sequencer that returns every call
[The checker's](promise-checker.md) liar sent the witnesses false roots, and so returned every call: "no second station has taken
the root". Nothing settled for 3 minutes, and every boat exited 3 after its 90 s, with commits of three edits too. So the excuse above
did matter: promise 15 allows 90 s. Any reason would have done, with no false root.

| Option | Why not, or why |
|---|---|
| 30 s for every returned call | With a group down, the next sequencer starts its search again: 91 failed epochs against 44, on one build |
| Depose on refuting a root | It is proof, but a liar need send none. Beside the chosen rule it saves 30 s, for a new event |
| 3 minutes if the station misses any other | One dead station would give a liar its excuse back, and so would its own silence to pings |
| 3 minutes while some station is deposed | It needs no state, but a liar that is second in line could depose the first, and then have them |
| **3 minutes once the word has backing** | Chosen. The station misses as many others as a segment has custodians, or two sequencers have returned the call |

The second kind of backing is for lost data or full disks with all stations up. An honest sequencer is then deposed after 30 s,
and no longer after 3 minutes. Other stations that hold returned calls don't follow suit, as those have now been returned twice.
New commits that keep being returned are bounded by the gap. Counted from the constants, that is six deposals in the first
half hour, as before. In a fleet whose stations don't all ping each other, a station may be late to miss a group, which costs one deposal.

A third kind of backing was missing. After a split has healed, a call whose parents are in the other part's root is returned until that
is merged, which can take 25 s. Its station then deposed an honest sequencer, and the next began the merge again. The station has two
sealed heads then, which no liar can give it, so those count too. Among nine simulated stations at half prices, the cut site's calls
had ended up to 58 s after the heal, or 84 s if it was the sequencer's. They now end within 39 s.

The witnesses also settled false roots again and again. The first guess was that they forgot a refutation. They didn't: the
liar made a new false root from each true one. So a station now settles no more unsealed roots for one that has named a false one,
until it restarts. Deposing would not have bounded that, as pings can name them too. Such a station's sealed roots still count.

The checker finds this only if the liar has the lead, which it seldom has just after the restart that begins each round. With that
restart left out, seed 5 and `--lies calls,fresh,votes`, one run each: five violations and a peak of 560 MiB before, none and 435 MiB after.
A deposal lasts 10 minutes, and any station that knows of it tells the rest, so waiting or restarting the liar alone can't give the lead back. If the liar is first in line,
all stations now restart before each round, which begins only once the liar leads. The totals count such rounds. In the other seeds it leads only during faults, as before.

`TestASequencerThatReturnsEveryCallIsReplaced`, `TestAStationSettlesOnlyOneFalseRootOfAnother` and the scenario `returning` are new. These were changed:
- In `busy`, the station whose call has data out of reach now misses three others, of seven. With nobody missed, its 181 s were the bug.
  The times and the expected lines are the same.
- A simulated station now misses one that has been stopped for 20 s. It used to miss only those that can't be dialled, where real pings miss both within 5 s.

## A queue that is longer than 3 minutes
On [250 machines](two-sides-on-250.md), a station deposed an honest sequencer in the fourth minute of the load. The count starts again when a call ahead ends well, but
only at the same station, and with hundreds of stations each has one call. No test had both a large fleet and a long queue.

| Option | Verdict |
|---|---|
| Patience by the place in line | No. That is the sequencer's word |
| Start again whenever this station has built a large job | No. Those that are spared build nothing, and one station is enough to depose |
| Start again at each new root | No. A liar that serves small calls could then starve large ones for ever |
| Count four times more slowly while new sealed roots come | [Tried](trials/patience-in-a-queue.patch), and taken back. See below |

With that patch the simulator's seed 60 ends with a stuck call. Its three stations take 600 to 850 s for an epoch, and the lead changed in the middle of two, at 758 s and 1,359 s.
Any fixed patience fails once an honest epoch is longer, and a longer one throws more work away. What was missing is evidence of progress
that the sequencer can't make up alone. [The partner now gives it](long-queues.md).

## A deposed relay
One seed in 384 had a call wait for ever. Of three stations one was deposed, and the link between the other two was cut. The caller's station would sooner lead than
take a deposed station's word, which was sound while one station could make a root. So it now takes that relay if it reaches nobody else. A liar gains nothing, as it could
have refused to be the partner. The seed had already moved on with another change, so the fix was shown on the commit where it failed, and by the scenario `relay`.

A liar can still give a small call a ticket, which an honest sequencer does during a long rebase. That, and the rest below, is an exception to promise 15.

## What is left
A hostile station that leads costs 30 s to 3 minutes in each term, which starts at 10 minutes and doubles to 5 hours. By benching the others it can make that 24 minutes, or 16
by spending the gap on false deposals. As a follower it can have the lead moved once in 8 minutes. It can also answer with roots that it never
has called fresh. Two that take turns stall for good. None of this has run on a large fleet.

Simulator seeds 1 to 300 have no violation in 15,772 faults. Their stations noted 252 deposals between them, each counted at every station that heeded it.

## Tests
| Was | Is |
|---|---|
| `TestKnownBugAHostileStationThatLeadsCanKeepCommitsFromSettling` | `TestASequencerThatDoesNothingIsReplaced`, with the same body |
| `TestKnownBugAFitStationFollowsABenchedSequencer` | `TestElection_PutsAFitStationBeforeABenchedSequencer`, which also wants the fit station to lead |

`TestASequencerThatStallsIsReplacedWhateverItSays` and the scenarios `stalling` and `busy` are new. These were changed:
- The scenarios' sequencers now answer a hello, as real ones do. No expected line changed.
- `trouble` had a small call wait for an hour on a station that never led, and for 30 minutes on one that only said that it was serving. Those are
  the bug. The call is now large, and waits 20 s and 100 s, which still pass the two timeouts that it tests. It expects the same lines.
- `TestACallIsToldOfASequencerThatSaysNothing` has a large call, as a small one would depose the sequencer before the 45 s that it tests.
