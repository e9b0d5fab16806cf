# One timeout for a silent station

## The problem
35 recorded runs had 179 exits that came over 2 s after their timeout. Six stations were then split in halves, and 16
reads were each given `3s`. Thirteen ended after 4.5 to 8.9 s. A count asked its relay, fetched the top tree, asked the
custodians, asked the relay again, and fetched. Each stage got something new from the stations that answered, and then
waited for the same three that didn't. So each renewal was right by [the clock's rule](one-clock.md), and their sum was not.

## Options
| Option | Verdict |
|---|---|
| Progress repays only as much time as it takes | Not built. On a slow link every unit comes after a gap, so sound work would time out |
| Give up once all custodians are silent for a second | Not built. A blip would end a command that was told to wait |
| A silent station has one timeout in all, and the command ends once everyone else has said no | 3.1 to 4.3 s in the steady split. In recorded runs it seldom applied: the search probably waited for boats on the other side |
| The same, with a last look of 0.8 s at everyone else | Chosen: 3.0 to 4.3 s, with and without parcels |

## The rule
- A command's clock also adds up all its waits (`op.Patience`). A boat sends that with its request.
- A station's silence is measured once for all who wait for it (`exchange/silence.go`).
- When both have reached the timeout, for two custodians of something that is needed, the command ends. At first it took
  all custodians. But one may be in reach and have yet to get its copy.
- A boat first tries to reach those custodians itself, as its station may be the one that is cut off.
- Reads that depend on boats are exempt. So is a command that has lasted four timeouts, as it has much to lose.
- A relay's count of its steps is never progress. A boat that depends on its relay asks for 8 segments, and for twice as
  many while that is quick. Only signed statements count.

A `sync` has a rule of its own, for [work that may come to nothing](bugs/a-second-try-renews-a-timeout.md).

## Costs
- The last copy on a slow boat can be missed by a command that has already waited for its timeout, while two custodians
  are silent. It exits 3. A longer timeout finds it.
- A custodian that returns after a timeout of silence comes too late, where a later stage might have caught it.

## Still open
Recorded runs under changing splits still have exits that are late when counted from the command's start. Two seeds were
run with each build in turn, at loads of 100 to 300 on 32 cores.

| Late exits | `173a2ce3` | With these rules |
|---|---|---|
| Reads and corrections | 14 | 6 |
| `sync` | 7 | **10** |

So no gain is shown for `sync`. Fourteen of the 16 ended within their timeout of a renewal. For eight syncs that was a
`Working` notice: of an upload that began late, or of work ashore that came to nothing. Notices don't name what they
have finished, so many brief tries pass for one slow epoch (`TestKnownBugManyBriefTriesRenewATimeout`). Two syncs were
late without a renewal, and are not explained: a swap ended 2.2 s after its wait had run out, and a call began its wait
after 3.9 s. An earlier pair of runs found a false renewal, which is fixed: an echo to a dead station.

With two of five stations paused, a count took 9.1 s each time, and then 6.1 s. A search with a limit took 18.1 s, and then
9.2 s. What is left is speed: each new process must find out for itself who is silent.

A `sync --timeout 3s` at stations that had just been restored ended after 6.2 s, and the next, with `8s`, after 8.5 s.
The first probably waited for them to catch up, and then made its upload, which is progress. That was not traced.

## Traced again
Seven recorded runs of `core`, on four busy cores, logged each command's clock. Of about 600 calls that were timed against
their timeout, 25 were late when counted from their start. **Each ended within its timeout and 1.5 s of its last renewal.**

Reads and checks had been renewed by new nodes, statements or segments. Nine were syncs, of which seven had last been renewed
by `Working`. In the three whose notices were logged, none was marked doubtful, so `doubtedNotices` played no part. Mostly the
notices came one to three at a time, 1.5 to 2.5 s apart, while stations were paused.

Nothing was changed. A boat could demand that settling go on without a pause, but a sound epoch on busy stations pauses too, and
its calls would then exit 3. Only the sequencer can tell the two apart, so its notices must name what is finished.
