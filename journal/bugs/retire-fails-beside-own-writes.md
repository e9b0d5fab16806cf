# `retire` exited 3 if anything was written on that station meanwhile

**Found by** the tests of the operator's tools.

**How it showed.** With `--sync manual`, one `put` made it wait out its timeout.

**Cause.** It settled the station's own commits only before it began.

**Fix.** It goes on settling them.

**Still open.** Writes that never pause can keep it from ending. Refusing writes on a retired station would end that, and was not tried.

**Test.** `TestRetire_SettlesWhatIsWrittenMeanwhile`.
