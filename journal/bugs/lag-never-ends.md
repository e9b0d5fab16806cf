# After a late vote, an idle station's checkpoint lag grew although it had all its copies

**Found by** the review of the code.

**How it showed.** A station learned a root, and two seconds later got the vote on the root before. `checkpoint_lag_seconds` then counted up for five minutes or more, while `all_copies` was true.
Past 30 s the station also doubted its disk, and wrote to it twice a second. `TestTopNodes/follow_the_vote` once failed with "it never happened that the checkpoint reached the head", which is what this would cause.
That run left no log, so it is not proved to be the cause.

**Cause.** The lag was a stored time, which only a repair pass cleared, and only if the copier's queue was empty just then. A pass waits for the head alone. If the older root left the queue after that, and
before the pass saw to older roots, no work was left, so no pass was due, and nobody cleared the time.

**Fix.** `Lag` goes by the work that is left when it is asked: the oldest root in the copier's queue, and the first root after the checkpoint if that is not at the heads.
Both always have a loop that is due to see to them, so no wake-up can be lost.

To wake a pass whenever the queue empties would have mended this order of events, and kept the stored flag. To go by the pass's own queue was ruled out too: it also has every old root that a daily pass checks, and any
that is lost for good, so a sound station would doubt its disk.

**Test.** `TestLag` in `internal/station/custody`, on simulated time.

**Cost.** None that can be measured.
