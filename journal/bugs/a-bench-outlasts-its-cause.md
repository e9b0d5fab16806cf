# A bench outlasted its cause

**Found by** the promise checker (K124). A station that was deaf for 5 s was still benched for its link two minutes later.

**Cause,** from the code. It took three bad pulses to be benched, but one to start the rest of 30 s again. Any symptom would do, and every backlog counts against a benched end.
So a busy station stayed benched, and for its link, which makes all that only it has count as lost.

**Fix.** The rest begins again only for a symptom that would bench the station. A bench for a link is renewed only by the link, or by silence.

With a limit of 400 kbit/s on the sequencer of five real stations, for 50 s, its bench ended 60 and 61 s after the limit at `d98252e2`, and 31 and 16 s after with the fix.

**Test.** `TestBench_endsWithItsCause`.

## What is left
Stations that share one core are still benched by mistake now and then. That costs time only.

A sequencer once called a sound station down for 50 s after such a limit was lifted. **That did not repeat** in seven runs of the old builds, with 3 to 26 stations and queues of 0.05 to 30 s, nor in two of this one.
No station was down for more than 6 s after the limit. What did last for 30 to 60 s was the bench.
