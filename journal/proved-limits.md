# Proved limits and chosen behaviour

These look like bugs, and are not going to be fixed. The manual tells of the common ones where a user would meet them; this page
gathers the proofs and the reasons. The tests that it names show a limit, and are expected to fail, like those of
[the open bugs](../README.md#known-issues).

## Proved limits
In each, two situations look the same to the peer that must decide, and need different answers. The links give the
proofs, and say why Tidewater errs the way that it does.

### Commits and tags
- **A write exits 1 and not 3 if the peer that serves its folder is paused** after it has been sent all of it. The error
  says that the commit may yet be made. Check `log` before you repeat it.
  [Why](one-clock.md#a-write-to-a-paused-peer). `TestKnownBugAWriteToAStoppedPeerExits1`
- **The last copy on a manual boat is not found after its link has broken without a reset,** until that boat's next command.
  [Why](bugs/manual-boat-with-a-broken-link.md). `TestKnownBugAManualBoatWhoseLinkHasBrokenIsNotAskedForALastCopy`
- **A commit that was given up can still arrive,** if another boat carries it. The values and records that later commits
  had replaced then come back as conflicts: resolve them. Let that boat call before `repair --give-up`. Without that
  option, `repair` waits.
  [Why](limits-of-recovery.md#a-commit-that-was-given-up-settles-by-way-of-another-boat). `TestKnownBugACommitThatWasGivenUpSettlesByWayOfAnotherBoat`
- **A commit that exited 1 on a failing disk can be there after a reboot,** whole, if the disk took no further write.
  Without `/dev/shm`, or for another user, a restart is enough. Its error says so. Check `log` before you repeat it.
  [Why](limits-of-recovery.md#a-failed-commit-comes-back-if-the-disk-takes-no-more-writes). `TestKnownBugAFailedCommitComesBackIfTheDiskTakesNoMoreWrites`

### Stale roots that are called fresh
No commit is lost in any of these.

- **A first station whose whole machine goes back to before any other joined takes itself for the only one,** until
  another member calls it. It answers from its old root, and calls that `fresh`. Restore the folder by copying it, or
  with the newest `roster`.
  [Why](limits-of-freshness.md#whole-machines-that-go-back). `TestKnownBugAFounderWhoseWholeMachineIsRestoredTakesItselfForAlone`
- **So do all the stations of an earlier, smaller fleet,** if each machine goes back in that way. The remedy is the
  same.
  [Why](limits-of-freshness.md#whole-machines-that-go-back). `TestKnownBugStationsWhoseWholeMachinesAreRestoredTakeThemselvesForTheFleet`
- **Among five witnesses or fewer, one that is resumed from a snapshot of its memory passes for current,** until its
  clock is put right, or it meets a witness that heard from it since or a boat that it has given a later root. Meanwhile
  a stale `sync` may be called `fresh`. Have six witnesses, or reboot such a machine before it rejoins.
  [Why](limits-of-freshness.md#a-snapshot-among-five-witnesses-or-fewer). `TestKnownBugAWitnessResumedWithItsMemoryPassesForCurrent`
- **If the disks of all witnesses that have a root go back block by block, a `sync` can be `fresh` without it.** The
  stations can't tell that from a power cut, until a member calls that has the root. Restore a folder by copying it,
  which they notice.
  [Why](limits-of-freshness.md#a-root-whose-holders-all-go-back-block-by-block). `TestKnownBugRollingBackTheDisksOfAllThatHaveARootMakesAStaleOneFresh`

### Stations that can't decide
- **Stations that are all restored from backups of different times may have a head that can't be read.** Queries and
  calls then exit 3. Boats keep their roots, unless whole machines went back. Run `repair --back-to` on each station
  first, [as the guide says](../docs/recovery.md).
  [Why](limits-of-freshness.md#a-head-that-cant-be-read). `TestKnownBugBackupsThatWereTakenInTurnHaveAHeadThatCannotBeRead`
- **A hostile station can split the witnesses evenly over a shared tag** that most have never endorsed. Each half keeps
  its own root, no boat takes either, and `all_copies` stays false. Revoke that station.
  [Why](limits-of-freshness.md#a-hostile-station-that-misleads-witnesses). `TestKnownBugWitnessesThatAreEvenlySplitOverATagNeverAgree`

### Members that a peer has not heard of
- **A boat at sea serves a member that was revoked since it sailed.** If it builds on that member's commits, they settle,
  and its `sync` names them. Revert them.
  [Why](bugs/revocation-that-has-not-arrived.md). `TestKnownBugABoatAtSeaServesAMemberThatWasRevokedSince`
- **A station that is cut off doesn't serve a member whose join it missed, if that has no proof of it.** That takes a join
  with an older build, and no sync since the upgrade. Its commands exit 3 there. Call at another station.
  [Why](bugs/cut-off-station-refuses-a-member.md). `TestKnownBugAStationThatMissedAnOlderBuildsJoinLetsThatMemberReadNothingByItself`

### Tables
Check a new kind of file with `import --dry-run`. `revert` undoes an import.

- **A second table that differs from the first in a few cells replaces it,** if it has the same ids and no other date. One user has mended a
  count of 5 to 7, and another has counted 7 the next day: their folders, files and commands are the same. The first is promised a correction
  with no option or conflict, and the second that nothing is lost. Date the rows. [Why](tables-that-share-ids.md#what-that-left).
- **A statistic is a record if neither its word, its cells nor its numbers set it apart,** as with a median in Icelandic
  under a list of species and counts. Delete the line.
  [Why](ambiguous-sheets.md#lines-of-statistics). `TestKnownBugAStatisticThatLooksLikeAnyRowIsARecord`
- **A sound table is refused if it has the very bytes of a damaged one,** as with a short last row and no line end.
  [Change it as the error says](../docs/files.md).
  [Why](bugs/csv-shifted-rows.md#sound-files-that-are-refused). `TestKnownBugASoundTableThatLooksDamagedIsRefused`
- **At sea, a sheet is refused for lacking a column that its records no longer have, if they are not aboard.** Give `--corrects`.
  [Why](bugs/sound-tables-are-refused.md). `TestKnownBugASheetThatLacksAnUnsetColumnIsRefusedAtSea`

### What no record shows
- **A record keeps only the last 3 MiB of its undone rows,** so a concurrent edit of an earlier one shows without its row. That is
  always a conflict: put the record again from `history`. Only records without a bound could do better.
  [Why](rows-that-hide.md#tried-from-outside). `TestKnownBugAnEditMissesALargeRowThatWasUndoneLongAgo`
- **`--event` misses records that folder version 5 or earlier imported,** by the events above their parent. It warns wherever another
  record shows the link, and if it finds nothing. Import them again.
  [Why](bugs/event-misses-older-imports.md#what-no-rule-can-tell). `TestKnownBugAHigherEventMissesOlderImports`
- **A generalized record is published under its genus if the classification has other species of that, and lacks its own.** `Larus marinus` and
  `Larus iona` have one form, and nothing vouches for either. A genus is still true, and a place can't be taken back. Add the species, or set
  `specificEpithet`. [Why](bugs/a-place-stays-after-a-hybrids-sign.md). `TestKnownBugASpeciesThatTheClassificationLacksIsGeneralizedToItsGenus`

### What a boat at sea doesn't hold
Two atlases give the boat the same data and have different answers, so the search exits 3.

- **A pending delete of a corrected row by folder version 8 ends the kept queries that match it.** Sync before you upgrade.
  [Why](bugs/upgrade-at-sea-ends-kept-queries.md). `TestKnownBugAnOldDeleteEndsKeptQueriesAtSea`

## Chosen behaviour
These are the rarer cases, and the finer points of those in the manual.

### Merging
- **A field that a put or import leaves out conflicts with any concurrent value,** as `null`. So two members who import one
  record from files with different columns get a conflict for each column that only one has. Puts by folder version 7 or
  earlier keep their meaning, and list no such conflict.
- **A value remembers only the 256 newest writers that have imported over it.** If more have, and all their imports of
  the row are gone, an older writer's import may not hide it. It is then listed as a conflict.
- **Queries don't tell of conflicts.** `get`, `conflicts` and `/api/record` do.

### Importing
- **Importing again after you have undone another member's rescued copy of your import lists conflicts.** Resolve them, or give `--replace`.
- **An archive has occurrences as its core if a record has no event, or two data sets share one.** An event's measurement is then
  repeated for each record, with its `eventID`. Export each data set by itself.

### Revoking
- **Commits that are set aside stay so until all their edits have settled.** If you adopt only some, `status` goes on
  counting them, and `pending --edits` prints them.
- **Two revoked stations that reach only each other go on taking calls.** A boat keeps what it gave them, and settles it
  at a current station. If it corrected another boat's records there, and comes back first, those corrections are conflicts
  until it calls again after that boat.

### Undoing
- **Undoing a put or an import that removed values writes all of the record's earlier fields.** Another member's
  concurrent edit or removal of one becomes a conflict.
- **Undoing a put brings back what it replaced, even if another member has undone that meanwhile.** The two are then in conflict.
- **Some records are left alone, and listed.** A [crowded](../docs/format.md#crowded-records) one is, unless the commit only
  deleted it. So is a removed field of a record that was last put before folder version 6, if all its other fields have
  been written since.

### Timeouts
- **A `sync` stays while the second try of its epoch moves,** and so can end late by that time.
- **A `tag` whose timeout is spent has about a second to tell the stations.** It exits 0 even if none has answered, as
  the tag is saved. It says so, as does `status`, and the next `sync` tells them.
