# The bugs

One file for each: how it showed, its cause, the fix and what that cost, and the test. The earliest share [one file](../bugs-found-by-faults.md). [The known issues](../../README.md#known-issues) are those that are open. Those since `d98252e2`, this round's too, are in [the list of bugs](../bug-list.md), and the earlier ones are below.

## A boat's disk
- [Notes were written that could not be read back](latin1-message-bricks-folder.md)
- [One bad sector in the journal stopped the peer, or renumbered its commits](damaged-journal-bricks-or-rewrites-commits.md)
- [One flipped bit lost a pending commit, and stranded the others](one-bit-strands-all-pending-commits.md)
- [A pending commit was lost in silence, or took the others with it](lost-commit-is-not-reported.md)
- [One read error made an intact chunk unreadable for good](one-read-error-condemns-intact-commit.md)
- [A sound delta made its wrong base pass for held](a-sound-delta-revives-a-wrong-base.md)
- [`repair` said `whole`, and left chunks that it had found damaged](damage-that-was-found-passes-for-held.md)
- [`repair` gave up intact commits for a moment of read errors](repair-gives-up-an-intact-commit.md)
- [A moment of read errors made a boat drop what it needs at sea](a-moment-of-read-errors-drops-kept-data.md)
- [A collection dropped all under a sector that stayed bad while it ran](a-bad-sector-during-gc-drops-kept-data.md)
- [A kill after a wary collection let the next one drop kept data](a-kill-after-a-wary-collection-drops-kept-data.md)
- [An opening that was killed brought a failed save back](a-killed-opening-brings-a-failed-save-back.md)
- [A rebuild of the index during a collection lost a chunk that had been saved](a-rebuild-during-a-rewrite-loses-a-chunk.md)
- [A collection deleted a chunk that it could not read just then](collection-drops-an-unreadable-chunk.md)
- [Chunks that could be read again were lost all the same](chunks-behind-a-bad-sector-are-not-found-again.md)
- [After a collection, one sector could take a boat's head, or many commits](a-collection-puts-both-copies-in-one-sector.md)
- [A small commit outlived the leaf under it](crash-after-patch-stops-offline-reads.md)
- [A save that failed was only half taken back](failed-import-then-retry-imports-nothing.md)
- [On a real full disk, a commit that had failed came back](a-full-disk-takes-part-of-a-write.md)
- [A full boat could neither make room nor hand over](full-boat-cannot-release-or-sync.md)
- [`tag --share` exited 1 on a full boat, and had shared the name](a-refused-tag-is-shared.md)
- [The same `keep` again stopped all reads at sea](keeping-again-blinds-a-boat.md)
- [A root that a query had named on a full disk was unknown after a stop](a-name-is-forgotten-on-a-full-disk.md)
- [`status` exited 1 on a full disk](status-fails-on-a-full-disk.md)
- [A read failed if the cache was trimmed during its fetch](diff-fails-during-collection.md)
- [An early folder was upgraded, and then no build could read it](upgrade-spoils-an-older-folder.md)
- [An older folder could not be opened while no block was free](an-older-folder-on-a-full-disk.md)
- [Older folders and programs met regressions with folder 6](upgrading-to-folder-6.md)
- [An upgrade to folder 7 imported an archive again, and sheets stripped records](upgrading-to-folder-7.md)
- [The index of ids held under faults, and a boat could not resolve its own commit's root at sea](the-index-of-ids-tried-afresh.md)
- [Last lines became records, and a taxon with no classification looked whole](last-lines-and-unclassified-taxa.md)
- [An I/O error on the input passed for bad input](an-io-error-on-the-input-exits-2.md)
- [`init` replaced a key, and deleted a user's files](init-destroys-atlas-key-and-files.md)
- [Two `init`s at once spoilt their folder](two-inits-at-once.md)

## Handing over
- [A boat with many commits could never hand them over](long-voyage-can-never-be-handed-over.md)
- [After a full restore, boats were told for ever that their commits were safe](restored-stations-strand-boats.md)
- [Backups that were taken in turn had a head that could never be read](backups-taken-in-turn.md)
- [After `repair --back-to`, a station's next import undid corrections](going-back-forgets-imports.md)
- [After `repair --back-to`, two kinds of import were no longer refused](going-back-lets-imports-through.md)
- [After a full restore, a tag could be shared for a root that no station had](restore-leaves-dead-tags.md)
- [After a full restore, a reader was never told that its root was lost](restore-strands-readers.md)
- [A serving peer went on calling its root lost](a-lost-root-stays-lost-in-status.md)
- [A commit on an older root stopped all reads at sea, and then all syncs](commit-on-older-root-blinds-the-boat.md)
- [A commit on the merge of a fork hid pending commits](commit-on-merged-fork-hides-pending-commits.md)
- [A commit on a root with a clone's branch exited 1](commit-on-another-branch-exits-1.md)
- [A swap waited for the shore once for each carried writer, and locked out writes](swap-never-ends-with-many-carried-writers.md)
- [An early boat of protocol 1 was let in, and misread records](early-protocol-1-boat-misreads-records.md)
- [At sea, a boat could not put on a root on which it had just committed](a-parent-is-forgotten-at-sea.md)

## Catching up
- [A station answered before it had caught up](station-answers-before-catching-up.md)
- [Old disks and retirements made a stale root fresh](admitted-false-fresh.md)
- [A change of the witnesses made a stale root fresh](third-site-false-fresh.md)
- [A restored founder believed that it was alone](restored-founder-believes-it-is-alone.md)
- [A station that had lost its roster denied tags and members](a-lost-roster-denies-tags.md)
- [Looking at a backup cost the founder its spare roster](a-backup-takes-the-spare-roster.md)
- [Restored stations passed over the spare roster, and said `fresh`](restored-stations-pass-over-the-spare-roster.md)
- [A revoked station didn't say `stale`, a key that was put back was ignored, and `retire` went by an old roster](three-slips-of-the-operators-commands.md)
- [Commands did not find the spare roster of the systemd service](the-service-hides-the-spare-roster.md)
- [A witness from a snapshot makes a stale root fresh](witness-from-a-snapshot-says-fresh.md)
- [A shared tag could be given twice](shared-tag-moves.md)
- [`members` gave a short list, and said nothing](members-short-without-a-word.md)
- [`members` gave old names and revocations, and left out a revoked founder](members-gives-old-names-and-revocations.md)
- [A station lacked what it had just settled for a boat](own-head-lags-a-call.md)

## Retiring and collecting
- [Witnesses that retired together left no sync fresh](clean-retirements-end-fresh.md)
- [`retire` and `all_copies` called the shore safe too soon](retire-exits-before-old-roots-are-handed-on.md)
- [Roots that only one peer had named were lost with it, even if tagged](retire-loses-roots-that-it-returned.md)
- [The last two stations could both retire](last-two-stations-can-both-retire.md)
- [A commit that can't settle kept a station from retiring](waiting-commit-blocks-retire.md)
- [A retired station went on building, so `retire` never ended on a busy fleet](retire-stalls-on-a-busy-fleet.md)
- [An empty disk let a tagged root be collected](empty-disk-vouches-that-no-tag-exists.md)
- [A copy of a folder gave up the original's tagged root](copied-folder-gives-up-a-tagged-root.md)
- [A tag of a root that another peer had merged was lost with that peer](tag-of-anothers-merge-is-lost.md)
- ["Collected" was never taken back](collected-mark-is-never-taken-back.md)
- [A station's old head came back as a root that nobody could read](an-old-head-is-uncollected.md)
- [Roots were called collected when that wasn't known](root-called-collected-while-a-peer-holds-it.md)
- [A station that dropped entries as it built published a wrong root](dropped-entries-make-a-wrong-root.md)
- [Returned roots were not replayed](returned-roots-are-not-replayed.md)
- [Replays kept starting from a checkpoint that had lost the same segment](a-replay-starts-from-a-damaged-checkpoint.md)
- [One fast clock took old roots from the other station](fast-clock-in-a-fleet-of-two.md)
- [A station that could not be dialled kept new segments to itself](undialable-station-keeps-new-segments.md)
- [A collected root could be shared, and took its name for ever](sharing-a-collected-root.md)

## Edits and undo
- [New seeds of the random histories: sheets over pending rows, and a rescue on a fork](new-seeds-of-the-random-histories.md)
- [A sheet at sea, a revert's null, a no-break space and ids without a date](four-known-bugs.md)
- [An attempt to break import, undo and repair](breaking-import-undo-and-repair.md)
- [A rescue lost the conflict of a field that was unset after a put](rescue-folds-an-unset-into-a-put.md)
- [A restored folder's import brought back a field that a put had removed](restored-importer-brings-back-a-removed-field.md)
- [An import brought back a record whose deletion a revert had put back](an-import-after-a-revert-brings-back-a-delete.md)
- [Imports after unusual reverts kept a wrong value, or undid another's edit](imports-after-unusual-reverts.md)
- [A restored folder's import brings back a record that two members had deleted](an-import-revives-what-both-deleted.md)
- [A commit that was refused moved the head](a-refused-commit-moves-the-head.md)
- [Keeping both edits dropped one](combine-drops-edits.md)
- [A rescue dropped concurrent values](rescue-drops-a-value.md)
- [A revert's message did not begin as it was given](revert-moved-the-members-message.md)
- [A rescue dropped a patch that was set aside, or brought back one that was replaced](set-aside-patches-in-a-rescue.md)
- [A sync shows a set-aside field again beside another member's delete](a-set-aside-field-beside-a-delete.md)
- [Revert and resolve ended conflicts that nobody was shown](revert-drops-conflicting-values.md)
- [Revert undid another commit than the one meant](revert-undoes-another-commit.md)
- [After any revert, the same file again erased corrections](revert-makes-import-forget.md)
- [After a wrong import was undone, the usual file displaced corrections](the-usual-file-after-an-undone-import.md)
- [After an import was undone, a later one erased another member's edit](an-undone-import-lets-the-next-erase-an-edit.md)
- [Rows were left out after a revert out of turn, or a repair](rows-left-out-after-a-revert-or-repair.md)
- [The same file undid corrections, once any commit had left the head](same-file-undoes-corrections.md)
- [The same file undid corrections after a repair](same-file-undoes-corrections-after-a-repair.md)
- [Undoing an import at sea left deleted the copies that it had dropped](an-undone-import-leaves-its-copies-deleted.md)
- [A rescue showed a field that an import had left out](a-rescue-shows-what-an-import-left-out.md)
- [A rescue dropped the edits before a delete](rescue-drops-edits-before-a-delete.md)
- [A rescue in parts brought a deleted record back](a-rescue-in-parts-undoes-a-delete.md)
- [A rescue showed an imported field that a later import had left out](a-rescue-shows-a-deleted-imports-field.md)
- [A rescue dropped the values of a deleted record that was crowded](a-rescue-drops-a-crowded-tombstones-values.md)
- [Revert undid a later write of the same value](revert-undoes-a-later-write.md)
- [Revert undid later deletes and removals, and refused a field whose later write was undone](revert-undoes-later-deletes-and-removals.md)
- [Revert still misjudged five kinds of later commit](revert-misjudges-later-commits.md)
- [Revert asked every later patch about a removed field](revert-asks-every-later-patch.md)
- [After a short silence, revert undid the commit before an import that wrote nothing](revert-after-a-short-silence.md)
- [A full station told no witness of an import that wrote nothing](a-full-station-swallows-an-idle-root.md)
- [One row that was imported since let the oldest builds' rows be doubled](old-ids-doubled-after-one-new-row.md)
- [The oldest builds' rows were doubled if they came late in a file](old-ids-doubled-late-in-a-file.md)
- [A patch on a collected root brought back a record that was deleted there](patch-on-a-collected-root-revives-a-record.md)
- [Undoing lost licences](licences-are-lost.md)
- [A restored folder left out rows that the member had corrected since](restored-importer-skips-rows.md)
- [A failed search for an older build's imports stopped all catching up](one-failed-search-stops-catching-up.md)
- [A restored boat left out the rows of an import that it had reverted](revert-before-the-log-catches-up.md)
- [So did one that was restored to before its first import](revert-without-an-import-log.md)
- [A corrected file wiped the member's own edits](corrected-file-wipes-own-edits.md)
- [An import brought back a field that a put had removed](removed-field-comes-back.md)
- [A copy that a corrected file dropped stayed, at sea](dropped-row-stays-at-sea.md)
- [The same upload was doubled](upload-ids-follow-working-folder.md)
- [One merged record made a backup unimportable](export-cannot-be-imported-again.md)
- [Equal values of a crowded record were listed as conflicts](equal-values-are-conflicts-in-a-crowded-record.md)
- [Readers believed the tree of a commit's parent](history-and-revert-believe-a-false-parent.md)
- [History listed a replaced edit as the newest](history-order-follows-the-clock.md)
- [An import was refused for the row of a deleted record](import-refused-for-a-deleted-record.md)
- [An attempt to break the fixes to undo and rescue](breaking-the-fixes-to-undo-and-rescue.md)
- [`review` counted a missing field for a delete that was over](review-blames-a-delete-that-is-over.md)

## Files
- [Shifted, split and cut rows were imported](csv-shifted-rows.md)
- [Joins gave a haul its cruise's date, and a fish another's length](joins-give-wrong-values.md)
- [Cells of a workbook were misread](xlsx-wrong-cells.md)
- [A damaged archive was imported](damaged-archive-imports.md)
- [A small Parquet file killed the peer](parquet-kills-the-peer.md)
- [Some types of Parquet were imported as noise](parquet-from-other-writers.md)
- [A file of a few kilobytes took gigabytes to import](a-tiny-file-exhausts-memory-in-import.md)
- [GDAL dropped fields that came late](gdal-drops-late-fields.md)
- [GDAL's pages did not match its schema](gdal-pages-without-their-schema.md)
- [A second voyage, sheet or pipe replaced the first](a-table-replaces-another.md)
- [A fish got the length of another haul's](a-fish-gets-another-hauls-length.md)
- [`prey:scientificName` took the place of `scientificName`](a-column-takes-anothers-name.md)
- [A no-break space of Windows-1252 was kept](a-no-break-space-is-kept.md)
- [A download lacked its licence, with status 200](a-download-lacks-its-licence.md)
- [Files and features did not say that the head was stale](downloads-do-not-say-stale.md)
- [Importing an export lost its licences](importing-an-export-loses-credits.md)
- [A month written as `3.0` gave a record the wrong date](a-month-with-a-decimal-point.md)
- [An import left out rows without a word](rows-that-an-import-left-out.md)
- [An export came back changed, or without its credits](an-export-comes-back-changed.md)
- [The page saved to another record than the one that was edited](the-page-saves-to-another-record.md)
- [Asking the shore, tried afresh](asking-the-shore-tried-afresh.md)
- [Files and filters, tried afresh](files-and-filters-tried-afresh.md)
- [Corrections, archives and files of commits, tried afresh](corrections-and-files-tried-afresh.md)

## Answers
- [A part of an answer exited 0](partial-answer-exits-0.md)
- [One silent station made a boat believe that it was at sea](one-paused-station-gives-short-answers.md)
- [A query with two filters failed at a root that the boat had merged](merged-root-cannot-be-queried.md)
- [A peer's own tag hid a shared tag of the same name](own-tag-hides-shared-tag.md)
- [`--taxon` depended on case and authorship](taxon-depends-on-case-and-authorship.md)
- [A mistyped field matched nothing](mistyped-field-matches-nothing.md)
- [`--wkt` left out records on some edges](wkt-edges-left-out.md)
- [Years disagreed with filters](years-disagree-with-filters.md)
- [A sync named a conflict that its root didn't have](sync-names-a-conflict-that-is-gone.md)
- [A sync named no conflict if its commits had settled earlier](sync-misses-conflicts-that-settled-earlier.md)
- [A count of conflicts that was cut off passed for none](a-cut-count-passes-for-no-conflicts.md)
- [`status` counted too many pending edits](status-counts-settled-edits.md)
- [An import on the only station exited 3 although it was saved](a-saved-import-exits-3.md)
- [A kept record that was crowded could not be edited at sea](kept-crowded-record-cannot-be-edited.md)
- [A collection kept too many shares, and `repair` fetched none](kept-shares-and-upkeep.md)
- [`keep` was silent about credits that it lacked](a-kept-area-cannot-be-exported.md)
- [A commit on a newer root moved the kept areas, but not their credits](a-commit-moves-kept-areas-without-their-credits.md)
- [A join at a station whose disk fails exited 1, and then succeeded unsaved](a-join-at-a-failing-disk.md)
- [An only station denied a root that a boat had made](an-only-station-denies-a-boats-root.md)
- [A tag hid the root that it was the start of](a-tag-hides-the-start-of-a-root.md)
- [`log --writers` listed a writer twice](a-writer-is-listed-twice.md)
- [Slips and odd values gave wrong answers](small-wrong-answers.md)
- [A second trial of the page: tabs, lost answers and other atlases](page-second-trial.md)
- [Ten wrong answers of the page](page-third-trial.md)

## Waits and stalls
- [Large calls waited for copies that were done](large-calls-wait-for-copies-that-are-done.md)
- [One full disk, the sequencer's, stopped all settling](full-sequencer-stops-all-settling.md)
- [`serve` did not start on a full XFS or btrfs](serve-needs-room-for-its-socket.md)
- [Stations that started before their network listed themselves at loopback](a-station-that-starts-before-its-network.md)
- [One faulty station stopped large calls](one-faulty-station-stops-large-calls.md)
- [A tenth of the stations down can stop work](a-tenth-down-stops-work.md)
- [A station that nobody saw join stops the others after a power cut](a-station-that-nobody-saw-join.md)
- [A full disk could not collect a pack from a larger one](a-pack-from-a-larger-disk-cannot-be-collected.md)
- [A collection allowed no room for chunks that were marked as damaged](a-collection-needs-room-for-marked-chunks.md)
- [A boat's own commits used up the room that it needs to hand them over](small-commits-use-up-the-reserve.md)
- [Commits that were handed over did not settle after a restart](a-chain-of-writers-starves-the-inbox.md)
- [A btrfs with no room for its own metadata opened no folder](a-full-btrfs-opens-no-folder.md)
- [A loss costs more than its targets](a-loss-costs-more-than-its-targets.md)
- [A sequencer on a thin link keeps the lead, and calls don't end](a-sequencer-on-a-thin-link.md)
- [Copies that stood still for three minutes](copies-that-stood-still.md)
- [A retirement that nobody heard of](a-retirement-that-nobody-heard-of.md)
- [After a restart of all stations, segments that existed were made again](a-restart-of-all-replays-segments.md)
- [Messages that were too large were dropped in silence](oversized-order-poisons-the-lane.md)
- [A long message from the sequencer ended its stream](a-long-message-ends-its-stream.md)
- [A station that was passed over still held up the others' calls](a-passed-over-station-holds-up-calls.md)
- [A station whose disk failed reads, or hung, stopped calls](a-station-whose-disk-fails-reads.md)
- [`repair` left older roots alone if it could not mend the head](repair-stops-at-the-head.md)
- [A rebuild waited 15 minutes for a station that was down](a-rebuild-waits-for-a-station-that-is-down.md)
- [A full station could not collect](a-full-station-cannot-collect.md)
- [`verify --ashore` exited 1 because a station was full](verify-exits-1-for-a-full-station.md)
- [An edit of a record that the root has wrong waits for `recompute`](a-wrong-base-stops-edits.md)
- [Work that got a call nowhere renewed its timeout](other-replays-hide-a-stuck-lane.md)
- [Sending the same bytes again counted as progress](repeated-transfers-count-as-progress.md)
- [Without a timeout, a slow link passed for none](a-slow-link-passes-for-none.md)
- [On a slow link, work that was moving was cut off](a-long-block-is-no-progress.md)
- [A moment of local work renewed a timeout](calls-at-collected-roots-end-late.md)
- [Stations that had traded addresses were never found](stations-that-trade-addresses.md)
- [Some reads waited out their timeout to say "collected"](collected-is-said-after-two-minutes.md)
- [`gc` outlived its timeout behind a collection that got nowhere](gc-counts-anothers-progress.md)
- [Commands outlived their timeout](calls-outlive-their-timeout.md)
- [Late exits that are left](late-exits-that-are-left.md)
- [`verify --ashore` and `--all-copies` ended late](a-check-ashore-ends-late.md)
- [A search for a root renewed the timeout](searches-renew-a-timeout.md)
- [`tag` got a second timeout to claim its root](a-tag-gets-a-second-timeout.md)
- [A deposed sequencer led alone](a-deposed-sequencer-leads-alone.md)
- [`repair` ran on long after its timeout](repair-outlives-its-timeout.md)
- [A `repair` that could mend nothing took minutes](a-hopeless-repair-takes-minutes.md)
- [`repair` of many roots was slow, or gave up](repair-searches-for-each-batch.md)
- [A command never ended while its peer was stopped](stopped-peer-hangs-every-command.md)
- [An import waited for its own lock](import-replace-deadlock.md)
- [At sea, an import of rows with dates in their ids was refused late](a-dated-import-is-refused-late.md)
- [Such an import waited for each 8 MB](a-dated-import-waits-for-each-batch.md)
- [A put waited behind a command that was waiting for the network](put-fails-behind-a-waiting-patch.md)
- [`history` waited for each half-collected root](history-waits-for-each-collected-root.md)
- [Tries that kept failing renewed a call's timeout](halving-counts-as-progress.md)
- [The waits of a command added up](history-waits-add-up.md)
- [`history` followed a long trail one edit at a time](a-long-history-goes-one-edit-at-a-time.md)
- [Edits that were aboard renewed a history's timeout](edits-aboard-renew-a-historys-timeout.md)
- [A refresh spent its whole timeout on recipes](recipes-take-the-whole-timeout.md)
- [A station that says nothing held a call for its whole timeout](a-silent-station-holds-a-call.md)
- [The last copy was not found on a boat that was slow to answer](the-last-copy-on-a-slow-boat.md)
- [At sea, every request to a neighbour first waited for a station](neighbours-wait-for-a-station-each-time.md)
- [A boat's read of lost data took two timeouts](held-up-nodes-earn-a-second-timeout.md)
- [A station that stood still took the others for dead](a-stall-counts-against-the-others.md)
- [A wrong base had every sequencer outvoted, and a recomputation never ended](a-wrong-base-outvotes-every-sequencer.md)
- [A check that was late still asked why it had failed](a-late-check-still-asks-why.md)
- [A killed sync's conflicts, and rows that doubled at sea](two-last-short-answers.md)
- [A silent sequencer got the lead back with each greeting](a-greeting-ends-a-term.md)
- [Waits that came before a command's work were added to its timeout](members-adds-its-probe-to-the-timeout.md)
- [One silent station kept another from reading a boat's root](boats-root-takes-two-timeouts.md)
- [One station that couldn't write failed a boat's `tag --share`](a-failing-station-fails-a-boats-tag.md)
- [Rows for urgent jobs gave way to urgent jobs](urgent-rows-give-way.md)
- [A job's missing segments shared the first one's search](one-search-for-many-segments.md)
- [A segment that was built in part was not made again](a-segment-built-in-part-is-not-made-again.md)
- [`all_copies` was true while top trees were only in a buffer](all-copies-counts-what-is-in-a-buffer.md)

## Hostile peers, and memory
- [A station in a cut-off site reached 1,131 MiB](open-walks-fill-a-station.md)
- [A revoked boat wrote through a station that had missed it](revoked-boat-writes-through-old-disk.md)
- [A revoked station could move any shared tag](a-revoked-station-still-moves-shared-tags.md)
- [A hostile station moved a shared tag, and a deleted one came back](a-hostile-station-moves-a-shared-tag.md)
- [A join that was cut short spent its token](a-cut-join-spends-its-token.md)
- [A used token admitted again](a-used-token-still-admits.md)
- [Stations kept wrong notes of tokens, or had none](a-failed-join-leaves-a-wrong-holder.md)
- [One author that a harbour didn't know kept all of a boat's commits aboard](an-unknown-author-stops-a-call.md)
- [A thief's entry locked a boat out for good](a-thiefs-entry-locks-a-boat-out.md)
- [A hostile witness could use up every new token](a-hostile-witness-uses-up-tokens.md)
- [A hostile station left a boat with too much to send](a-hostile-station-leaves-a-boat-too-much-to-send.md)
- [`members` waited for the one station that it had asked](members-waits-for-one-station.md)
- [`name` from another folder exited 0 and changed nothing](a-name-from-another-folder-is-lost.md)
- [`revoke` picked either of two members with one name](revoke-picks-either-of-two-names.md)
- [A restored station revoked the member that used to have a name](a-restored-station-revokes-by-an-old-name.md)
- [A boat at a station's address passed for it](a-boat-at-a-stations-address-passes.md)
- [A stranger's announcements hid a boat's neighbours](false-announcements-hide-neighbours.md)
- [Strangers' handshakes took 600 MB](strangers-fill-memory-with-handshakes.md)
- [A reader's compressed leaves took gigabytes](huge-leaves-exhaust-memory.md)
- [One `runs` request took gigabytes](one-runs-request-exhausts-memory.md)
- [A member's flood takes a peer past 700 MiB](a-flood-exhausts-memory.md)
- [`verify` passed a root that a boat had made up](verify-passes-a-made-up-root.md)
- [Chunks that nobody asked for, and false rows](what-a-hostile-station-can-send.md)
- [A nested WKT filter held a core](nested-wkt-holds-a-core-for-hours.md)
- [Small patches of large records took gigabytes](patching-large-records-takes-gigabytes.md)

## Tests
- [Trying to break packed columns, sampled copies and homes](breaking-the-store.md)
- [Trying to break idle boats, old roots and screened searches](breaking-the-aged-boat.md)
- [The changed fault tests, checked apart](../changed-tests.md), and [what became of the limits that had been admitted](admitted-limits.md)
- [Five tests failed on a busy machine](tests-fail-on-a-busy-machine.md)
- [One test erased the restart markers of all the others](a-test-erases-all-restart-markers.md)
- [`FuzzDecodeEdit` failed within a second](fuzz-decode-edit-fails.md)
- [Seed 908497 failed by a fault of the simulator](simulator-seed-908497-stuck-call.md)
- [A boat left a station that it had not pinged](a-boat-that-left-early.md)
