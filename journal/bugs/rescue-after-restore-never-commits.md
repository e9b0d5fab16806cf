# After a restore of all stations, a rescue exited 3 at any timeout

**Found by** the tests of operations.

**How it showed.** The stations were restored, and a boat brought back all that had settled. Another boat's file built on roots from in between. Its `commit` waited out the timeout, each time.

**Cause.** A root counted as lost at once only if some of its commits were. These had come back without it, so the search for it spent the command's timeout.

**Fix.** A root that the file can do without gets a search of 2 s, on a clock of its own. If that fails while the stations do name their newest root, all such roots are sought side by side, and those that nobody names are done without.

**Cost.** Such a rescue takes 2 s, and 2 s more for each 16 lost roots, which don't count against its timeout. On a link too slow for such searches, the first still spends it.

**Test.** `TestRescue_OnRootsWhoseCommitsHaveComeBackWithoutThem`.
