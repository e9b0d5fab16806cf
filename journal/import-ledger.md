# The ledger of imports

## The problem
An import must leave out the rows that its member has imported before, at sea too, or the same file undoes everyone's corrections.
The import log did that with one mutable entry for each id. Every revert, repair, restore and `--back-to` had to update it, from commits that didn't say what they were.
By `5e6d719c` an entry had 11 fields and 8 flags, and import had 2,250 lines in `atlas`. A dozen known issues were cases in which an update guessed wrong, and each fix added a field.

## The design
Commits have headers, so nothing need be guessed. The ledger (`internal/db/importer`) is an index of the member's own imports and reverts:
a note for each commit, and a plain tree from each id to a list of (commit, op, fingerprint). Entries are only added, and count only while the head holds their commit.
Revert, repair and going back have no code for it. They draw a marked writer, by which any copy of the folder finds their commits in the root's log.

| Choice | Instead of | Why |
|---|---|---|
| An import writes its own entries, beside the encoders | One path, which reads every commit back | That decodes a million edits again. Reading 2 million took a sync 2.7 s in all. A random test checks that both ways judge rows alike |
| One note for all parts of such an import | One for each part | Parts are cut while the edits are encoded, and entries are sorted before that. If the head holds only some parts, their rows are in doubt, and are written again |
| A note lists the writers of which it had *not* seen everything | A version vector for each commit | That list is nearly always empty. It needs notes in causal order |
| Commits are ordered by how many of the others they have seen | By their times | Clocks run backwards. It costs commits × writers lookups, but only in a rebuild |
| A failure to catch up doesn't stop a sync | Keeping the head where it is | A lost commit would stop all syncs. Import exits 3 instead, until it has caught up |
| Stations catch up when they import | At every move of the head | Their heads move with every epoch, and their commits are in reach |
| "This id only numbers like rows" is one flag in the header | A flag in each entry | An entry must follow from the commit, and a row is to upload nothing extra. In a file with real repeats, an id that merely looks like one is taken for one |

## Data sets that share ids
Two downloads that both number their records from 1 replaced each other in silence, if one member imported both: the second passed for a correction.
Putting the data set into the id was ruled out, as ids that exist must not change. Comparing records fails at sea.
So a fingerprint has, after the digest, 3 bytes for each of seven fields that name a data set. A `seen` edit carries all of it, and the header has the archive's or the user's name for it, and the archive's title. A title that the user types is only a credit: counting it refused files that were given another.

"Any name differs" would refuse each new GBIF download, whose package id is new, and each archive whose `datasetName` gains a year. So the most trustworthy name that both rows have decides:
`datasetKey`, `datasetID`, the import's own name, and last the other fields and the title together. A row that shares none of an earlier row's names is refused too.
Files that share no such identifier are [told apart by their observations](tables-that-share-ids.md).

## Reverts that leave a row in doubt
Two histories left a row out, although the record didn't show it. In both, the last import was on, and a revert's values had taken its place.

- An import that only saw its row leaves no stamp, so an earlier import can still be reverted or redone under it. Such a revert puts it in doubt.
- A repair loses a redo, and a later revert and redo restore only what they changed. So an import whose reverts outnumber its redos is in doubt.

Making the redone import the last one would mend only half of the first. Doubt is safe either way: the row is compared with its record, or written, and at worst a later edit becomes a conflict.

## Older builds
The old log is frozen, and counts as each id's oldest import. It doesn't say on which commits a row rests, so it is dropped once the head lacks any commit that it had at the upgrade.
The ledger then reads the old commits of marked writers, which gives back the rows that folders 4 and 5 wrote. It reads those that a backup's log had missed in the same way.

A row that neither knows of, as in a folder of version 0, still replaces its member's old import in port, if that is all that its record has. The commit's edits tell.

The readers read more than they did, so an unchanged file can give other rows. Three rules were weighed:
- A digest of the raw cells would have to travel with each row, at 8 bytes of 45.
- A hash of the whole file in the header helps neither the old log nor a logbook that grows.
- **A line says how the older build read it** (`WasPrefix`). The readers need that for ids anyway. It is matched only against old imports, or a new `--date-format` could not correct a file.

A later change to a reader needs the same again, with a mark in the header for the imports that came before it.

## Reading only the notes that matter
An import read every note, and so did the sync that settled it: about 10 ms for each thousand earlier imports. They were needed for three things.

| What | How it is known without them |
|---|---|
| Whether the head holds an entry's commit | That one note is read by its number. The state counts the notes. If a sync numbers them anew meanwhile, the rows are decided again |
| How far a writer has been indexed | A key for each writer. A list in the state would grow, as each revert has a writer of its own. Searching the notes backwards would read all for each such writer |
| What a new commit has not seen | Nothing, if it has seen the last note and that had seen all. Otherwise, and once a writer has forked, every note is still read |

A state of folder version 6 has no count. Its notes are read as before until the next save. A first version made the count a required field,
so that every such ledger passed for damaged, and no import worked at sea. `TestLedgerThatDoesNotCountItsNotes` caught that.

## Adding one record
`CommitOptions.Add` writes an import edit that lists no writer, in an ordinary commit. It removes nothing, so a revert can withdraw it at sea.
It is not in the ledger, or the same record would be left out after a delete. Over a delete that it can see, it writes a put, as an import would conflict with that.

## What it costs
A million rows of NDJSON (300 MB) on a boat, with its station on the same machine. Five runs of each build in mixed order, on 32 cores with a load of over 30 from other work.

| Import | `5e6d719c`: median (range), s | Ledger | Log on disk | Ledger on disk |
|---|---|---|---|---|
| First | 2.70 (2.61–5.01) | 2.74 (2.56–3.53) | 25.4 MB | 26.4 MB |
| The same again | 2.80 (2.30–3.38) | 2.50 (2.05–2.95) | 25.4 MB | 26.4 MB |
| 1% corrected | 3.22 (3.15–3.95) | 2.74 (2.46–3.33) | 25.5 MB | 26.5 MB |
| All corrected | 5.70 (5.06–7.68) | 6.24 (5.28–6.49) | 35.6 MB | 38.0 MB |

The differences are within the noise. An earlier set of three runs each, with the old build always first, had the ledger 0.4 to 0.8 s slower in all four.
Peak memory is 575 to 584 thousand KiB before, and 541 to 593 thousand after: both run against the same limit on the heap, and the new binary [seemed to take 15 MB more](tables-that-share-ids.md#start-up) before it did anything.
Each further correction of a row adds about 11 bytes, for good, where the log stayed the same size.

The first version took 0.6 s more CPU for the same file again. Reading data sets' names was 0.25 s of that. A bitmap of the lines that are left out, in place of sorting them, saved 0.3 s.
Reading the ledger's leaves ahead looked worth a third of the serial stage, and gained nothing: a goroutine a leaf cost more than it saved, and one for each inner node gave 1.6 s against 1.6 s.

**Not measured:** a sync asks once about each new writer that has the member's mark by chance, one in 16,384, at about two round trips. It also reads the notes of all the member's imports.

## What remains
- A record that is too large for one edit has, in a rebuilt ledger, the digest of its first part. It is then compared with its record, and refused if that was edited.
- A row that an older build corrected at sea, and that no sync had checked before the upgrade, is not checked for fields that an old put had removed.
- A copy whose original is on no peer counts as its copier's. So after rescuing another member's record, an import of its id makes conflicts, and is not refused.
- A backup from before folder 4 doesn't learn of the imports that such a build made later, as their writers have no mark. [Its rows are looked up](bugs/upgrading-to-folder-6.md), which finds those whose records nobody has edited.

## Tests that were replaced
The old tests were in `atlas`. All others there are cases of the tables in `internal/db/importer`, with the known bugs among them.

| Was | Is | Why |
|---|---|---|
| `TestAnImportDoesNotBringBackWhatAPutRemoved`, and the four others that expected that refusal | `TestImport/contests_the_fields_that_a_put_removed`, `TestImportAfterReverts/field_that_a_put_removed_…`, `TestOldLogInPort/field_that_an_old_put_removed…` | A stamp makes it a conflict. Only an old put is refused |
| `TestAFieldThatAnImportAtSeaBroughtBackBecomesAConflict`, `TestARemovedFieldIsContested…`, `TestReplacingARowEndsItsCheck…`, `TestAFieldIsNotContestedTwice…`, `TestRemovedFieldsAreFound…`, `TestACarriedImportDoesNotRefill…` | The first of those, and the tests on collected roots in `test/e2e/undo` | No sync contests fields |
| `TestSpareCopiesThatWereOutOfReachAreRemovedLater`, `TestASyncRemovesTheCopies…`, `TestTheCopiesThatAnUndoneImportDroppedStay`, `TestAnOldImportLogRemovesNoCopy…`, `TestUndoingAnImportAtSeaBringsBackTheCopies…` | `TestSpareCopies`, `TestAnImportAtSeaRemovesTheCopiesThatAPendingOneMade` | No sync removes them. A copy whose only import is pending is withdrawn at once, and any other goes with the next import in port |
| `TestAnImportKnowsItsMembersWritersWithoutTheLog`, `TestARowThatTheLogLacks…` | `TestDamagedLedger` | It is rebuilt |
| `TestAFolderThatWasNeverRestoredAgreesWithItsImportLog` | `TestLedgerInRandomHistories` | It restores folders too |
| `TestAnOlderBuildsRestoredFolder…`, `TestAnOlderBuildsLogCatchesUp…` | `TestOldLog/import_since_the_backup`, `TestRestoredFolder/by_a_swap` | Unmarked writers are not searched |
| `…ARowThatListsNoCommitsCountsAgainWhenAnyLeavesTheHead`, `TestNoRowIsLeftOutOnceTheCommitThatShowedIt…`, `TestARowThatCountsAgain…` | `TestSameFileAfterARepair`, `TestNoRowIsLeftOutAfterARepair` | A row that a pending commit shows is written |
| `TestARestoredFolderImportsTheGoodRowOverWhatARevertHasLeft` | `TestImportAfterReverts/field_that_a_put_removed_after_a_partial_revert` | A revert that edits an id turns its import off, so the earlier row is left out |
| The case "that was the second, and gave up an earlier revert" of `TestNoRowIsLeftOutAfterARepair` | Its case `second_one_amid_reverts_of_reverts` | It is the same story |
| `TestTheSameFileDoesNotReadAJournalOnceForEachOfItsEdits`, `TestTheSameFileChangesNothingAfterAnOlderBuildsRescue…`, `TestOnlyTheMarkTellsARevert` | `TestImport/again_leaves_corrections_alone` | No row is judged by the commits in its record, nor a revert by its message |
| In `dwc`, `TestAnImportTakesNoMeasurementAwayUnasked` expected a refusal | It expects the row to be unchanged | `WasPrefix` |

The known bugs of `5e6d719c` that the ledger closed are these ordinary tests. Names in small letters are cases in `internal/db/importer`, or sequences of `test/oracle`.

| Known bug | Test |
|---|---|
| `…AfterOneOfTwoRevertsWasUndone` | `same_file_after_one_of_two_reverts_was_undone` |
| `…MissesAnImportThatWroteNothing` | `restored_folder_knows_an_import_that_wrote_no_record` |
| `…ThatBothHadDeleted` | `restored_folder_and_a_record_that_both_deleted` |
| `…AnOlderBuildImportedWithOne` | `made_id_without_a_table` |
| `…LetsThatTableReplaceAgain` | `TestGoingBackPastAReplaceRefusesThatTableAgain` |
| `…OfWhichNothingIsLeft` | `TestGoingBackPastARevertTakesAFileOfWhichNothingIsLeft` |
| `…RefusedOverAnEarlierPut` | `TestAnImportThatWasGivenUpIsTakenOverAnEarlierPut` |
| Both `…DoubledAtSea…` | `oldest_id` |
