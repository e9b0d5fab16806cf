# A kept record that was crowded could not be edited at sea

**How it showed.** At sea, `patch` and `resolve` of a kept record with over 4 MiB of concurrent values exited 3, and `conflicts` listed nothing at all.
Found by the recorder of the promises (75, 60).

**Cause.** Such a record's shares lie in range `v`, which no kept query selects. And their absence failed the whole list.

**Fix.** `keep` and each refresh fetch the shares of the crowded records in a kept area. A collection [keeps those](kept-shares-and-upkeep.md).
At sea, `conflicts` passes over a record whose shares are ashore, and says that its list is only a part.

**Tests.** `TestAKeptRecordThatIsCrowdedCanBePatchedAtSea` in `internal/atlas`, and `TestACrowdedRecordWhoseSharesAreAshoreHidesNoOtherConflict`.

**Cost.** A refresh asks for the top nodes over range `v` beside its other requests, and waits at most half a second more for them. If they list a segment, or don't come, it reads its kept areas from disk to find such records.
An area that an older build kept gets its shares with the next new root, or the next `keep` or `repair`.
