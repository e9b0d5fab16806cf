# A write whose root could not be printed passed for a failure

**Found by** the testing of the disks.

**How it showed.** `delete ID >> roots.log` on a full disk exited 1 with "no space left on device", and the record was deleted.

**Cause.** Each command returned the error of its printing as its own.

**Fix.** Every write prints its root by one function. If that fails, a closed pipe included, the root goes to stderr in a warning, and the command exits 0.

**Test.** `TestAWriteWhoseRootCannotBePrintedSaysThatItIsSaved`.
