# Late exits that are left

**How it showed.** In [the check of the promises](../promise-checker.md), some commands exited 3 long after their `--timeout` (promise 14). That is allowed after real progress.

| Command | Seed | Took | Verdict |
|---|---|---|---|
| `revert`, `log --root` | 736, 741, 744 | 7.0 s for 2 s | [A known issue](searches-renew-a-timeout.md#still-open) |
| `verify --all-copies` | 741, 811 to 818 | 11.8 s for 3 s | [Mostly fixed, or progress](a-check-ashore-ends-late.md) |
| `query` and `diff` at a neighbour's root | A story | 8.6 s for 5 s | Progress |
| `gc` | 741 | 5.6 s for 2 s | Progress of the work ahead of it, and a second queue that is now gone |
| `sync`, `recompute` | 801, 803, 811, 832 | 35 s for 10 s | Progress, or [a known issue](halving-counts-as-progress.md#why-the-first-two-tries-must-count) |

## A neighbour's root
The story allows 7 s, whatever the progress. In its trace, a boat at sea looks for a station for 2 s, and listens for neighbours for one more. At 3.0 s a neighbour says what the root is, and until 3.6 s it sends new commits and nodes.
The next fetch gets nothing, and the command exits 3 at 8.6 s. That is 5.0 s after its last progress, as the contract says. A `get` beside it, which needs nothing more, exits 0 at 3.6 s.

## `gc`
It ran on a serving boat whose links only trickled, and said that other work must end first. A queue waits for as long as the work ahead of it gets somewhere (`op.Turn`), as it must.
The seed was run again with each queue's renewals logged, and no `gc` was late. So a boat's collection was timed behind a holder of its turn, with a timeout of 2 s:

| The holder | Before | Now |
|---|---|---|
| Gets nowhere | 2.75 s | 2.0 s |
| Gets data for 2.8 s, and then none | 5.6 s | 4.85 s |

So the recorded time fits a holder that was getting data, and not one that was getting nowhere. What held the turn then is not known.
The other 0.75 s were a slip: the collection took the end of its wait for a lack of data, and queued again. It no longer does, at no cost. `TestABoatsCollectionQueuesOnlyOnceBehindWorkThatGetsNowhere` in `atlas` fails without that.

## `sync`
Seeds 741, 801, 803 and 832 were run again, with each renewal logged at the caller, and each move of an epoch at the sequencer. Each late `sync` that was read had ended within its timeout and 1.5 s of a renewal. Of the renewals that were looked up:

- The hand-over, which once came after 8.7 s. That is progress.
- Epochs of its lane that had not failed, as when five that had waited for a silent station were built elsewhere. That is progress too.
- The first or second try of an epoch that then failed. That is the known issue. The count of tries starts again with a new sequencer, or when some epoch of the lane reaches the tip, so one call can meet it more than once: 29.5 s for `10s`, after the loss of four disks.

One renewal had no move in the sequencer's log, which left out replays. A late `recompute` is a late `sync`, and was not seen again.

## Not decided
With the fixes, seed 849 passed. Seed 736 had one `history --root` that exited 3 after 2.8 s for `1s`, and left no trace. Its boat's link was back from 0.8 to 1.5 s into the call, so it may well have got somewhere.

## A traced hunt
A tester of the timeouts ran the recorder on a build that logs each wait of a command, each renewal with its cause, and each notice of a check ashore. The product was that of a9c04ce.
Seeds 1004 to 1008 and 1010 to 1012 had four or five minutes of faults each, under a load of 50 to 85 on 32 cores: five with short retention, and one with the loss of four disks.
They had more reads than usual, and all three kinds of `verify`. Three also dropped up to 40% of some peers' packets, or slowed them to 200 kbit/s. Only times were judged, and not answers.

Of 42,210 calls, 2,055 exited 3 with a `--timeout`, and 177 of those over 1.5 s after it.

| Calls | What the trace shows | Verdict |
|---|---|---|
| 157 | It ended within its timeout and 1.5 s of new data, a segment that was read, a step that ended or a word that was new. 102 are `verify`, and 17 `sync` | Progress. The tries of a `sync` were not told from [those that fail](halving-counts-as-progress.md#why-the-first-two-tries-must-count) |
| 8 | The peer that served the command was paused in the middle of it, and the command gave up | [A known issue](#a-serving-peer-that-is-paused) |
| 8 | That peer was paused, and answered after it had gone on | No process keeps time while it is paused |
| 2 | The recorder's own HTTP request and answer were on the slowed link. The peer kept to the timeout | No bug |
| 1 | A check's station was late, and the boat then asked whether the root was collected | [A known issue](a-check-ashore-ends-late.md#still-open) |
| 1 | Nothing, as the log of a check that stalled was not yet written out. It took 8.6 s for `5s` | Not known. With that mended, all of the next 74 late checks were progress |

So in these runs no peer that kept running was late with a query or `diff` that got nowhere. A station passes over a silent custodian after 1.5 s, and that is the usual reason for one that takes its timeout and 1.5 s.
Some of the seven `history` calls owed their time only to the word that a parent was collected, after a vain wait of up to 2 s. That [counts as progress on purpose](history-waits-add-up.md#attempts-to-break-it).

The earlier calls of [find L](../promise-checker.md#finds) left no such trace, so it can't be shown that they had these causes, or [the searches'](searches-renew-a-timeout.md#still-open). These runs had no failing disks.

## A serving peer that is paused
A command [gives up](stopped-peer-hangs-every-command.md) after its timeout and 1.2 s without a sign of life from its peer. Each sign starts that again, also while the peer is waiting in vain. So a `diff` whose peer was paused after 1.0 s took 5.1 s for `3s`.
Likewise a command whose first ping is answered late, as its peer goes on, then has its whole timeout.

It stays open. The command can't see the peer's progress, so to give up sooner it would need a new frame on the socket. And a busy peer that was silent for a second near the end of a timeout would then pass for stopped,
so a read that was about to succeed would exit 3, and a write [would exit 1](stopped-peer-hangs-every-command.md#a-write-whose-input-has-not-all-been-sent). `TestKnownBugAPeerThatIsStoppedDuringACallGetsASecondTimeout` in `control` shows it.

## Afterwards
The command's clock crosses the socket, so a paused peer gets no second timeout. [One clock](../one-clock.md) has the fix, and the new names of the tests.
