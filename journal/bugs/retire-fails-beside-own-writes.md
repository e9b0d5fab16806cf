# `retire` exited 3 if anything was written on that station meanwhile

**Found by** the tests of the operator's tools.

**How it showed.** With `--sync manual`, one `put` made it wait out its timeout.

**Cause.** It settled the station's own commits only before it began.

**Fix.** It goes on settling them. Writes that never paused could still keep it from ending, so a retired station [refuses them](retire-exits-0-without-last-commits.md).

**Test.** `TestRetire_HandsOnAllThatABusyWriterWasConfirmed`.
