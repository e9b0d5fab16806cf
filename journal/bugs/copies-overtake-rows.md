# Under overload, copies overtook rows, and epochs were let go uncopied

**How it showed.** Found by a run of 100 real stations at 2.8 times their capacity. Two stations sent 3.5 to 4.8 MB/s of copies, where the crawl was 1, while 34 jobs waited
for their rows. That side's root came 98 s after the other's. The lag reached 247 s, and two epochs were let go before they were copied. Nothing was lost.

**Cause.** The throttle capped each message's wait at 2.5 s, so that the other end wouldn't take the stream for stalled. Every stream thus got 0.2 MB/s, however many there were.
Copies that were 130 s old had no limit at all. And large calls were held only for the median station, so some could lag by any time.

**Fix.** All of a station's copies share [one queue](../copies-come-last.md), and a source that waits says so. The sequencer holds large calls for the worst group, and keeps its epochs.

**Tests.** `TestQueue_KeepsItsRateHoweverManyAsk`, `TestGroup_HowFarItHasCopied`, and the sequencer's scenarios `lag` and `checkpoint`.

**Cost.** Two slow stations in one group now set the pace of large calls, unless one is benched.
