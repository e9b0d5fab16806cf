# Recovering from the loss of a builder

**Problem.** Once roots were published before their segments were copied, [losing a station cost more](simulator.md#what-a-loss-costs), and the simulator's
`TestWhatALostSequencerCosts` and `TestWhatASiteThatIsCutOffCosts` failed. Their limits, workloads and seeds were left as they were.

The simulator's copier and replays were first made to do what the real ones do. That alone mended some cases and broke others, as any change moves the moments at which faults strike.
So each change below was judged on 48 moments, half a second apart, where the tests have six.

## Where the time went

| The trace showed | Change |
|---|---|
| A rebase waited 12 s in the small lane for its large epoch's lost segments, with every small call behind it | It is given up, and cut again once they are made |
| A lost share shared its cores with the next large epoch. One station got seven of its nine index segments and two of its three sorts, while the sequencer was idle | It is urgent, the sequencer takes part, and sorts are spread |
| Small epochs that needed it failed and were halved, 3 s at a time, until 5 s after it was back | They wait while a published epoch is making its own share again. They still don't wait for a replay |
| Each lost version of a segment waited for the next try at the version before | A station tries again as soon as it has built anything |
| Sorting the epoch's calls again took 3 s of the 6 | A call's sorted rows are kept for 30 s after its answer |
| After 4.5 s of silence, a station got another second to attach again | Only one whose stream broke does |
| With the sequencer's site lost, a large epoch was replayed in full, twice at once. The next had started from its unpublished root, which no replay makes, and was stuck until the heal | The standby keeps published large epochs and rebases until they are copied. The next sequencer takes them up if a large replay is asked for, and finds their jobs by name |
| Three small replays each fell back to a checkpoint from before the large epoch | One large replay runs at a time, and the root that it or a revived epoch has made whole serves as a checkpoint |
| A survey ended just before the sequencer noticed the loss, so 47 segments were built in vain | A large replay of an epoch that is remembered waits 2 s more |

Taking up the published epochs at every change of sequencer was passed over on paper. It would put work in the way of small calls when nothing is lost.
So was a backup of small epochs, which would send each small call twice. Copying to another site first was not tried.

## Simulated results

Nine stations, with costs that are guesses. Each figure is the mean and the worst of the 48 moments, and then at how many the test's limit is passed.

| | Before | After |
|---|---|---|
| An owner stops: small calls take longer by, s | 8.1, 19.7; 24 | 4.1, **9.4; 2** |
| The same for large calls | 11.5, 21.3; 4 | 7.8, 15.8; 0 |
| The sequencer's site is cut off: large calls elsewhere, times as long | 2.0, 4.3; 19 | 1.4, 1.8; 0 |
| A third site | 1.7, 3.2; 8 | 1.5, 1.9; 0 |
| The sequencer's site's own calls end after the heal, s | 24.6, 51.5 | 18.0, **35.2** |
| Small calls elsewhere meanwhile, s, against 2 | 23.2, 66.4 | **16.9, 32.4** |

Both tests pass, but they ask for less than the targets, and **three targets are still missed.**

- A silent owner costs small calls over 8 s at 2 of the 48 moments. The silence takes 4.5 s, and then documents and indexes are built one after the other, by the four custodians of the lost segments.
  It costs large calls up to 15.8 s, where the test allows 18.
- A site's own calls end over 30 s after the heal at 5 of 96 moments, and at one of the test's 18 (30.4 s), where the test allows 45. The site's commits are settled again behind the second burst.
- Small calls elsewhere take far more than twice as long, [as they did before](replacing-the-sequencer.md#measurements).

The cost model shows no change without faults: a p99 of 37.6 s against 37.4 for bursts on 26 stations, 63.3 s either way on 250, and 20.5 calls a minute either way under a backlog. It doesn't charge for the rows that are kept.

## Real processes

On one busy machine, old and new in turn. Every answer was right. The first table has the slowest call in seconds, for seeds 1 to 3.

    portcall --records 300000 --stations 6 --earlier 20 --boats 2 --edits 50000 --results 20000 --small 6 --station-rtt 150ms --procs 1 --silent --kill WHOM --seed N

| Silent | Large, before | Large | Small, before | Small |
|---|---|---|---|---|
| The sequencer | 45.2, 30.0, 13.7 | 14.8, 16.7, 12.0 | 18.6, 23.0, 11.3 | 10.5, 10.7, 8.0 |
| Another station | 14.1, 17.8, 14.0 | **16.0**, 15.2, 12.9 | 9.4, 11.9, 10.4 | **10.8**, 5.9, 7.2 |

The second has the slowest sync that had to succeed, in the checker's seeds 60006, 60011 and 60021. The new build also leaves silent stations out of its surveys, which is part of both gains.

    checker run --rounds 0 --trials 0 --only window-paused,window-site,window-wiped --seed N

| | Before | After |
|---|---|---|
| `window-paused` | 14.8, 10.9, 21.2 | 8.3, 9.2, 4.9 |
| `window-site` | 8.0, 39.3, 16.0 | **9.9**, 10.9, 10.7 |
| `window-wiped` | 0.1, 0.5, 0.8 | **0.8**, 0.3, 0.8 |

The checker's commits are too small for an epoch to be revived. `TestALargeEpochThatIsLostWithItsSequencerIsNotReplayedInFull` shows that on real stations.

## Bugs and wrong guesses

- Seed 1871 never settled another call. A replay from the first commit gave way to any that had a better base, and those kept failing for want of its segments. It now gives way only to those asked for at about the same time.
- A custodian chose a replay's base by its time, in whole seconds, and so sometimes took an older root of the same second. That only cost time, but it failed
  `TestAFleetRebuildsWhatAReplayCannotMake` in 15 runs of 48. It now takes the one that holds the others, and 48 of 48 pass.
- Urgent jobs were first simply marked as small. That hid them from the tests that count large work done twice.
- The inherited epochs first made a replay of their root wait 2 s for nothing. `window-wiped` showed it, with 2 to 3 s.
- The simulator placed large runs by their writer after the stations had stopped doing so, which made sorting seem to need a fetch.

## The tests, checked afterwards

| Changed test | As strict as before? |
|---|---|
| `TestAReplayCostsWhatItsCommitsDidWhateverTheAtlas` restarts the standby too | Its limits are the same, but its old fault was left at only one other size. The test of a builder that is lost with the sequencer now has both old sizes too |
| `stalls` sends the second sort to another station | Yes. Both are still ordered at once |
| `unpublished-roots` gives up the rebase at the loss | **No.** It passed without the line that drops a rebase when its large epoch fails. A new case fails without it |
| The mutant that never starts a replay | Yes. It is the same bug, and seed 133 shows it |

Mangled and false `Uncopied` epochs crashed nothing, and made no root. An epoch is named by its logs alone, so one on a false base has the name of a true one.
What keeps their work apart is that a job's name has the hashes of its old segments. With those taken out, the test fails, as the sums disagree.
By reading, though [not in a trial](bugs/what-a-hostile-station-can-send.md): well-formed false rows in such an epoch could reach a later one of the same name. A station can already put those in an offer.
