# A short silence doomed a read at sea

**Found by** a test of the fixes to reads at sea.

**How it showed.** The boat with the commits between two bases was paused for 5 s. A query of a kept area at a neighbour's commit waited out its timeout, and exited 3.

**Cause.** [A fix](neighbours-commit-root-is-unreadable.md) gave those commits 2 s, and then chose the newer base's trees, which nobody in reach had.

**Fix.** The commits get the whole timeout again, if the older trees are in reach or the newer are not. Only then are the newer trees tried.

**Cost.** If older trees are in reach and the commits are not, the first read over that base waits a whole timeout before it answers. A peer that isn't serving pays that at each command.

**What is left.** If a boat in reach has the top of the newer trees, the commits still get only 2 s in two cases: this process has already waited for them in vain, or the reader knows no earlier root but the empty one.
If those trees lack the area, that read exits 3, and works when it is repeated after the silence.

**Tests.** `TestNeighboursCommit_IsReadAfterAShortSilence`, `TestNeighboursCommit_IsReadAfterAVainSearch`.

**No test is expected to fail for this,** as what is left turns on a silence that ends at one moment.
