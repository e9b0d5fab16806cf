# Rounds: what a call waits for ashore

[Epochs](epochs.md) have since replaced rounds. The two stages, the two lanes and the pulling of rows remain.

At the baseline, `a1ae6b8`, eight boats with 200,000 edits each took 47 s against 16 stations 50-300 ms apart (5 million records,
on a crowded machine). Uploading took 10 s of that and the query 6. The coordinator's log showed the rest: a round for the first
boat alone (13 s), a small round to catch up (2 s), and a round for the other seven (18 s). The profile was flat, with nothing
above 9%, so most of the work went into the chain of waits. On a quiet machine of 8 cores, with two boats and 8 stations, the
first four steps below, smaller segments and a first padding of the downlink together took the worst call from 33.1 to 22.2 s (one run each).

## The shape
- **Pull, not push.** Builders pull their rows from whoever holds them. Pushing would save a round trip a stage, but needs every
  builder to hear "no more" from every other, and a failure can't be retried on its own. Up to 2 MiB goes inline through the
  coordinator, which gets the round trip back where it matters.
- **Two lanes.** A small call can't wait for a round of millions of edits. Large rounds run on the side, and the small commits of
  the meantime are applied again on top. That is sound because a root depends only on its set of commits. It costs each large
  call one small round, 1 to 2 s, if there were any small calls.
- **Heartbeats, not memberlist.** That library wants its own UDP port and a shared key, which revocation can't take back. The
  coordinator has a connection to everyone anyway, so it pings them, and says who is down.

## Steps that paid
| Change | What we saw | Effect |
|---|---|---|
| Open the windows of new connections between stations | Pulling 12,000 rows took 1.9 s, as TCP started slowly at 300 ms | With smaller segments, a lone call's documents went from 2.0-5.3 s to 1.0-1.3 s |
| Start the round while the runs are still being copied | One round trip before every round | A round may not end until they are |
| Start the next large round from the last one's root | It waited 2 s for the small lane | It doesn't wait |
| Start over with a larger batch after the documents | The first boat's lone index stage delayed all the others | Often one round for a burst; stragglers still made a second in several runs |
| Hold a round back for uploads about to end | Worst times were either 21 or 23 s, by whether the slowest boat caught the round | At most 4 s; less between neighbours, or for few calls |
| Build again only a failed builder's share | A kill restarted the whole round | |
| Resume an upload at a custodian that it was relayed to | A boat whose station died sent everything again | |

None of these was timed on its own.

## Wrong guesses
- We estimated 30 µs of station CPU an edit. It was about 60 on a quiet machine, and 150 on a crowded one.
- Part of the baseline's 47 s was the benchmark's doing. It moved the stations apart after loading them, and BBR went on pacing
  for the old round trip. It now restarts them, for old and new builds alike.
- The first padding of the boat's downlink was one block after the upload. When the round was quick, the result waited behind it.

## Not built
The stations are idle while a burst uploads, for about as many core-seconds as the round then takes. Applying the blocks that
have arrived would hide some of it. But a commit is atomic, so one stalled boat would spoil the speculative root for all; and
corrections would rewrite the same leaves on every pass. We put the gain at 1 to 2.5 s of 18, and left it.

A coordinator that dies takes its round with it. If it dies silently, that is 4.5 s to notice and the round again: 8 to 9 s.
