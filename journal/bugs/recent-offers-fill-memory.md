# The small calls that passed a large epoch had no bound in bytes

**Found by** reading the code.

**Cause.** The sequencer keeps them for the rebase, with their rows, up to 262,144 edits. An edit may be a megabyte.

**Fix.** It keeps 32 MiB of rows, which is all that an epoch can take inline anyway. Of later offers it keeps only the runs, which are sorted again. Those count too, up to 48 MiB in all.
Sending small calls to the large lane at 32 MiB would have been simpler, but they would then wait for large ones. The rows that a published epoch has carried now count towards its bound as well.

**Test.** `TestRebase_keepsOnlySoManyBytesOfRows`.
