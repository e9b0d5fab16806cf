# A call of ten edits waited behind every queued call of 10,000

**Found by** the tests of limits.

**How it showed.** Eighty boats with 10,000 edits each called at four stations, and then one with ten. It took 9 to 11 s, and
ended with the last of them. Among 48 stations it took up to 92 s.

**Cause.** Calls of 10,000 short edits are in the small lane, whose queue was served in order, six to an epoch. A station's
share of that lane was in order too.

**Fix.** While more wait than one epoch takes, every other epoch is for the calls of at most an eighth of their mean size. At its
station, a call of up to 1,000 edits has a share apart from the middling ones'.

| The call of ten edits, on a busy machine | Seconds |
|---|---|
| In order | 9 to 11 |
| The oldest call, and then the smallest first. It shares an epoch with 60,000 edits | 2.9, 3.2 |
| **An epoch of its own** | 1.1, 1.2, 1.8 |

Moving a backlog to the large lane was not tried. In a burst, the seventh middling call would have waited a minute.

**Cost.** Beside a stream of small calls, middling ones get only every other epoch. The sequencer may hold 64 MiB more of offers.

**Tests.** The scenarios `passing`, of the sequencer, and `middling`, of the intake.
