# One `history` of a large record took a station past 1 GiB

**Found by** the tests of limits.

**How it showed.** A record of 900 kB had been put 400 times. One reader's `history` took the station from 320 MiB to over 1,079.

**Cause.** The station collected every edit, copied each, and encoded them as one message, which was then too long to be sent.

**Fix.** It stops at 32 MiB, and leaves the history to the asker, as it does for a root that it doesn't know. The edits that any
history finds draw on [the budget](../one-budget-of-memory.md). The asker lets go of each as it turns it into JSON.
The station now peaks at 376 MiB, and the command at 592. It takes 8 s.

**Still so.** The peer that is asked by its own user holds the whole answer once, as the API returns it in one piece. Cutting it short was
rejected: asking again from the oldest root that was shown would miss concurrent edits.

**Test.** `TestHistory_TooLongForOneMessageIsLeftToTheAsker`.
