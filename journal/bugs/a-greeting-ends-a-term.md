# A silent sequencer got the lead back with each greeting

**How it showed.** On a busy machine, `TestASequencerThatSendsGarbageIsPassedOver` could not sync in 45 s beside a station that sends one heartbeat on each stream, and then nothing.

**Cause.** A station that had failed counted as back once it had greeted and its new stream was half a second old. It then had the lead for another 8 s of silence.
Its successor had that half second to gather a majority and become firm, which is enough only on a quiet machine and short links. The log of that run was empty, so this is read from the code, and then made certain in a scenario.

**Fix.** It is back only when it is heard again, half a second or more after its greeting.

**Test.** The last two cases of `internal/station/intake/testdata/silence`.

**Cost.** A station of higher rank that comes back takes the lead from one that is not firm after about 1 s, and not after 0.5 s.

## Attempts to break it
The scenario fails without the fix.

A hostile station that is first in line, and sends two or three heartbeats on each stream, still counts as back. That was run with three honest stations: each of 16 calls ended well, after about 7 s.

## Still open
This was [mended later](../deposing.md).

Such a station needs no trick. If it goes on saying that it leads, and does nothing, commits are handed over but none settles, and `sync` exits 3 (`TestKnownBugAHostileStationThatLeadsCanKeepCommitsFromSettling` in `internal/attack`).
So a longer probation would gain nothing, and would keep an honest station out for longer after a pause.

Deposing it was built and run. A station whose offers had had no answer of any kind for 6 s heeded no claim for that sequencer for a minute, and stood itself.

| The hostile station | `sync --timeout 15s` |
|---|---|
| Only says that it leads | Fresh after 9 s, and the next ones at once |
| Also says once a second that the other lane has moved | Exit 3 |
| Says that the call's lane has moved | Still waiting when it was stopped, after 25 s |

So one more message beats it. It also deposed honest sequencers that were only waiting, in the scenarios `stuck` and `trouble`, and was taken out.
No limit on the whole wait would do instead, as a large epoch rightly takes minutes, and a station that has no job in it sees only those messages. Revoking it is the remedy, and works at once (`TestRevokingAStationThatLeadsAndDoesNothingLetsCommitsSettle`). Only time is lost.
