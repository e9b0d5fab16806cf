# The dial left an upload no time for its first step

**Found by** checking the fixes of late exits on a slow link.

**How it showed.** At 100 kbit/s up, with round trips of 600 ms, `sync --timeout 5s` of 4,000 records exited 3 while it
was uploading, eight times of eight.

**Cause.** The dial, the hello and the first 16 KiB all had to fit into one timeout.

**Fix.** A station's first list of what it holds is progress, once in a call that has commits. Seven of eight then
succeeded, on that link with 1% loss. The other was not traced.

**Test.** `TestACallsFirstListOfWhatIsHeldIsProgress`.
