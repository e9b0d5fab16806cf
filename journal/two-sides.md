# Two sides make every root

**The problem.** With [second opinions](second-opinions.md), the station that had done some work chose who checked it, and sent it the input.
That caught a faulty machine, but not a liar, and work counted unchecked if the others were full or behind. It also took three more round trips
an epoch, of which the state machines and the simulator knew nothing.

**The rule.** The stations are drawn into two disjoint sides, and each goes from the signed runs to the root by itself. Their leads'
signatures are [the seal](the-seal.md). [The protocol](../docs/protocol.md#two-sides) has the rules, and this has the reasons.

## Decisions
**The sequencer is one lead.** The other, its partner, has a state machine of its own that decides nothing about calls. Both run the same
assembler, over a fleet in which the other side counts as down. So every rule about lost shares holds on both sides, and none needed a twin.

**Sides are a list of ids' prefixes.** Whatever a hostile sequencer puts in it, no station is on both. Jobs and derived rows are named
under its hash. Otherwise a lead could have a station hold false rows under a name that the other side would ask for after the next drawing.

**An offer has no rows.** They, their anchors and their cover were one station's word. A small call's runs go whole to both leads, which
sort them. A large one is sorted on the other side as it is relayed, so neither side waits for a sort after the upload.

**The partner pushes its signature.** It is never told the sequencer's root. A small call then waits for the slower side, and for one
message each way between the leads.

**The partner stamps the ancestry summary.** It signs first, so it must know all the terms. A line's number is a hash of both leads and a random number from each. If either is
honest, no other pair has that line, and the honest one has seen every root in it.

**A stand-in builds only a part for a few rows.** Without three sites, some groups of three fall wholly on one side: 8 of 120 among six
stations, and 12 among sixteen. With three sites, or groups of four among 250, none did. Fetching a whole segment for one edit would be too dear. The leads
compare what each has only in part, and a segment that neither has whole is built again before the seal.

**The third station is a new drawing.** No judge is asked: a judge's result would be one station's word again. The epoch is made again without
some suspects, until two sides agree. That root shows whose account was wrong.

**A partner is judged only once the sequencer's side has the root.** That shows that the work can be done. Waiting for another station's
job counts as progress, for 30 s, since a new partner would only wait for the same job.

**A lone survivor makes no root.** It can't tell that it is no liar's minority, and nobody would take its seal. It answers calls without commits,
and tells the others why they wait. So does an atlas of two while one is full.

## What the tests found
| By | Fault |
|---|---|
| The simulator | The leads saw the stations differently, and each built only a part of one segment |
| | A job stayed for ever if the partner's `Release` was lost |
| | The only station of a side failed for ever, and was never drawn out |
| | An honest sequencer gave up the lead before its builder had been tried without it |
| | A liar was drawn again and again while the honest stations were under older doubts |
| The tests of repair | A stand-in built a part while only one custodian was left, so the segment was on one disk |
| | A partner was replaced for a builder's stall, and its successor met the same |
| | A small job waited for a copy that hung, although its source served nodes |

In 300 seeds with a liar, no wrong root was put to the vote. The liar was named in 235, and another station in 2. In the rest it had no work that it could spoil, or
the calls ended first.

## Cost
COST

## Tests of faults that changed
| Test | Change | Why it is as strict |
|---|---|---|
| Those of `test/e2e/repair/replay_test.go` that lose a builder | They lose one of each side, and the harness's `BuildOnce` is gone | They still check first that no other station has the segments |
| `TestTopNodes` | It loses both leads. The call that fetches its own nodes is not at the partner | The partner has the whole top tree. The checks are the same |
| `TestCopiesAreListedAndCompressedOnce`, `TestACustodianIsSentOnlyWhatHasChanged` | Two copies come from four stations with four copies. The first has larger segments, and more edits | The counts are the same. Small segments share bundles, and two takers no longer lack the same ones |
| `TestAStationsFalseRowsMakeNoRoot`, `TestRowsThatAreGarbageMakeNoRoot` | The rogue gives its rows in answer to an order, and the call is now settled | They demand the right root, and the first that the rogue is named |
| `TestFalseUncopiedEpochsMakeNoRoot` | A false base must get no job, where it had to get one | It still demands that each epoch is taken up or given up, and that no such root is made |
| The simulator's `unrest` | The first station may end up deposed, or outvoted | Its calls must still end, and the stations agree on one sequencer |
| The scripts `lost-rows`, `new-sequencer` and `revival` | Orders come in another sequence, and a run is sorted by an order | They pin every action, as before |
| `TestRebase_ofAnInheritedEpochSortsNothingAgain`, and those of `opinion` | Deleted | They tested what is gone: a standby that kept offers' rows, and polls |

## What is left
- [What is taken on one station's word](one-stations-word.md) was listed afterwards, and five holes were closed.
- The counts of conflicts are the word of the sequencer's side.
- A hostile builder can say that rows or old segments are missing, and so have an epoch fail until it is suspected.
- Among three stations, one side is a single station, which builds everything. With a backlog of four recomputations, such a fleet
  outlasted the simulator's bound on time in one seed of 300, while it was still at work. That bound is still the one for a single side.
- A station that alone deposes the sequencer leads alone, and so can't settle its own calls until the others heed it.
- The same fault on both sides, such as a bug in this program, gives the same wrong root.
- A line's number has 64 bits.
- The model of capacity has two sides, but its prices were fitted to one. It charges the second sort after the cut, so it is somewhat gloomy.
