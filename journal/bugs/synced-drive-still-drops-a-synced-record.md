# After a synced drive's conflict, a head still went back behind its own sync

**Found by** an attempt to break [the fix that keeps both heads](synced-drive-takes-a-laptops-own-commits-out-of-its-head.md).

**How it showed.** Both laptops had one commit pending. One wrote a second and synced, and the drive chose the other's files. At sea, the kept query lacked the second record.

**Cause.** To move to the later root, a boat must prove that it has the pending commit. The run that shows that was listed only in the stray.

**Fix.** The strays' runs between the two roots are listed first.

## After both have collected
We had taken it that a collection drops that run. A boat's never does. But 120 orders of commits, syncs and collections on
two laptops showed three that failed, two of them with a record missing and exit 0. In each, both had collected, and the drive
had kept one's packs and the other's journal.

**Cause.** That journal gave the head a second base as the folder opened. The runs were listed only if they lay beyond the
head's bases, so none was, and nothing proved that one base holds the other.

**Fix.** All the strays' runs that a base of either head has are listed, by the function that did so for a station. The 120
orders then passed, and so did 400 random ones with the drive choosing for each kind of file.

## With a third member's commit in between
**Found by** a trial of that fix. Both laptops had synced, and another member had committed between their calls. The later laptop's head
went back to the earlier root, without its own two records, and with exit 0.

**Cause.** Neither has that commit, so only the seals' summaries prove that one root holds the other. The stray's were not read, and a
join that failed was passed over in silence.

**Fix.** A stray's summaries are taken in first. If a head still can't be joined, its bases are added to this one's unproved. Reads then exit 3
until the next sync, and commits go on. That is how the trial's own case ends, as its later root had a seal with no summary.

**Tests.** `TestSyncedDrive_LeavesOutNoRecordAfterAThirdMembersCommit`,
`TestSyncedDrive_KeepsWhatOneCopyHasSettledOfACommonCommit`, `TestSyncedDrive_LeavesOutNoRecordOfEitherCopy`.
