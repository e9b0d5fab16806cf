# A leftover `head.copy` dropped a boat's commits at an upgrade

**Found by** the tests of [the fix that added that file](lost-pack-answers-as-empty-atlas.md), which caused it.

**How it showed.** A boat was upgraded, went back to the old build by unpacking its backup over the folder, imported 500 records, and was upgraded again. The import never settled, and nothing said so.

**Cause.** The copy with the higher count wins. An old build writes no count, and leaves the copy alone.

**Fix.** The upgrade removes any copy before it marks the folder.

**Test.** `TestClaim_dropsTheCopyOfAnotherHead` in `migrate`.
