# A large import spun for ever once `$TMPDIR` was full

**Found by** the testing of the disks.

**How it showed.** An import of 7.4 million rows took a core, logged a hundred errors a second, and held its folder.

**Cause.** Pebble retries a failed flush without end, and a write waits for it. To hear of the failure is not enough, as the write may be waiting by then.

**Fix.** Pebble is told never to hold a write back. The scratch starts each flush itself, and waits for the one before or for its failure. The import then exits 1, and names `TMPDIR`.

**Test.** `TestScratch_FailsIfItCannotFlush`.
