# The dial left an upload no time for its first step

**Found by** checking the fixes of late exits on a slow link.

**How it showed.** At 100 kbit/s up, with round trips of 600 ms, `sync --timeout 5s` of 4,000 records exited 3 while it
was uploading, eight times of eight.

**Cause.** The dial, the hello and the first 16 KiB all had to fit into one timeout.

**Fix.** When a station first begins a call that has commits, the first step has twice the time that this took, and at
most a timeout. Counting that answer as progress was tried first. But it is only a sign of life, and
`TestAnUploadThatWasAllSentButCutOffGetsFurtherWhenItResumes` rejected it.

**Still open.** Five of seven then succeeded, on that link with 1% loss. The others were not traced. A lost packet
probably makes one step outlast its time.

**Later.** A step is now 1 KiB, and counts the bytes of a TLS record that is still arriving. See [any link](../any-link.md).

**Test.** `TestASlowDialLeavesAnUploadTimeForItsFirstStep`.
`TestAnUploadOnAThinLinkOutlastsAShortTimeout` shows a step that outlasts the timeout while bytes keep coming. Its link is slow, and loses nothing.
