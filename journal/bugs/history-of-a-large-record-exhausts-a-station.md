# One `history` of a large record took a station past 1 GiB

**Found by** the tests of limits.

**How it showed.** A record of 900 kB had been put 400 times. One reader's `history` took the station from 320 MiB to over 1,079.

**Cause.** The station collected every edit, copied each, and encoded them as one message, which was then too long to be sent.

**Fix.** It stops at 32 MiB, and leaves the history to the asker, as it does for a root that it doesn't know. The edits that any
history finds draw on [the budget](../one-budget-of-memory.md). The asker lets go of each as it turns it into JSON.
The station now peaks at 376 MiB, and the command at 592. It takes 8 s.

## The asker
The peer that was asked by its own user still held the whole answer, and the command held it again. Cutting it short was
rejected: asking again from the oldest root that was shown would miss concurrent edits.

**Fix.** A history keeps 32 MiB of edits. Of the rest it keeps only the commits, and reads each edit again from its run as it
is written. A scratch file would have needed free disk. The command and the HTTP API take the changes as lines, by
`WriteHistory`, and hold them as they do a query's answer. Go's `History` still returns them in one piece.

| A history of 686 MiB | Peak of the command, MiB | Of the station |
|---|---|---|
| On a reader that doesn't serve | 589 | 399 |
| On the station | 420 | 592 |

**Cost.** The runs of edits beyond 32 MiB are read twice. The socket has a new call.

**Tests.** `TestHistory_TooLongForOneMessageIsLeftToTheAsker`, `TestALongHistoryIsNeverInMemoryAtOnce`.
