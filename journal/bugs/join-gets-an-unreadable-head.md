# `join` put a member on a restored head that every `sync` was refused

**Found by** the tests of operations.

**How it showed.** After backups of different times were started, `join` exited 0, and the new member's first query exited 3.

**Cause.** Only the port call waited for the head to be found readable.

**Fix.** `serveJoin` makes the same check, before the token is spent. Those are the two places that give a boat or reader a head.

**Test.** `from_backups_taken_in_turn_moves_no_boat` in `test/e2e/restore/loss_test.go`.
