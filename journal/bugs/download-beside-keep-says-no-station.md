# A download beside a keep says that no station is in reach

**Found by** the tests of the page.

**How it shows.** At 20 kB/s, a download that runs beside a keep fails, under "Station in reach".

**Cause.** Not traced. Its reads probably wait behind the bytes of the keep, which are not their progress.

**Still open,** with no test. No fix has been tried.
