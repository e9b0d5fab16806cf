# A failed lookup of `--api`'s name kept the service down

**Found by** the review of the code, as a lead. It was not reproduced at a real boot.

**How it showed.** `serve --api NAME:PORT` exited 2 if the name didn't resolve, and the packaged service isn't restarted after that status.

**Cause.** `CheckAddress` called any failure bad input.

**Fix.** A failed lookup of the host exits 1.

**Test.** `TestCheckAddress_AFailedLookupIsNoBadInput`.
