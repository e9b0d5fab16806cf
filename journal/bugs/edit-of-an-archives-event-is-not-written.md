# An edit in an archive's table of events was listed, and not written

**Found by** the testing of the known list.

**How it showed.** A haul's locality was corrected in `event.txt`. `import --update` exited 0, and no record had it.

**Cause.** Only occurrences are written, as an event's row may also be a record of its own.

**Fix.** If that table has been edited and says something else than an occurrence, the update is refused, and says where
to make the correction.

**Test.** `TestOutline_AnEditOfAnEventIsRefused`.
