# A swap dropped commits when a read failed

**Found by** the tests of the core, at `d98252e2`.

**How it showed.** The disk failed some reads during a swap or `sync --from-file`. It exited 0, and the commits were neither pending nor carried.

**Cause.** Any error in checking an offered commit's base was taken for a bad commit.

**Fix.** Only what is malformed is dropped in silence. After any other error the rest is taken in, and the command fails, so that a swap tries again.

**Test.** `TestUnpack_FailsIfACommitCannotBeChecked`.
