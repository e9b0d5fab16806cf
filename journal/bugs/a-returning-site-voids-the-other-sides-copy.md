# A site that returned made the other side's copy count for nothing

**Found by** [250 stations](../four-thousand-peers.md), with a site cut off for 53 s during a burst.

**How it showed.** Both sides had the burst's root at 75 s, and its calls were answered at 116. A station had been benched at 69 s, so its shares were being made again.
Their stand-ins fetched old segments for up to 30 s, and a root is not published while it lacks segments.

**Cause.** A sealed share need not be made again if the other side has it in reach. The sequencer didn't know which custodian there had built a segment, so it needed them all.
Each segment has one in the site that was cut off. Those came back with no job of the epoch, and were taken to have restarted and lost it. They had never had one.
That was read from the logs and the code.

**Fix.** The partner names the stations that had a part in a large epoch. No other is missed.

**Test.** The assembler's scenario `idle-twins`. The gain is not measured.

**Cost.** 32 bytes for each station of a side, once for each large epoch.
