# A silent sequencer got the lead back with each greeting

**How it showed.** On a busy machine, `TestASequencerThatSendsGarbageIsPassedOver` could not sync in 45 s beside a station that sends one heartbeat on each stream, and then nothing.

**Cause.** A station that had failed counted as back once it had greeted and its new stream was half a second old. It then had the lead for another 8 s of silence.
Its successor had that half second to gather a majority and become firm, which is enough only on a quiet machine and short links. The log of that run was empty, so this is read from the code, and then made certain in a scenario.

**Fix.** It is back only when it is heard again, half a second or more after its greeting.

**Test.** The last two cases of `internal/station/intake/testdata/silence`.

**Cost.** A station of higher rank that comes back takes the lead from one that is not firm after about 1 s, and not after 0.5 s.

## Attempts to break it
The scenario fails without the fix. By the code, a hostile station that sends two heartbeats on each stream still counts as back, and leaves its successor about a second. That was not run. It costs only time, which the first in line can take in other ways too.
