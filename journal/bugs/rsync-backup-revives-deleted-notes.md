# In a backup that was refreshed without `--delete`, deleted tags came back

**Found by** the tests of operations.

**How it showed.** Nightly copies to one place kept a pack that `gc` had removed. Once the backup's index was rebuilt, a deleted tag and a released area were back.

**Cause.** When the oldest pack goes, so do the deletions of its notes. A rebuild replayed that pack all the same.

**Fix.** The receipt names the lowest pack that has not been removed, and a replay ignores the metadata below it. The chunks there still count, and the next collection takes the pack away.

**Test.** `TestBackup_withRemovedPacksRevivesNoNote` in `chunk`.
