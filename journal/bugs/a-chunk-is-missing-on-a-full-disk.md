# On a full disk, `diff` and `changes` now and then miss a chunk

**Found by** the reproduction `feed-stops-on-a-full-disk`, at a load of over 100.

**How it showed.** A serving reader's disk was full. Of 120 rounds of `changes` and `diff`, one exited 1 with "chunk … is missing". No answer was wrong.
That happened in 2 of 11 runs at `2c409e89`, and in 2 of 24 at `8e119f03`. An earlier run passed.

**Cause.** Not traced. A guess is that a chunk which waits in memory is dropped between its fetch and its use.

**Still open.** No fix was tried. It shows only by chance, so it has no test.
