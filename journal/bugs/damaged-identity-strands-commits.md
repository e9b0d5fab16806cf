# With a damaged `identity`, no command got the pending commits out

**Found by** the tests of disks.

**How it showed.** After two flipped bits, every command said to restore a backup or join again. Either abandons the commits.

**Cause.** A store could be opened only by way of the identity.

**Fix.** `pending --edits` then opens the store alone (`SalvageEdits`), and so it does if the file is gone. The error names that step. A second copy of the file would have healed the folder, but is a second place for a secret key, and the rescue would still be needed without both.

**A damaged journal too.** The commits after a lost entry can't be signed again, so they go straight to the file, and the journal stays as it is
(`TestLostIdentity_leavesTheRestOfADamagedJournal`). Commits that are only carried are in the file as well (`TestLostIdentity_strandsNoCarriedCommit`).

**Limit.** It takes no filter.

**Tests.** `TestLostIdentity_strandsNoCommit` in `test/e2e/repair`, and the script `damaged.txtar`.
