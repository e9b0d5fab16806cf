# A boat's own commits used up the room that it needs to hand them over

**How it showed.** A boat on a small ext4 went on making small commits after the disk had less than its reserve, until no byte was free. `sync`, `release` and `gc` then all exited 1, and 60 saved commits stayed aboard.
No other program was writing. With the full reserve of 128 MiB that takes more commits, as a script may make.

**Cause.** The journal, and the runs that are sealed from it, may use the reserve, and nothing bounded that. To hand the journal's commits over, a boat must first seal them, and save that.

**Fix.** A small commit is refused, before anything of it is saved, unless there is room to journal it, to seal the whole journal, and 8 MiB beyond that, or half the reserve of a smaller disk.
The journal is sealed before any refusal, as it and its mirror take twice the room of a run and its spare.

**Test.** `TestABoatsOwnCommitsLeaveItRoomToHandThemOver` in `internal/atlas`, which failed first.

**Cost.** A full disk refuses small commits up to 8 MiB sooner. Each asks once or twice how much is free. No format changes.

## Attempts to break it
Real boats on a tmpfs and an ext4 of 16 MB, serving and not, committed until they were refused five times. Each then handed all over, released, collected and synced.

**Broken, and fixed.** Testers of the fix found that tags could still use the whole reserve, at some 4 KiB each, and kept queries at 1 KiB. New ones of either are now refused at the same point
(`TestTagsLeaveABoatRoomToHandItsCommitsOver`, `TestAFullBoatKeepsNoFurtherQuery`). That caused [another bug](a-refused-tag-is-shared.md). [Another program may still take the reserve](a-full-station-cannot-collect.md).
