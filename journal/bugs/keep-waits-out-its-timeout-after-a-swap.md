# Keep waits out its timeout after a swap

**Found by** a test of boats and links.

**How it showed.** `keep` in port took its whole timeout, and then succeeded.

**Cause.** It asked the station for a stretch of commits whose end only the boat had.

**Fix.** It asks only for the part that is not aboard.

**Test.** `TestKeepAfterASwapAsksOnlyForTheCommitsThatAreNotAboard`.
