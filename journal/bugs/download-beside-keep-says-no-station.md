# A download beside a keep said that no station was in reach

**Found by** the tests of the page.

**How it showed.** At 20 kB/s, a download that ran beside a keep failed, under "Station in reach".

**Cause.** The link held over 15 s of the keep's data, and the download's answer was behind all that.

**Fix.** A request that has used half of its time, while other downloads move, sends an echo. Until that comes back,
their progress is its own. To count their progress always would keep a hopeless read alive on a fast link. The file now
comes after 38 s, with the keep.

**Cost.** On a link with such a backlog, a hopeless read can last as long as the download beside it.

**Test.** `TestBacklog`.
