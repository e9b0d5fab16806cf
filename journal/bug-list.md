# The list of bugs

Every bug that was known at `d98252e2`, or has been found since. "Found by" names the part that was tested, or the bug's id in the last table. A state links to the bug's account.
The test of an open bug is expected to fail. [The known issues](../README.md#known-issues) say what a user can do meanwhile.

| | Fixed | Partly fixed | Open |
|---|---|---|---|
| Reproduced at `d98252e2` | 146 | 6 | 0 |
| Found since | 272 | 8 | 15 |
| The page | 27 | 0 | 0 |
| From the documents, and not above | 57 | 28 | 26 |

## Reproduced at `d98252e2`
Each group has its worst first.

### Commits and disks
| Bug | What goes wrong | Found by | State | Test |
|---|---|---|---|---|
| `stale-all-copies` | Above 24 stations, `all_copies` stays true after a station comes back empty, so replacing disks one at a time loses commits | stress | [Fixed](bugs/stale-all-copies.md) | `TestAllCopies_RestsOnNewAnswers`, `TestAllCopies_RestsOnNewAnswersInALargeFleet` |
| `retire-trusts-unread-commits` | `retire` exits 0, and `verify --all-copies` passes, while the remaining copy of a commit is damaged | operations | [Fixed](bugs/retire-trusts-unread-commits.md) | `TestRetire_MendsTheRemainingCopy`, `TestRetire_MendsTheLogOfACollectedRoot` |
| `deleted-pack-passes-every-check` | A serving station whose pack file was deleted passes `repair`, `verify --all-copies` and `all_copies`, and goes on confirming writes into it | operations | [Fixed](bugs/deleted-pack-passes-every-check.md) | `TestDeletedPack_isWrittenBackWhileOpen`, `TestDeletedPack_thatIsNotOpenIsLost` |
| `lost-lock-loses-commits` | If `store/LOCK` is lost while a command runs, a second one opens the folder too, and confirmed commits vanish | disks | [Fixed](bugs/lost-lock-loses-commits.md) | `TestOpen_hasOneWriter`, `TestDeletedFolder_takesNoWritesFromItsOldUser` |
| `symlink-opens-a-folder-twice` | `tidewater.Open` through a symbolic link opens a folder twice, and confirmed commits are lost | leads | [Fixed](bugs/symlink-opens-a-folder-twice.md) | `TestOpen_hasOneWriter` |
| `power-cut-replays-an-old-journal` | After a power cut, edits of an earlier, settled journal are committed anew, and silently overwrite later corrections | disks | [Fixed](bugs/power-cut-replays-an-old-journal.md) | `TestJournal_ignoresBlocksOfAnEarlierOne`, `TestOwnEntries` |
| `back-to-drops-a-stations-pending-commit` | The guide's way to save a station's pending commits before `repair --back-to` loses them, without `--drop-pending` | operations | [Fixed](bugs/back-to-drops-a-stations-pending-commit.md) | `TestGoBack_tellsOfOwnCommitsThatWereDroppedAsSurplus`, `test/e2e/restore` |
| `revoked-station-cannot-be-rescued` | The pending commits of a revoked station can't be rescued once it has rebooted, or from a copy of its folder | operations | [Fixed](bugs/revoked-station-cannot-be-rescued.md) | `TestPendingEdits_ofAStationThatCannotCatchUp`, `test/e2e/repair` |
| `damaged-identity-strands-commits` | Damage to a boat's `identity` leaves no command that can get its intact pending commits out | disks | [Fixed](bugs/damaged-identity-strands-commits.md) | `TestLostIdentity_strandsNoCommit`, `test/e2e/repair` |
| `sharing-a-tag-moves-it` | `tag --share NAME` silently moves the peer's own tag NAME to the head, for good, and the tagged root is collected | guards | [Fixed](bugs/sharing-a-tag-moves-it.md) | `TestTag_is_not_moved/by_sharing_it`, `test/e2e/tags` |
| `repair-leaves-notes-only-in-the-index` | After a lost pack is repaired, its notes are only in the index, and the next rebuild drops tags and kept queries without a word | disks | [Fixed](bugs/repair-leaves-notes-only-in-the-index.md) | `TestDeletedPack_thatIsNotOpenIsLost` |
| `lost-pack-answers-as-empty-atlas` | A boat that has lost its pack answers from the empty root with exit 0, and the same file then undoes its corrections | disks | [Fixed](bugs/lost-pack-answers-as-empty-atlas.md) | `TestLostHead_isNoEmptyAtlas`, `TestLostHead_isNoEarlierOne` |
| `lost-pack-passes-repair-in-port` | A boat that has lost one pack answers that the atlas is empty, with exit 0, also after `repair` in port | recorder | [Fixed](bugs/lost-pack-passes-repair-in-port.md) | `TestLostHead_isNoEmptyAtlas`, `test/e2e/repair` |
| `restore-over-the-folder` | A backup that is unpacked over the stations' folders is not noticed: a stale root is `fresh`, and a shared tag gets a second root | operations | [Fixed](bugs/restore-over-the-folder.md) | `TestRestore_overTheFolder`, `test/e2e/restore` |
| `shared-tag-moves-after-a-restore` | After a restore of all stations, a shared tag moves to another root, even on a boat that has used it, and nobody is told | operations | [Fixed](bugs/shared-tag-moves-after-a-restore.md) | `TestSharedTag_ThatARestoreHasMovedIsRefused` |
| `one-bit-in-the-roster` | One flipped bit in `roster` keeps a boat's folder shut, and the error tells the crew to abandon its pending commits | disks | [Fixed](bugs/one-bit-in-the-roster.md) | `TestDamagedRoster_letsNoRevokedMemberIn`, `test/e2e/repair` |
| `lost-sector-stops-put-at-sea` | After one lost sector at sea, `put` fails, and intact pending commits can't be saved to a file | disks | [Fixed](bugs/lost-sector-stops-put-at-sea.md) | `TestLostRoot_stopsNoPutOrRescueAtSea`, `test/e2e/repair` |
| `one-survivor-lets-boats-onto-an-unreadable-head` | If one station was not restored, boats are moved to the unreadable head of backups of different times | operations | [Fixed](bugs/one-survivor-lets-boats-onto-an-unreadable-head.md) | `TestRestore_ofMostStationsMovesNoBoatToAnUnreadableHead`, `test/e2e/restore` |
| `join-gets-an-unreadable-head` | `join` puts a new member on the unreadable head of stations that were all restored, while they refuse it to every `sync` | operations | [Fixed](bugs/join-gets-an-unreadable-head.md) | `test/e2e/restore/loss_test.go` |
| `merge-root-needs-its-station` | The root that `merge` printed can't be read while that one station is down | K12 | [Partly fixed](bugs/merge-root-needs-its-station.md) | `TestMerge_OutlivesThePeerThatMadeIt`, `TestMerge_AtSeaIsToldAtTheNextCall` |
| `commit-on-collected-root-unreadable` | A commit with `--root` on a collected root prints a root that other peers call collected | K106 | [Partly fixed](bugs/commit-on-collected-root-unreadable.md) | `TestCommitOnACollectedRoot_IsReadElsewhere`, `TestKnownBugACommitOnACollectedRootCannotBeReverted` |
| `collected-merge-exits-3` | Once a root that `merge` printed is collected, reads of it exit 3 for ever, and blame stations that are up | recorder | [Fixed](bugs/collected-merge-exits-3.md) | `TestMerge_IsCollectedOnEveryPeer` |
| `back-to-refuses-a-tag` | `repair --back-to` refuses a tag, which is what the guide suggests for it | operations | [Fixed](bugs/back-to-refuses-a-tag.md) | `TestGoBack_toATag`, `test/e2e/restore` |

### Sheets
| Bug | What goes wrong | Found by | State | Test |
|---|---|---|---|---|
| `sheet-rows-go-to-wrong-records` | `import --update` of a large export writes rows into the wrong records, and drops others, with exit 0 | edits | [Fixed](bugs/sheet-rows-go-to-wrong-records.md) | `TestUpdateRows_shrunk_records` |
| `resaved-export-decimal-comma` | A CSV export that is saved again with decimal commas multiplies depths by 1,000 | files | [Fixed](bugs/resaved-export-decimal-comma.md) | `TestUpdateColumn/decimal_commas`, `TestImportOfAResavedExport` |
| `resaved-export-dates` | A CSV export that Excel has saved again replaces good dates with text | files | [Fixed](bugs/resaved-export-dates.md) | `TestUpdateColumn/american_dates`, `TestUpdateColumn/order_in_doubt` |
| `excel-garbles-an-exports-accents` | An export that is opened in Excel comes back with its accents garbled, and `--update` writes them | files | [Fixed](bugs/excel-garbles-an-exports-accents.md) | `TestUpdateColumn/garbled` |
| `update-writes-rounded-cells` | `import --update` overwrites precise positions and times with what a spreadsheet's format has cut | K4 | [Fixed](bugs/update-writes-rounded-cells.md) | `TestUpdateColumn/rounded`, `TestUpdateColumn/seconds_cut` |
| `old-export-undoes-edits` | `import --update` of an older GeoJSON, GeoParquet or archive export undoes later edits in silence | files | [Fixed](bugs/old-export-undoes-edits.md) | `TestUpdateFindsTheRoot` |
| `sheet-overwrites-later-edit-of-same-cell` | `import --update` of an export silently overwrites a later edit if the sheet changes the same cell | edits | [Fixed](bugs/sheet-overwrites-later-edit-of-same-cell.md) | `TestUpdateMeetsLaterEdits`, `TestUpdateAgain` |
| `sheet-undoes-edit-of-untidy-cell` | `import --update` of a CSV export undoes later corrections of cells that were left alone, if their old value was untidy | edits | [Fixed](bugs/sheet-undoes-edit-of-untidy-cell.md) | `TestUpdateFindsTheRoot`, `TestUpdateColumn/untidy_dates` |
| `respelt-cell-undoes-edit` | An untouched cell that pandas or a spreadsheet has respelt slips past the check of `_root`, and undoes a later edit | files | [Fixed](bugs/respelt-cell-undoes-edit.md) | `TestUpdateColumn/pandas` |
| `r-renames-the-root-column` | An export that has been through R undoes later edits, and gives every record a field `X_root` | files | [Fixed](bugs/r-renames-the-root-column.md) | `TestUpdateFindsTheRoot/csv_by_R`, `TestImportOfAResavedExport` |
| `resaved-export-flips-corrected-sign` | An export that is saved with semicolons or as `.xlsx` flips a corrected coordinate back | files | [Fixed](bugs/resaved-export-flips-corrected-sign.md) | `TestUpdateFindsTheRoot/csv_with_semicolons` |
| `null-cell-overwrites` | With `import --update`, a cell `null` overwrites the record's value | files | [Fixed](bugs/null-cell-overwrites.md) | `TestUpdateColumn/nulls` |
| `moved-geojson-point-is-ignored` | A point that was moved in a GIS is ignored in silence, also by `import --update` | leads | [Fixed](bugs/moved-geojson-point-is-ignored.md) | `TestMovedPoint` |
| `excel-month-gains-a-day` | A workbook's month becomes the first day of that month | leads | [Fixed](bugs/excel-month-gains-a-day.md) | `TestCellsOfAWorkbookAreReadAsTheyAreShown`, `TestUpdateColumn/months_gain_a_day` |
| `update-drops-meant-edit` | `import --update` drops an edit of `007` to `7`, and counts the row as unchanged | K5 | [Fixed](bugs/update-drops-meant-edit.md) | `TestUpdateColumn/zeros_kept_elsewhere` |

### Edits
| Bug | What goes wrong | Found by | State | Test |
|---|---|---|---|---|
| `correction-at-sea-destroys-hidden-record` | At sea, `delete FILTERS` and `update` of one's own imported rows destroy another member's records that share their ids | edits | [Fixed](bugs/correction-at-sea-destroys-hidden-record.md) | `TestDeletedRow_LeavesWhatLiesUnderIt`, `test/editcheck` |
| `revert-takes-anothers-import` | Undoing your own import or patch also takes away another member's later import of the same values, for good | edits | [Fixed](bugs/revert-takes-anothers-import.md) | `TestImportThatAgrees`, `TestRescue_LostBase` |
| `second-table-replaces-first` | A second table with the same ids replaces the first one's rows, and the summary doesn't say so | K1 | [Partly fixed](bugs/second-table-replaces-first.md) | `TestSecondTable`, `shared_ids.txtar`, `TestImport_ListsTheRowsThatItReplaces` |
| `narrow-sheet-strips-fields` | A sheet of a few columns, imported without `--update`, strips all other fields from your own records | K2 | [Fixed](bugs/narrow-sheet-strips-fields.md) | `TestSheetThatLacksAColumn`, `TestColumnsThatNoRowFills` |
| `same-correction-twice-cannot-be-undone` | A bulk delete or update that was made twice can't be undone: each `revert` leaves the records to the other | page | [Fixed](bugs/same-correction-twice-cannot-be-undone.md) | `TestUndoBothOfTwoCommits` |
| `record-hides-its-conflict` | At a pending import, `/api/record` lacks `conflicted` although the record has a conflict, so the page's Save drops a value unasked | page | [Fixed](bugs/record-hides-its-conflict.md) | `TestConflictsOfAPendingImport`, `web/test/unshown.test.js` |
| `update-ends-unshown-conflict` | `update` ends a conflict whose other value its preview never showed | page | [Fixed](bugs/update-ends-unshown-conflict.md) | `TestUpdateReplacesOnlyTheValueThatIsShown`, `TestUpdateWritesNothingWhereNothingChanges` |
| `bulk-update-drops-open-deletes` | An `update` of another field, even one that changes nothing, ends every open conflict with a delete among its records | edits | [Fixed](bugs/bulk-update-drops-open-deletes.md) | `TestExactEdits`, `test/editcheck` |
| `resolve-replaces-unlisted-values` | `resolve` without a root replaces values that have come since the conflict was listed | edits | [Fixed](bugs/resolve-replaces-unlisted-values.md) | `TestResolveRefusesWhatHasComeSince`, `TestResolveRefusesIfTheNoteOfTheListIsDamaged` |
| `restored-folder-skips-rows` | A restored folder's import leaves out a row, with exit 0, if another version was imported after the backup | K7 | [Partly fixed](bugs/restored-folder-skips-rows.md) | `TestImportInARestoredFolder`, `TestImport_InAFolderThatABackupWasCopiedOver`, `TestImport_InAnImageAfterARebootIsNamedByTheNextSync` |
| `put-removal-vanishes` | A put's removal of a field vanishes if another member sets that field meanwhile | K3 | [Fixed](bugs/put-removal-vanishes.md) | `TestExactEdits`, `test/editcheck` |
| `revert-brings-back-removed-field` | Undoing a put brings back a field that another member has removed, though the put had not changed it | K6 | [Fixed](bugs/revert-brings-back-removed-field.md) | `TestUndo/put_beside_anothers_removal` |
| `a-revert-vanishes-beside-a-concurrent-edit` | A revert that only removes a field, or only brings a record back, vanishes beside another member's concurrent edit | edits | [Fixed](bugs/a-revert-vanishes-beside-a-concurrent-edit.md) | `TestUndo/added_field_beside_anothers_value`, `TestUndo/one_of_two_reverts_of_a_delete` |
| `revert-ends-conflict-with-null` | A revert doesn't bring back a conflict with `null`, and doesn't list the field | K18 | [Fixed](bugs/revert-ends-conflict-with-null.md) | `test/editcheck`, `TestUndo/choice_against_a_puts_removal` |
| `undone-rows-show-in-anothers-records` | The values of an import or put that was undone show in another member's new record with the same id | edits | [Fixed](bugs/undone-rows-show-in-anothers-records.md) | `TestUndo/creation_beside_anothers_with_that_id` |
| `conflicts-of-a-record-at-sea-is-partial` | At sea, `conflicts ID` exits 0 and lists nothing for a record whose pending import has conflicts | edits | [Fixed](bugs/conflicts-of-a-record-at-sea-is-partial.md) | `TestConflictsOfAPendingImport/over_a_record_ashore` |
| `patch-makes-position-of-placeless-record` | `patch` of one coordinate makes a position that nobody reported, if the record had no position | edits | [Fixed](bugs/patch-makes-position-of-placeless-record.md) | `test/editcheck` |
| `lone-coordinates-are-mixed` | Two commits of one coordinate each merge to a position that nobody reported | K21 | [Fixed](bugs/lone-coordinates-are-mixed.md) | `TestCommitsOfOneCoordinateEachAreAConflict`, `TestExactEdits` |
| `dry-run-at-sea-omits-counts` | At sea, one new row makes `import --dry-run` leave out how many records will be changed and contested | page | [Fixed](bugs/dry-run-at-sea-omits-counts.md) | `TestImportCountsWhatItCanCompare` |
| `undone-import-leaves-a-stump` | An edit of a row whose import is undone at sea leaves a record with only the edited field | K37 | [Fixed](bugs/undone-import-leaves-a-stump.md) | `test/editcheck` |
| `revert-mixes-credits` | `revert` gives every record that it restores the titles and licences of all the others | edits | [Fixed](bugs/revert-mixes-credits.md) | `TestRevert_GivesEachRecordItsOwnCredit` |
| `patch-on-collected-root-revives-undone-record` | A patch on a collected root is taken for a record whose creation had been undone there, and revives a deleted record | edits | [Fixed](bugs/patch-on-collected-root-revives-undone-record.md) | `TestAbsentFrom_TakesAnUndoneCreationForNoRecord` |
| `revert-lists-only-1000` | A revert lists only the first 1,000 records that it left | K110 | [Fixed](bugs/revert-lists-only-1000.md) | `TestRevertListsAllThatItLeft` |

### Members
| Bug | What goes wrong | Found by | State | Test |
|---|---|---|---|---|
| `revoked-stations-go-on-settling` | Two revoked stations go on taking boats' commits, which never reach the atlas, and leave a boat unable to sync | guards | [Fixed](bugs/revoked-stations-go-on-settling.md) | `TestRevoke_StopsAPairOfStations`, `TestRevoke_ABoatLeavesTheRootOfStationsThatDidNotKnow` |
| `rescue-skips-what-the-next-sync-drops` | A rescue exits 0 and rescues nothing, if the rescuer had swapped with the revoked boat | edits | [Fixed](bugs/rescue-skips-what-the-next-sync-drops.md) | `TestRescue_ByABoatThatHadSwapped` |
| `revoke-strands-swapped-commits` | Revoking a lost boat takes its earlier commits from the boat that carries them, and from a station that has taken them in | K20 | [Fixed](bugs/revoke-strands-swapped-commits.md) | `TestRevoke_SetsAsideWhatOthersHold` |
| `swap-during-a-sync-is-never-carried-ashore` | A current member's commits that are swapped during the carrier's sync never get ashore, if they build on a revoked boat's | guards | [Fixed](bugs/swap-during-a-sync-is-never-carried-ashore.md) | `TestRevoke_KeepsWhatACarriedCommitBuildsOn` |
| `revert-of-a-rescue` | `revert` of the root that a rescue printed undoes only its last commit, or else an unrelated commit | edits | [Fixed](bugs/revert-of-a-rescue.md) | `TestRescue_IsUndoneByOneRevert` |
| `rescue-doubles-handed-over` | A rescue copies commits that the stations hold and then settle, so a deleted record comes back | recorder | [Fixed](bugs/rescue-doubles-handed-over.md) | `TestRescue_ThenTheHandedOverOriginalSettles` |
| `rescue-in-parts-drops-deletes` | A rescue that is printed in parts, by ranges of ids, leaves out every delete | edits | [Fixed](bugs/rescue-in-parts-drops-deletes.md) | `TestRescue_FiltersKeepDeletes` |
| `empty-list-drops-pending-deletes` | In Go, a `Filter` with an empty list silently leaves every delete out of `PendingEdits` and `Pending` | clients | [Fixed](bugs/empty-list-drops-pending-deletes.md) | `TestRescue_FiltersKeepDeletes` |
| `revoked-boat-writes-in-harbour` | A revoked boat that is simply left running goes on writing to the atlas, through a boat in port | recorder | [Fixed](bugs/revoked-boat-writes-in-harbour.md) | `TestRevoke_StopsABoatThatLearnsOfIt`, `TestRevoke_ReachesABoatInPortBeforeItSwaps` |
| `revoked-commits-enter-by-courier` | The station that revoked a boat takes in its later commits from another boat's file, and settles them | guards | [Fixed](bugs/revoked-commits-enter-by-courier.md) | `TestRevoke_ShutsOutACouriersFile` |
| `boat-follows-a-revoked-station` | A boat follows a revoked station, and gives frozen answers that are not marked stale | guards | [Fixed](bugs/boat-follows-a-revoked-station.md) | `TestRevoke_StopsAPairOfStations`, `TestStale_BehindAStationThatIsCutOff` |
| `manual-boat-is-swapped-unasked` | A boat with `--sync manual` is swapped with, unasked, by any `auto` boat nearby | guards | [Fixed](bugs/manual-boat-is-swapped-unasked.md) | `TestManualBoat_TakesOnlyASwapThatAPersonAskedFor` |
| `pending-lists-settled-records` | At sea, `pending` lists a settled record as if it were deleted, once a file or swap has brought its commit back | K36 | [Fixed](bugs/pending-lists-settled-records.md) | `TestPending_LeavesOutASettledCommitThatAFileBringsBack` |
| `members-gives-an-old-last-call` | With one station down, `members` gives an older last call, with exit 0 | page | [Fixed](bugs/members-gives-an-old-last-call.md) | `TestMembers_HasTheCallsOfAStationThatIsDown` |
| `wide-record-breaks-parquet` | One accepted record with very many fields makes every member's Parquet export panic | guards | [Fixed](bugs/wide-record-breaks-parquet.md) | `TestGeoParquetRefusesTooManyColumns` |
| `one-json-body-takes-a-gigabyte` | One JSON body within the API's limit takes a serving peer to a gigabyte | guards | [Fixed](bugs/one-json-body-takes-a-gigabyte.md) | `TestBodyOfTinyItems` |
| `control-characters-reach-the-terminal` | Another member's values reach a terminal as control sequences | guards | [Fixed](bugs/control-characters-reach-the-terminal.md) | `TestTerminal_GetsNoControlCharacters` |

### Files
| Bug | What goes wrong | Found by | State | Test |
|---|---|---|---|---|
| `second-occurrence-table-left-out` | An archive's second table of occurrences is left out, with exit 0 | files | [Fixed](bugs/second-occurrence-table-left-out.md) | `TestArchive_SeveralTablesOfOccurrences` |
| `later-sheet-passes-for-notes` | A workbook's later sheet of records is left out, with exit 0, if it has no headings and another order of columns | K25 | [Fixed](bugs/later-sheet-passes-for-notes.md) | `TestLaterSheetsWithoutHeadings`, `TestOtherTables` |
| `repeated-date-loses-events-time` | An occurrence that repeats its event's date and position loses the event's time and uncertainty | files | [Fixed](bugs/repeated-date-loses-events-time.md) | `TestInherit` |
| `parent-event-with-decimal-point` | A `parentEventID` of `1.0`, as pandas writes it, cuts an event from its parent | files | [Fixed](bugs/parent-event-with-decimal-point.md) | `TestLinks` |
| `geojson-line-is-dropped` | A GeoJSON feature's line or polygon is dropped on import | K32 | [Fixed](bugs/geojson-line-is-dropped.md) | `TestFeatureGeometry` |
| `haul-takes-wrong-hemisphere-column` | A haul's start takes the hemisphere of its end, or none, so west becomes east | files | [Fixed](bugs/haul-takes-wrong-hemisphere-column.md) | `TestHemisphereColumns` |
| `unknown-hemisphere-is-north-east` | A hemisphere that is written `Sur` or `Oeste` is ignored, so Chile's hake lie in Asia | leads | [Fixed](bugs/unknown-hemisphere-is-north-east.md) | `TestHemisphereColumns` |
| `split-row-becomes-two-records` | A CSV row that is split in two becomes two wrong records, if one other row is merely short | K29 | [Fixed](bugs/split-row-becomes-two-records.md) | `TestSplitRows_amongShortOnes` |
| `depth-in-inches-is-metres` | Depths under the heading `Depth (in)` are taken for metres | leads | [Fixed](bugs/depth-in-inches-is-metres.md) | `TestUnitsInHeadings` |
| `depth-at-3-nm-is-converted` | Depths under the heading `Depth at 3 nm` are multiplied by 1,852 | K30 | [Fixed](bugs/depth-at-3-nm-is-converted.md) | `TestUnitsInHeadings` |
| `percent-cell-is-a-hundredth` | A workbook's 25% is imported as 0.25 | files | [Fixed](bugs/percent-cell-is-a-hundredth.md) | `TestNumberFormats` |
| `excel-code-loses-zeros` | A workbook's code `0007` is imported as `7` | leads | [Fixed](bugs/excel-code-loses-zeros.md) | `TestNumberFormats`, `TestNumberFormats_changeNoMadeID` |
| `rectangle-code-becomes-a-number` | The ICES rectangle `37E9` becomes the number 37,000,000,000 | files | [Fixed](bugs/rectangle-code-becomes-a-number.md) | `TestRespellNumbers` |
| `workbook-parts-by-name` | A workbook's styles and strings are found by Excel's file names, and not by its relationships | review | [Fixed](bugs/workbook-parts-by-name.md) | `TestWorkbookParts` |
| `descriptions-become-a-record` | A row of descriptions under the headings becomes a record | K28 | [Fixed](bugs/descriptions-become-a-record.md) | `TestDescriptions` |
| `statistics-become-records` | A line of statistics becomes a record | K27 | [Partly fixed](bugs/statistics-become-records.md) | `TestStatistics`, `TestKnownBugAStatisticThatLooksLikeAnyRowIsARecord` |
| `meta-with-extra-field-shifts-columns` | An archive whose `meta.xml` lists a column that its table lacks is imported with shifted values | files | [Fixed](bugs/meta-with-extra-field-shifts-columns.md) | `TestArchive_ColumnsAreWhereMetaHasThem` |
| `datum-is-parted-from-its-position` | An occurrence's own `geodeticDatum` is put on its event's coordinates | leads | [Fixed](bugs/datum-is-parted-from-its-position.md) | `TestInherit` |
| `suggested-map-doubles-records` | Following the summary's advice to add `--map` doubles every record | files | [Fixed](bugs/suggested-map-doubles-records.md) | `TestRowsUnderNewIDs` |
| `package-revision-doubles-records` | The next version of an archive doubles its records, unless its package id ends in `/v1.2` | files | [Fixed](bugs/package-revision-doubles-records.md) | `TestPackageRevisions` |
| `data-package-records-have-no-name` | A Data Package that names its species in `identification` gives records that no search by name finds | files | [Fixed](bugs/data-package-records-have-no-name.md) | `TestAcceptedName` |
| `archive-gives-event-measurements-to-occurrences` | An exported archive gives an event's measurements to its occurrences, and the other way round | files | [Fixed](bugs/archive-gives-event-measurements-to-occurrences.md) | `TestArchiveExport_MeasurementsKeepTheirOwners` |
| `archive-brings-back-removed-position` | A position that was removed comes back from the parent event in an exported archive | leads | [Fixed](bugs/archive-brings-back-removed-position.md) | `TestExport_ComesBackAsItLeft` |
| `archive-event-has-half-a-position` | An exported archive has events with a longitude and no latitude | files | [Fixed](bugs/archive-event-has-half-a-position.md) | `TestArchiveExport_EventsHaveWholes` |
| `archive-drops-geological-terms` | An exported archive gives Darwin Core's geological terms a private address | files | [Fixed](bugs/archive-drops-geological-terms.md) | `TestArchiveExport_HasTheStandardsAddresses` |
| `csv-export-loses-extensions` | Multimedia and DNA come back from a CSV export as text, and then leave in no extension | files | [Fixed](bugs/csv-export-loses-extensions.md) | `TestExport_ComesBackAsItLeft` |
| `parquet-export-loses-text-na` | The text `NA` is lost when a GeoParquet export is imported | leads | [Fixed](bugs/parquet-export-loses-text-na.md) | `TestExport_ComesBackAsItLeft` |
| `zip-with-accented-name-refused` | A zip is refused if any name at its top has an accent in the zip format's default encoding | files | [Fixed](bugs/zip-with-accented-name-refused.md) | `TestZipNames`, `TestContainers` |
| `zip-table-without-extension` | A zip of one table whose name has no extension, as pandas writes it, is refused | files | [Fixed](bugs/zip-table-without-extension.md) | `TestContainers` |
| `zip-with-backslashes-refused` | A zipped folder with backslashes in its names is refused | files | [Fixed](bugs/zip-with-backslashes-refused.md) | `TestZipNames` |

### Answers
| Bug | What goes wrong | Found by | State | Test |
|---|---|---|---|---|
| `higher-homonym-puts-record-in-another-kingdom` | A homonym in `genus`, `family` or `phylum` puts a well-named record into another kingdom | files | [Fixed](bugs/higher-homonym-puts-record-in-another-kingdom.md) | `TestHomonym_means_one_taxon_in_each_record`, `test/e2e/ask` |
| `shortened-epithet-means-the-genus` | `--taxon "Phoca v. vitulina"` finds, and deletes, the whole genus | leads | [Fixed](bugs/shortened-epithet-means-the-genus.md) | `TestTaxon_is_never_widened` |
| `strain-number-passes-for-a-year` | `--taxon "Synechococcus sp. WH 8102"` finds, and deletes, every other strain | leads | [Fixed](bugs/strain-number-passes-for-a-year.md) | `TestTaxon_is_never_widened` |
| `species-with-year-means-genus` | `--taxon "gadus morhua 1758"` finds the whole genus | K33 | [Fixed](bugs/species-with-year-means-genus.md) | `TestTaxon_is_never_widened`, `TestAuthorshipIsLeftOutInAnyCase` |
| `author-with-small-particle` | `--taxon` finds nothing if the author's name starts with a small word, as in "ten Hove, 1984" | clients | [Fixed](bugs/author-with-small-particle.md) | `TestTaxonKey` |
| `author-of-a-classified-taxon` | A family with a bare or two-word author finds nothing, and is not refused, if its records come from the classification | clients | [Fixed](bugs/author-of-a-classified-taxon.md) | `TestClassifiedFamily_withADoubtfulAuthor` |
| `classification-keeps-part-of-an-author` | `taxa import` files "Owenia Delle Chiaje, 1844" as "owenia delle", so that genus's records silently drop out of its family | clients | [Fixed](bugs/classification-keeps-part-of-an-author.md) | `TestWithin_author_of_a_genus` |
| `checklist-without-links-empties-classification` | `taxa import` takes a checklist archive that has no links, and searches by taxon then find nothing | files | [Fixed](bugs/checklist-without-links-empties-classification.md) | `TestImportTaxa_withoutLinks` |
| `unclassified-taxon-gives-a-part` | A family that is in no classification gives a part of its records with exit 0, and `keep`, `diff` and `pending` don't even say so | K22 | [Fixed](bugs/unclassified-taxon-gives-a-part.md) | `TestUnclassifiedTaxon_isWholeOrRefused` |
| `concurrent-classifications-make-a-cycle` | Two concurrent `taxa import`s can merge into a cycle, and a search for any higher taxon then misses those records | edits | [Fixed](bugs/concurrent-classifications-make-a-cycle.md) | `TestConcurrentTaxa_makeNoCycle` |
| `earlier-classification-wins` | Of two concurrent classifications the earlier one wins, for each name that the later one drops | clients | [Fixed](bugs/earlier-classification-wins.md) | `TestConcurrentTaxa_laterDropsAName` |
| `concurrent-taxa-cannot-be-reverted` | A `taxa import` that was concurrent with another can never be reverted, for any name that both changed | clients | [Fixed](bugs/concurrent-taxa-cannot-be-reverted.md) | `TestConcurrentTaxa_canBeReverted` |
| `bbox-ends-at-180` | `--bbox=177,-20,183,-15` leaves out the records beyond 180° | K24 | [Fixed](bugs/bbox-ends-at-180.md) | `TestBox_beyond180` |
| `polygon-edge-at-180` | A polygon that ends at 180° misses the records on that edge whose longitude is written −180, and the reverse | clients | [Fixed](bugs/polygon-edge-at-180.md) | `TestPolygon_edgeAt180` |
| `sorted-page-hides-the-rest` | A sorted first page passes for the whole answer if `fields` lacks `occurrenceID` | clients | [Fixed](bugs/sorted-page-hides-the-rest.md) | `TestSortedPage_withoutIDs` |
| `flaws-pages-change-order` | Paging through `/api/flaws` at one root repeats some flaws and never gives others | clients | [Fixed](bugs/flaws-pages-change-order.md) | `TestPagesOfFlaws_HaveOneOrder` |
| `gdal-rounds-long-numbers` | `ogr2ogr` silently changes whole numbers of over 15 digits, because the layer's schema calls them `number` | clients | [Fixed](bugs/gdal-rounds-long-numbers.md) | `TestGDAL_GetsLongNumbersWhole` |
| `equal-dates-are-compared-as-text` | `--where 'eventDate=…'` and `!=` compare dates as text, though the manual says by their first instant | clients | [Fixed](bugs/equal-dates-are-compared-as-text.md) | `TestWhere_equalDates` |
| `summary-splits-equal-numbers` | `summary` lists one number as several groups, if records spell it `10` and `10.0` | clients | [Fixed](bugs/summary-splits-equal-numbers.md) | `TestSummary_equalNumbers` |
| `diff-compares-json-escapes` | `diff` lists a record as changed if a string is only escaped otherwise, as `"a/b"` and `"a\/b"` | K34 | [Fixed](bugs/diff-compares-json-escapes.md) | `TestDiff_otherEscapes` |
| `sorted-page-omits-other-datums` | A sorted page of `/api/query` doesn't say that its records are on another datum | leads | [Fixed](bugs/sorted-page-omits-other-datums.md) | `TestSortedPage_hasItsNotes` |
| `update-takes-a-name-twice` | `/api/update` takes a field that is named twice, and writes the last value to every match | clients | [Fixed](bugs/update-takes-a-name-twice.md) | `TestASlipInABodyChangesNothing`, `corrections.txtar` |
| `swapped-taxa-end-kept-search` | A kept `--taxon` search exits 3 for the rest of the voyage once another boat's pending `taxa import` comes aboard | clients | [Fixed](bugs/swapped-taxa-end-kept-search.md) | `TestAnothersPendingTaxaLeaveAKeptSearchWorking` |
| `search-within-kept-one-fails` | At sea, searches that lie within a kept one exit 3, if the boat keeps only its matches | K107 | [Partly fixed](bugs/search-within-kept-one-fails.md) | `TestAHaulThatIsNewToAKeptCruiseIsFoundAtSea`, `TestKnownBugAHaulOutsideItsCruisesNumberingIsNotFoundAtSea` |
| `export-of-held-area-at-sea` | At sea, a search in a held area works, but its export exits 3, as `keep` brought only the credits of its matches | clients | [Fixed](bugs/export-of-held-area-at-sea.md) | `TestAHeldAreaHasItsCreditsAtSea` |
| `upgraded-polygon-gets-no-credits` | After the upgrade, an area that was kept with a polygon that is now refused can't be exported at sea | operations | [Fixed](bugs/upgraded-polygon-gets-no-credits.md) | `TestAnEarlierBuildsPolygonGetsCredits` |
| `idle-boat-misses-unnamed-records` | An idle boat that keeps a taxon doesn't refresh when a kept record with no `scientificName` changes | clients | [Fixed](bugs/idle-boat-misses-unnamed-records.md) | `TestNewsOfAKeptRecordWithNoName` |
| `idle-boat-resends-its-area` | An idle boat that keeps a detailed area sends 140 to 210 MB an hour | guards | [Fixed](bugs/idle-boat-resends-its-area.md) | `TestNewsOfADetailedArea` |
| `small-keep-grows-into-the-atlas` | `keep --dataset D --from DATE`, made early in a season, has every later sync download the whole fleet's records of that season | clients | [Fixed](bugs/small-keep-grows-into-the-atlas.md) | `TestASmallKeepStaysSmallAsTheAtlasGrows` |
| `tag-and-keep-unbound-the-cache` | A tag on an older root and a `keep` of matches together stop the cache from ever being evicted | clients | [Fixed](bugs/tag-and-keep-unbound-the-cache.md) | `TestATagAndAKeepLeaveTheCacheBounded` |
| `dry-run-is-no-upper-bound` | `query --dry-run` is no upper bound of the download: it is 130 bytes a record, whatever the records hold | clients | [Fixed](bugs/dry-run-is-no-upper-bound.md) | `TestADryRunBoundsTheDownload` |
| `gdal-species-filter-not-pushed` | GDAL never passes `-where "scientificName='…'"` to the peer, so that search downloads the whole atlas | clients | [Fixed](bugs/gdal-species-filter-not-pushed.md) | `TestGDAL_PassesTheSpeciesOn` |

### Stalls and crashes
| Bug | What goes wrong | Found by | State | Test |
|---|---|---|---|---|
| `lag-never-ends` | After a late vote, an idle station's checkpoint lag grows although it has all its copies | review | [Fixed](bugs/lag-never-ends.md) | `TestLag` |
| `crash-exits-2` | A station that crashes exits 2, and the packaged service then never restarts it | review | [Fixed](bugs/crash-exits-2.md) | `TestACrashIsNotTakenForBadInput`, `TestACrashIsNotTakenForBadInput` |
| `sequencer-hoards-small-calls` | While the checkpoint lags, the sequencer keeps the rows of every small call in memory, and passes 700 MiB | stress | [Fixed](bugs/sequencer-hoards-small-calls.md) | `TestScenarios/inline-rows` of `sequencer` |
| `few-open-files-crash-serve` | A peer that is short of open files for a moment panics in a compaction of its index | disks | [Fixed](bugs/few-open-files-crash-serve.md) | `TestTable_AnOpeningThatMayBeCompactingIsClosedInOrder` |
| `closed-log-kills-serve` | A station dies at its next log line once the reader of its log has gone | review | [Fixed](bugs/closed-log-kills-serve.md) | `TestServeOutlivesTheReaderOfItsLog`, `TestServeOutlivesTheReaderOfItsLog` |
| `full-tmpdir-hangs-a-large-import` | If `$TMPDIR` fills up during a large import, the import spins for ever | disks | [Fixed](bugs/full-tmpdir-hangs-a-large-import.md) | `TestScratch_FailsIfItCannotFlush` |
| `lan-after-serve` | Boats never find each other on a LAN that comes up after `serve` has started | review | [Fixed](bugs/lan-after-serve.md) | `TestServe_AnswersOnALANThatComesUpLater` (needs root, else skips) |
| `lists-dead-address` | A station with no `--advertise` lists itself at the address of an interface that is down | review | [Fixed](bugs/lists-dead-address.md) | `TestServe_ListsAnAddressThatIsUp` |
| `borrowed-rows-are-closed` | K82, reproduced: a job reads rows that their call has closed, and fails with `sheet: already closed` | stress | [Fixed](bugs/borrowed-rows-are-closed.md) | `TestJob_HoldsTheRowsThatItHasBorrowed` |
| `unwritable-stdout-hides-a-commit` | A write whose root can't be printed exits 1 with "no space left on device", though its commit was made | disks | [Fixed](bugs/unwritable-stdout-hides-a-commit.md) | `TestAWriteWhoseRootCannotBePrintedSaysThatItIsSaved` |
| `restart-of-serve-exits-1` | A `query` or `sync` exits 1, not 3, if the peer that serves its folder is stopped or killed meanwhile | disks | [Fixed](bugs/restart-of-serve-exits-1.md) | `TestAQueryWhosePeerStopsExits3` |
| `log-gets-second-timeout` | At sea beside another boat, `log` takes "no station answered" for progress, and exits 3 s late | recorder | [Fixed](bugs/log-gets-second-timeout.md) | `TestALogBesideAnotherBoatGetsNoSecondTimeout` |

## Found since
| Bug | What goes wrong | Found by | State | Test |
|---|---|---|---|---|
| `a-panic-leaves-a-station-up` | A recovered panic leaves a station up with its lock held | leads | [Fixed](bugs/a-panic-leaves-a-station-up.md) | `TestStep_aPanicEndsTheProcessEvenInAHandler` |
| `added-column-overwrites-another-field` | A column `% cover` that is added to an export overwrites the records' field `cover`, in silence | fixes | [Fixed](bugs/added-column-overwrites-another-field.md) | `TestColumnsThatAreAddedToAnExport` |
| `added-fid-column-is-dropped` | A column `FID`, `objectID` or `X` that is added to an export is dropped without a word, whatever it holds | fixes | [Fixed](bugs/added-fid-column-is-dropped.md) | `TestColumnsThatAreAddedToAnExport` |
| `added-zero-is-dropped-unlisted` | An edit of station `1.1` to `1.10`, or of `7` to `007`, is dropped, is not listed, and `--edited` doesn't write it | fixes | [Fixed](bugs/added-zero-is-dropped-unlisted.md) | `TestUpdateColumn/zeros_added` |
| `author-without-points-narrows-taxon` | `--taxon "Nephtys ciliata (OF Müller, 1776)"` finds 1 of 10 records, with exit 0 | fixes | [Fixed](bugs/author-without-points-narrows-taxon.md) | `TestTaxonKey` |
| `linnaeus-without-point` | `--taxon "Gadus morhua (L)"` finds 1 of 4 records, with exit 0 | clients | [Fixed](bugs/linnaeus-without-point.md) | `TestTaxon_withLinnaeusWithoutHisPoint` |
| `boat-follows-a-cut-off-station` | A boat follows a station that is cut off, and its old answers are not marked stale | recorder | [Fixed](bugs/boat-follows-a-cut-off-station.md) | `TestStale_BehindAStationThatIsCutOff` |
| `clade-or-ecotype-passes-for-an-author` | `delete --taxon "Orcinus orca Type B"` deletes Type A too, and likewise other clades, hybrids and `sp.` | clients | [Fixed](bugs/clade-or-ecotype-passes-for-an-author.md) | `TestTaxon_is_never_widened` |
| `consent-covers-later-records` | A yes to "this deletes 12 records" deletes 512, with others' edits made meanwhile, and no conflict | clients | [Fixed](bugs/consent-covers-later-records.md) | `TestConsentCoversOnlyWhatWasCounted` |
| `copier-replays-from-a-stranger` | After a split or a late vote, the copier asks for a replay that can't succeed | leads | [Fixed](bugs/copier-replays-from-a-stranger.md) | `TestCopier_replaysFromARootsOwnPast` |
| `cultivar-or-variety-deletes-the-species` | `delete --taxon "Saccharina japonica 'Sanhai'"` deletes the whole species, and likewise four other forms | fixes | [Fixed](bugs/cultivar-or-variety-deletes-the-species.md) | `TestTaxonKey` |
| `delete-chooses-if-side-has-two-commits` | `delete --taxon` still deletes a record that matches by one side only, if the other side was made in two commits | fixes | [Fixed](bugs/delete-chooses-if-side-has-two-commits.md) | `TestDeleteByFilterTriesASideOfSeveralCommits` |
| `delete-chooses-in-two-field-conflict` | `delete --taxon` or `--wkt` deletes a record that matches by only one side of a conflict, if that side has two fields | fixes | [Fixed](bugs/delete-chooses-in-two-field-conflict.md) | `TestDeleteByFilterTriesEachSideWhole` |
| `delete-of-own-corrected-row-fails` | A member deletes its own record in port, and it is back after the sync | fixes | [Fixed](bugs/delete-of-own-corrected-row-fails.md) | `TestDeletedRow_InPortTakesItsOwnRecordAlong`, `TestCorrectedRow_EditReplacesTheBoatsOwnPatch` |
| `delete-spares-record-inside-by-both-sides` | `delete --wkt` leaves a record whose two conflicting positions are both inside the polygon | fixes | [Fixed](bugs/delete-spares-record-inside-by-both-sides.md) | `TestDeleteByFilterTriesOnlyReportedPositions` |
| `empty-parent-deletes-at-the-head` | `/api/delete` takes `"parent": ""` for the head, and deletes records that the preview never had | clients | [Fixed](bugs/empty-parent-deletes-at-the-head.md) | `TestASlipInABodyChangesNothing` |
| `export-with-long-list-cannot-be-imported` | The CSV or archive export of a record under 1 MiB is refused by `import` | clients | [Fixed](bugs/export-with-long-list-cannot-be-imported.md) | `TestAnExportWithALongListComesBack` |
| `filtered-rescue-misses-set-aside-patches` | `pending --edits --species X` leaves out set-aside records that were patched to X | fixes | [Fixed](bugs/filtered-rescue-misses-set-aside-patches.md) | `TestRescue_FiltersWhatIsSetAsideAsItsAuthorWould` |
| `first-builds-import-undoes-corrections` | After an upgrade from folder version 0, the same file overrides corrections and revives deleted records | operations | [Partly fixed](bugs/first-builds-import-undoes-corrections.md) | `TestOldLogInPort` |
| `five-swapped-dates-flip-the-rest` | If five dates have day and month swapped in Excel, those edits are dropped and the untouched dates are swapped instead | fixes | [Fixed](bugs/five-swapped-dates-flip-the-rest.md) | `TestUpdateColumn/five_swapped` |
| `formatted-codes-gain-zeros` | Untouched codes 7, 8 and 9.5 are rewritten as 7.00, 8.00 and 9.50 if their column also has a code 010 | fixes | [Fixed](bugs/formatted-codes-gain-zeros.md) | `TestUpdateColumn/formatted_beside_a_code` |
| `full-station-answers-from-a-frozen-head` | A station whose disk is full answers from a frozen head, and doesn't say that it is stale | recorder | [Fixed](bugs/full-station-answers-from-a-frozen-head.md) | `TestStale_OnAStationThatCannotSaveANewRoot` |
| `gdal-cuts-a-hauls-interval` | An untouched export that has been through GDAL loses the end of a haul's interval | fixes | [Fixed](bugs/gdal-cuts-a-hauls-interval.md) | `TestUpdateColumn/only_the_start_read` |
| `gdal-garbles-lists` | `ogr2ogr` turns lists into `(2:Smith, J.,Ng, A.)`, and 1.1 in a mixed column into `1.1000000000000001` | clients | [Fixed](bugs/gdal-garbles-lists.md) | `TestGDAL_GetsListsAndMixedColumnsAsStored` |
| `gdal-where-id-finds-nothing` | GDAL's `-where "id='u1'"` finds nothing, although the layer shows that value | clients | [Fixed](bugs/gdal-where-id-finds-nothing.md) | `TestGDAL_FindsByAFieldNamedID` |
| `geojson-update-moves-to-coarse-point` | `--update` of somebody's own GeoJSON moves records to a point that the plain import had passed over, and back again the next time | fixes | [Fixed](bugs/geojson-update-moves-to-coarse-point.md) | `TestMovedPoint/in_a_file_with_no_root` |
| `go-empty-list-deletes-whole-area` | In Go, `Delete` with an area and an empty list of species deletes every species there | clients | [Fixed](bugs/go-empty-list-deletes-whole-area.md) | `TestUpdate/of_an_empty_list_is_refused` |
| `hard-link-backup-shares-the-pack` | A backup made with hard links goes on changing, and edits that are tried on it settle in the atlas | operations | [Fixed](bugs/hard-link-backup-shares-the-pack.md) | `TestBackup_ofHardLinksStaysApart` |
| `homonym-ignores-the-records-own-rank` | `delete --taxon Chromista` deletes a comb jelly whose record says phylum Ctenophora, kingdom Animalia | fixes | [Fixed](bugs/homonym-ignores-the-records-own-rank.md) | `TestHomonym_means_one_taxon_in_each_record` |
| `huge-record-loses-uncontested-fields` | A record that merges beyond 16 MiB loses untouched fields from queries, filters and exports, and `resolve` can't bring them back | clients | [Fixed](bugs/huge-record-loses-uncontested-fields.md) | `TestRecordBeyondItsSummary`, `TestRecordBeyondItsSummary_isSearchedWhole` |
| `import-settles-in-halves` | A settled, fresh root holds only some parts of one import, and stays the head if the call is cut | clients | [Fixed](bugs/import-settles-in-halves.md) | `TestWholeInstalments` |
| `joined-exports-undo-later-edit` | Two exports that are joined by `occurrenceID` undo an edit made between them, in silence | fixes | [Fixed](bugs/joined-exports-undo-later-edit.md) | `TestUpdateFindsTheRoot/of_each_row` |
| `large-record-blocks-corrections` | A record that has merged beyond 1 MiB can't have its conflict resolved to the longer value, and blocks bulk corrections | clients | [Fixed](bugs/large-record-blocks-corrections.md) | `TestARecordThatHasMergedPastTheLimitIsStillCorrected` |
| `linked-backup-strands-commits-on-full-disk` | After a backup by hard links, a boat with a full disk can't hand its commits over | fixes | [Fixed](bugs/linked-backup-strands-commits-on-full-disk.md) | `TestBackup_ofHardLinksLeavesAFullDiskItsMemory` |
| `log-loses-its-stale-mark` | `log` and `history` answer from an old head with no stale mark, if a read of the disk fails first | recorder | [Fixed](bugs/log-loses-its-stale-mark.md) | `TestCheckStale_withoutAStatus`, `TestStale_withoutAStatus` |
| `mended-coordinate-is-dropped` | A longitude that is corrected from 0.005 to 5 is not written, with exit 0, though all other cells have kept their points | fixes | [Fixed](bugs/mended-coordinate-is-dropped.md) | `TestUpdateColumn/a_coordinate_mended` |
| `moved-event-is-deleted-with-old-cruise` | A haul that was moved to another cruise's station is still deleted with its old cruise | clients | [Fixed](bugs/moved-event-is-deleted-with-old-cruise.md) | `TestAMovedRecordTakesTheEventsAboveItsNewPlace` |
| `newer-export-loses-edit-on-boat` | On a boat that is behind the export's root, a changed cell is dropped in silence, and another conflicts with the value that the sheet showed | fixes | [Fixed](bugs/newer-export-loses-edit-on-boat.md) | `TestSheet/of_a_root_ahead_of_the_head`, `test/e2e/undo` |
| `no-wait-says-deferred-commits-are-handed-over` | `sync --no-wait` reports carried commits as handed over, though the station has not taken them | recorder | [Fixed](bugs/no-wait-says-deferred-commits-are-handed-over.md) | `TestNoWait_DoesNotCountACommitThatIsDeferred` |
| `one-space-deletes-equal-values` | `delete --where 'haul!= 5'` deletes haul 5 too | clients | [Fixed](bugs/one-space-deletes-equal-values.md) | `TestWhere_stray_space` |
| `only-station-untag-has-no-grace` | On an only station that isn't serving, a deleted tag's root is collected at once | operations | [Fixed](bugs/only-station-untag-has-no-grace.md) | `TestUntag_renews_the_root_on_an_only_station`, `test/e2e/tags` |
| `padded-numbers-become-text` | An export's numbers that are only shown as 003 or 045 are rewritten as text | fixes | [Fixed](bugs/padded-numbers-become-text.md) | `TestUpdateColumn/padded_by_a_format` |
| `patch-of-latitude-ends-longitude-conflict` | `patch` of a latitude silently ends an open conflict in the longitude | clients | [Fixed](bugs/patch-of-latitude-ends-longitude-conflict.md) | `TestPatchOfOneCoordinateLeavesTheOtherInConflict` |
| `pre-upgrade-backup-restored-unnoticed` | A backup from before the upgrade, restored in place, goes unnoticed: `fresh` lacks a commit, and a shared tag moves | fixes | [Fixed](bugs/pre-upgrade-backup-restored-unnoticed.md) | `TestMarkUnstamped` |
| `query-misses-record-under-deleted-row` | After a corrected row is deleted, one root has two answers: `query` leaves out a record that `get` returns, in port too | fixes | [Fixed](bugs/query-misses-record-under-deleted-row.md) | `TestDeletedRow_LeavesWhatLiesUnderIt`, `TestCorrectedRow_DeletedInAKeptArea` |
| `r-makes-numbers-of-codes` | An untouched export that has been through R turns station `12E` into `12`, and `2i` into `0+2i` | fixes | [Fixed](bugs/r-makes-numbers-of-codes.md) | `TestUpdateColumn/codes_in_R` |
| `recent-offers-fill-memory` | The small calls that pass a large epoch take any amount of the sequencer's memory | leads | [Fixed](bugs/recent-offers-fill-memory.md) | `TestRebase_keepsOnlySoManyBytesOfRows` |
| `redo-or-keep-conflicts-with-corrections` | Redoing an import, or `resolve _deleted=false`, conflicts with every correction made meanwhile | fixes | [Fixed](bugs/redo-or-keep-conflicts-with-corrections.md) | `TestRedo_LeavesACorrectionThatWasMadeMeanwhile` |
| `refused-tag-moves-all-the-same` | A `tag NAME ROOT` that is refused has moved the tag all the same, and the root that it held is collected | operations | [Fixed](bugs/refused-tag-moves-all-the-same.md) | `TestTag_is_not_moved/to_a_collected_root`, `test/e2e/tags` |
| `renamed-edited-column-becomes-new-field` | If most cells of a column whose heading a program has changed are edited, they go to a new field and the old values stay | fixes | [Fixed](bugs/renamed-edited-column-becomes-new-field.md) | `TestARenamedColumnThatIsEditedThroughout` |
| `repair-gives-up-sent-commit-after-restore` | After a restore in place, `repair` gives up a commit that has left, without `--give-up`, and a deleted record comes back | operations | [Fixed](bugs/repair-gives-up-sent-commit-after-restore.md) | `TestRestore_overABoatTakesNoCommitForUnsent`, `test/e2e/restore` |
| `rescue-after-restore-omits-settled` | After a restore that undoes a revocation, the boat's rescue leaves out all that it synced since the backup | operations | [Fixed](bugs/rescue-after-restore-omits-settled.md) | `TestRestore_ofBeforeARevocationLosesNoSyncedCommit` |
| `rescue-of-old-put-adds-conflicts` | Rescuing a put of d98252e2 with the new build adds conflicts that the put itself doesn't have, and they stay when it arrives | fixes | [Fixed](bugs/rescue-of-old-put-adds-conflicts.md) | `TestEditsOfFolder7/are_rescued_with_the_same_conflicts` |
| `resolve-drops-unlisted-latitude` | `resolve` of a longitude drops a latitude that came after the conflict was listed | clients | [Fixed](bugs/resolve-drops-unlisted-latitude.md) | `TestResolveRefusesWhatHasComeSince` |
| `resolve-of-event-leaves-its-conflict` | `resolve ID eventID=...` exits 0 and leaves `eventID` in conflict | fixes | [Fixed](bugs/resolve-of-event-leaves-its-conflict.md) | `TestAChoiceOfEventEndsTheConflictsAboveIt` |
| `restore-over-a-boat-keeps-later-pack` | A backup that is unpacked over a boat's folder restores only its journal: tags and kept areas don't come back, and newer commits go | operations | [Partly fixed](bugs/restore-over-a-boat-keeps-later-pack.md) | `TestBackup_overLaterPacksIsReported` |
| `restored-record-loses-all-fields` | A record that one member restores while another undoes its import is left with only its id, and no conflict | fixes | [Fixed](bugs/restored-record-loses-all-fields.md) | `TestUndo/creation_beside_a_delete_that_was_undone` |
| `retire-abandons-carried-commits` | `retire` exits 0 while the station still carries commits that no other station has | recorder | [Fixed](bugs/retire-abandons-carried-commits.md) | `TestRetire_SettlesTheCommitsThatItCarries` |
| `retire-forgets-last-calls` | After `retire`, `members` gives older last calls or none, with exit 0 and every station up | operations | [Fixed](bugs/retire-forgets-last-calls.md) | `TestRetire_HandsOnTheLastCalls` |
| `revert-of-a-side-revives-replaced-value` | Reverting one side of a conflict brings back the value from before it, if someone ends the conflict meanwhile | fixes | [Fixed](bugs/revert-of-a-side-revives-replaced-value.md) | `TestUndo/one_side_while_another_chooses_the_other` |
| `revert-undoes-tail-of-rescued-import` | `revert` of one import that was rescued with a filter undoes only its last parts, and lists nothing | clients | [Fixed](bugs/revert-undoes-tail-of-rescued-import.md) | `TestRescue_OfPartsWithAGapIsUndoneWhole` |
| `reverted-large-import-is-refused` | After a revert, the same file is refused if it has a record over 4 MiB | clients | [Fixed](bugs/reverted-large-import-is-refused.md) | `TestLargeRowComesAgainAfterItsRevert` |
| `sheets-event-undoes-later-move` | A sheet that changes an `eventID` overwrites a later edit of `parentEventID`, with no conflict | clients | [Fixed](bugs/sheets-event-undoes-later-move.md) | `TestUpdateOfEvents/after_a_later_move` |
| `renumbered-hauls-change-cruise` | A file that renumbers hauls moves their records to other stations and cruises | clients | [Fixed](bugs/renumbered-hauls-change-cruise.md) | `TestUpdateOfEvents/renumbered` and `TestMovesOfOneCommit` |
| `renamed-haul-merges-into-other-cruise` | A renamed haul and a concurrent move merge to a place that neither member meant | clients | [Fixed](bugs/renamed-haul-merges-into-other-cruise.md) | `TestARenamedEvent` |
| `move-at-sea-keeps-old-cruise` | At sea, a record that is moved to another haul stays in its old cruise | clients | [Fixed](bugs/move-at-sea-keeps-old-cruise.md) | `TestAMoveAtSea` and `TestAMoveAtSeaOfALoneRecordIsInDoubt` |
| `sheet-cannot-rename-a-station` | `import --update` refuses a corrected `parentEventID`, and asks for `higherEventIDs`, which the file has | clients | [Fixed](bugs/sheet-cannot-rename-a-station.md) | `TestUpdateOfEvents/station_renamed` |
| `sheet-overrides-reverts-removal` | A sheet writes over a field that a revert has removed since the export | clients | [Fixed](bugs/sheet-overrides-reverts-removal.md) | `TestUpdateMeetsLaterEdits` |
| `same-sheet-again-covers-correction` | The same sheet, imported again, is shown over a later correction | clients | [Fixed](bugs/same-sheet-again-covers-correction.md) | `TestUpdateAgain/after_it_has_only_agreed` and `TestSheet/of_a_root_ahead_of_the_head` |
| `contested-cell-spreads-to-its-row` | One contested cell puts the other changed cells of its row in conflict with their own exported values | clients | [Fixed](bugs/contested-cell-spreads-to-its-row.md) | `TestUpdateMeetsLaterEdits/in_a_row_that_was_written_again` |
| `open-range-becomes-negative-depth` | A depth `20-` or a count `(5)` in a sheet is stored as -20 or -5 | clients | [Fixed](bugs/open-range-becomes-negative-depth.md) | `TestUpdateColumn/open_ranges` |
| `edited-code-is-rewritten-as-date` | A `catalogNumber` that is corrected from `2021-15` to `2021-5` is stored as `2021-05` | clients | [Fixed](bugs/edited-code-is-rewritten-as-date.md) | `TestUpdateColumn/codes_like_months` |
| `filtered-rescue-misses-settled-patch` | A shut-out boat's filtered file left out settled records that were patched to match | fixes | [Fixed](bugs/filtered-rescue-misses-settled-patch.md) | `TestRescue_FiltersSettledRecordsAsTheyWerePatched` |
| `stand-ins-are-blamed` | After a split and a wipe, the sequencer blames sound stations for having stopped | stress | [Fixed](bugs/stand-ins-are-blamed.md) | `TestScenarios/returning-builder` |
| `swapped-code-is-taken-for-a-date` | Corrections of codes such as `21-03-05` to `21-05-03`, or `OCT101` to `OCT201`, are not written | clients | [Fixed](bugs/swapped-code-is-taken-for-a-date.md) | `TestUpdateColumn/codes_swapped` and `TestUpdateColumn/codes_with_months` |
| `pandas-comma-adds-point-zero-to-code` | A station that is corrected to 99 in pandas is stored as the text `99.0` | clients | [Fixed](bugs/pandas-comma-adds-point-zero-to-code.md) | `TestUpdateColumn/pandas_with_commas` |
| `gdal-csv-adds-x-y-and-text-booleans` | An export that GDAL saves as CSV gives every record the fields `X` and `Y`, and an edited `false` becomes text | clients | [Fixed](bugs/gdal-csv-adds-x-y-and-text-booleans.md) | `TestMovedPoint/saved_as_X_and_Y` and `TestUpdateColumn/bits` |
| `healed-station-is-unmarked-until-merged` | As a split healed, a minority station's old answers lost their stale mark | recorder | [Fixed](bugs/healed-station-is-unmarked-until-merged.md) | `TestAStationStaysApartUntilItsHeadsAreTakenIn` |
| `sheet-mishandles-edited-lists` | A list that is reordered in a sheet is dropped unlisted, and one that is typed into an empty cell becomes text | clients | [Fixed](bugs/sheet-mishandles-edited-lists.md) | `TestUpdateColumn/a_list_reordered` and `TestUpdateColumn/a_new_list` |
| `reprojected-wkt-moves-every-record` | A column of WKT that GDAL has reprojected moves every record | fixes | [Fixed](bugs/reprojected-wkt-moves-every-record.md) | `TestMovedPoint/saved_on_another_datum` |
| `rare-respellings-are-written` | What programs make of `5 PM`, `1 1/2`, `T24:00` and `[true]` is written, as is their spelling of a new `F`, `50%` or code | fixes | [Fixed](bugs/rare-respellings-are-written.md) | `TestUpdateColumn/odd_respellings`, `TestUpdateColumn/lists_of_GDAL` and `TestCodesThatAProgramHasMadeNumbersInJSON` |
| `rescue-revives-field-if-author-patched-later` | A correction stayed a conflict if the record's author had patched it later | fixes | [Fixed](bugs/rescue-revives-field-if-author-patched-later.md) | `TestRevoke_TwoBoatsThatEditedEachOthersRecordsComeBack` |
| `retire-fails-beside-own-writes` | `retire` exited 3 if anything was written on that station meanwhile | operations | [Fixed](bugs/retire-fails-beside-own-writes.md) | `TestRetire_HandsOnAllThatABusyWriterWasConfirmed` |
| `revert-of-reordered-rescue-deletes-anothers-record` | Reverting a rescue whose copies had been made again deleted another's record | fixes | [Fixed](bugs/revert-of-reordered-rescue-deletes-anothers-record.md) | `TestRevert_OfACopyThatWasMadeAgainLeavesItsRecord` |
| `reverted-sheet-skips-contested-cells` | A sheet that is imported again after a revert leaves out its contested cells | fixes | [Fixed](bugs/reverted-sheet-skips-contested-cells.md) | `TestUpdateAgain/after_the_revert_of_its_conflict` |
| `revoked-station-rescue-is-empty` | A revoked station's own commits that settled only on its side of a split can't be rescued | operations | [Fixed](bugs/revoked-station-rescue-is-empty.md) | `TestRescue_OfWhatSettledAtRevokedStations` |
| `revoked-write-settles-by-a-boats-base` | A commit made after its author's revocation settles, unlisted, by way of a revoked station's root | operations | [Fixed](bugs/revoked-write-settles-by-a-boats-base.md) | `TestRevoke_ABoatsBaseBringsNoRevokedCommitUnsaid` |
| `rsync-backup-revives-deleted-notes` | In a backup that is refreshed without `--delete`, deleted tags and released areas come back when the index is rebuilt | operations | [Fixed](bugs/rsync-backup-revives-deleted-notes.md) | `TestBackup_withRemovedPacksRevivesNoNote` |
| `same-sheet-revives-removed-field` | Importing a sheet again brings back a field that was removed since its first import, with no conflict | fixes | [Fixed](bugs/same-sheet-revives-removed-field.md) | `TestUpdateAgain/filled_in` |
| `second-sheet-undoes-other-coordinate` | A second sheet that corrects a longitude puts back the latitude that the first had corrected, even with `--untouched decimalLatitude` | fixes | [Fixed](bugs/second-sheet-undoes-other-coordinate.md) | `TestUpdateAgain/the_other_coordinate` |
| `second-undo-leaves-a-silent-stump` | A row that is imported and undone twice leaves another member's patch as a record by itself, with no conflict | fixes | [Partly fixed](bugs/second-undo-leaves-a-silent-stump.md) | `TestUndo/two_creations_beside_an_edit_of_the_first` |
| `sheet-cannot-mend-flaws` | A hand-made sheet that mends unusable dates, coordinates or padded ids writes nothing, with exit 0, and some cells not even with `--edited` | fixes | [Fixed](bugs/sheet-cannot-mend-flaws.md) | `TestASheetThatIsTypedMendsSpellings` |
| `sheet-that-moves-event-is-refused-again` | A sheet that has moved a record to another event is refused when it comes again, for a cell that nobody changed | fixes | [Fixed](bugs/sheet-that-moves-event-is-refused-again.md) | `TestUpdateAgain/moved_to_another_event` |
| `shut-out-boat-omits-carried-commits` | A shut-out boat's rescue left out what it had brought ashore for another | fixes | [Fixed](bugs/shut-out-boat-omits-carried-commits.md) | `TestRescue_OfWhatAShutOutBoatHadCarried` |
| `slow-link-delete-comes-back` | A record that is deleted in port comes back after the sync, if the station takes over a second to answer | fixes | [Fixed](bugs/slow-link-delete-comes-back.md) | `TestCorrectedRow_EditReplacesTheBoatsOwnPatch` |
| `slow-link-query-misses-record` | One root has two answers in port: a query omits a record, with exit 0, if the station takes over a second | fixes | [Fixed](bugs/slow-link-query-misses-record.md) | `TestCorrectedRow_QueryHasOneAnswer` |
| `sorted-page-holds-whole-records` | One sorted page of large records takes a serving peer to 1.4 GiB | clients | [Fixed](bugs/sorted-page-holds-whole-records.md) | `TestSortedPage_HoldsNoWholeRecords` |
| `stale-head-copy-drops-commits` | A leftover `head.copy` silently drops a boat's confirmed commits at an upgrade | fixes | [Fixed](bugs/stale-head-copy-drops-commits.md) | `TestClaim_dropsTheCopyOfAnotherHead` |
| `swap-drops-commits-on-read-error` | A swap, or `sync --from-file`, exits 0 and drops the commits, if a read of the disk fails meanwhile | recorder | [Fixed](bugs/swap-drops-commits-on-read-error.md) | `TestUnpack_FailsIfACommitCannotBeChecked` |
| `tag-list-needs-every-station` | After all stations reboot, `tag` lists not even a station's own tags while one of three stays down | fixes | Open, as the cost of a fix | None |
| `two-boats-block-each-others-way-back` | Two boats that had patched each other's records could not take the way back | fixes | [Partly fixed](bugs/two-boats-block-each-others-way-back.md) | `TestRevoke_TwoBoatsThatEditedEachOthersRecordsComeBack` |
| `two-failed-sorts-keep-an-arrow` | If two sorts overlap and fail, the page shows "Date ▲" over unsorted rows | fixes | [Fixed](bugs/two-failed-sorts-keep-an-arrow.md) | `web/test/searches.test.js` |
| `two-meanings-of-lost` | One missed ping makes the sequencer replay segments that a station has | leads | [Fixed](bugs/two-meanings-of-lost.md) | `TestSurvey_asksAStationThatOnlySeemsDown` |
| `two-undos-wake-replaced-values` | Two reverts, of different fields, put long-replaced values in conflict with a later correction | fixes | [Fixed](bugs/two-undos-wake-replaced-values.md) | `TestUndo/two_fields_beside_a_later_correction` |
| `unchanged-import-hides-licence` | After an import that reports all rows unchanged, exports lack the data set's licence until the next sync | fixes | [Fixed](bugs/unchanged-import-hides-licence.md) | `TestPendingImportThatAgreesKeepsTheCredit` |
| `unchanged-import-overrides-corrections` | An import that reports "0 changed, 3 unchanged" revives a deleted record and overrides a correction | fixes | [Partly fixed](bugs/unchanged-import-overrides-corrections.md) | `TestImportThatAgreesWithAnOldHead` |
| `undoing-every-edit-loses-the-field` | After three concurrent edits of a field are all reverted, its first value is gone, with no conflict | fixes | [Fixed](bugs/undoing-every-edit-loses-the-field.md) | `TestUndo/removal_by_a_put_and_both_later_values` |
| `undone-import-returns-without-conflict` | An undone import's row comes back, with no conflict, after every write to the record has been undone | fixes | [Fixed](bugs/undone-import-returns-without-conflict.md) | `TestUndo/put_over_a_row_that_was_undone_meanwhile` |
| `untagged-merge-has-no-grace` | A tagged root of `merge` is called collected the moment that its tag is deleted | fixes | [Fixed](bugs/untagged-merge-has-no-grace.md) | `TestMerge_OutlastsItsTag` |
| `update-puts-agreed-fields-in-conflict` | `update` or a sheet that touches one conflicted field puts all its other fields in conflict too | fixes | [Fixed](bugs/update-puts-agreed-fields-in-conflict.md) | `TestUpdateOfSeveralFieldsLeavesOnlyTheDisputedOneInConflict` |
| `upgraded-no-wait-undoes-removal` | After an upgrade, `sync --no-wait` of a pending corrected import brings back a field that another member removed, with no conflict | operations | [Fixed](bugs/upgraded-no-wait-undoes-removal.md) | `TestNoWaitChecksAnOldImport` |
| `way-back-after-a-restore` | After a restore, revoking a lost station makes a boat's head shrink, and undoes its settled corrections | fixes | [Fixed](bugs/way-back-after-a-restore.md) | `TestRevoke_OfAStationThatARestoreLacksMovesNoHead` |
| `way-back-doubles-commits` | After the way back, originals settle beside their copies: a deleted record and a removed field come back, the field with no conflict | fixes | [Fixed](bugs/way-back-doubles-commits.md) | `TestRevoke_OriginalsSettleAfterTheWayBack` |
| `way-back-drops-swapped-commits` | The way back from a revoked station's root silently drops a current member's commits that the boat carried ashore | fixes | [Fixed](bugs/way-back-drops-swapped-commits.md) | `TestRevoke_ABoatLeavesTheRootOfStationsThatDidNotKnow` |
| `way-back-forgets-order-of-edits` | If the correcting boat takes the way back first, its corrections are undone: a removed field comes back with no conflict | fixes | [Fixed](bugs/way-back-forgets-order-of-edits.md) | `TestRevoke_TheWayBackKeepsTheOrderOfCorrections` |
| `way-back-undoes-own-corrections` | A boat's corrections of its own work are undone if a boat that it swapped with takes the way back first | fixes | [Fixed](bugs/way-back-undoes-own-corrections.md) | `TestRevoke_TheWayBackKeepsTheOrderOfCorrections` |
| `wiped-station-lists-no-shared-tags` | A station with an empty disk lists no shared tags, with exit 0, before it has caught up | recorder | [Fixed](bugs/wiped-station-lists-no-shared-tags.md) | `TestAwaitCaughtUp_BringsTheSharedTags`, `TestListTags_WaitsUntilCaughtUp` |
| `young-swap-root-is-collected` | The head that a swap made is collected with its older base | fixes | [Partly fixed](bugs/young-swap-root-is-collected.md) | `TestRetention_OfASwapByFileOutlastsTheStationThatWasCalled`, `TestKnownBugTheRootOfASwapIsCollectedWithItsOlderBase` |
| `young-commit-root-is-collected` | The root that a commit returned is collected long before `--retention` has passed, and the commit can't be reverted | operations | [Fixed](bugs/young-commit-root-is-collected.md) | `TestRetention_StartsAgainWhenARootIsBuiltOn` |
| `later-sheet-with-unknown-headings` | A workbook's later sheet of records is left out, if none of its headings is known | files | [Fixed](bugs/later-sheet-with-unknown-headings.md) | `TestOtherTables` |
| `event-misses-older-imports` | `--event` misses records by their higher events, if folder version 5 or earlier imported them | clients | [Open](bugs/event-misses-older-imports.md) | `TestKnownBugAHigherEventMissesOlderImports` |
| `idle-sync-leaves-the-ledger-behind` | After a sync that brought nothing, an import at sea still says to sync first | the importer's tests | [Fixed](bugs/idle-sync-leaves-the-ledger-behind.md) | `TestLedgerIsRebuiltByASyncThatBringsNothing` |
| `copy-waits-for-a-slow-builder` | A custodian waits two minutes for a slow builder, if the partner that has a copy has missed a ping | custody's tests | [Fixed](bugs/copy-waits-for-a-slow-builder.md) | `TestCopyFromASlowBuilderIsTakenFromAPartnerThatSeemsDown` |
| `starved-repair-exits-late` | On an overloaded machine, a `repair` of what is lost for good exits late | custody's tests | [Partly fixed](bugs/starved-repair-exits-late.md) | `TestRepair_EndsInTimeWithWorkBetweenItsWaits`, `TestKnownBugAStarvedRepairExitsLate` |
| `folder-0-does-not-open-on-a-full-disk` | A folder of version 0 can't be upgraded, or read, with no block free | operations | [Open](bugs/folder-0-does-not-open-on-a-full-disk.md) | `TestKnownBugAFolderOfVersion0DoesNotOpenOnAFullDisk` |
| `repair-counts-cached-damage-again` | Each `repair` on a boat counts again the damaged chunks that it had only cached | checker | [Open](bugs/repair-counts-cached-damage-again.md) | `TestKnownBugRepairCountsCachedDamageAgain` |
| `notes-pile-up-in-shared-memory` | Notes of folders that are gone stay in `/dev/shm` for three weeks, which matters only on a machine that runs the tests | stress | [Open](bugs/leads-on-disks-and-files.md) | None: it is only a matter of speed |
| `a-test-erases-all-restart-markers` | A test with a false clock removes the restart markers and writers' notes of all other tests on the machine | `make test` | [Fixed](bugs/a-test-erases-all-restart-markers.md) | `TestAPeerThatDatesItsCommitsAheadLeavesOthersNotes` |
| `a-boat-that-left-early` | A starved boat leaves a sound station before it has pinged it | `make test` | [Fixed](bugs/a-boat-that-left-early.md) | `TestABoatThatStoodStillStaysWithItsStation` |
| `clean-retirements-end-fresh` | Witnesses that retire together all exit 0, and then no sync is fresh | operations | [Fixed](bugs/clean-retirements-end-fresh.md) | `TestWitnessesThatRetireTogetherLeaveSyncsFresh` |
| `get-calls-a-retained-root-collected` | `get` calls a merged root collected that another peer retains | `make test` | [Fixed](bugs/get-calls-a-retained-root-collected.md) | `TestMerge_ThatWasCollectedHereIsGotFromAStationThatSettledIt` |
| `redone-record-has-only-its-id` | Redoing a put left a record with only its id | edits | [Fixed](bugs/redone-record-has-only-its-id.md) | `TestRedo_BringsTheValuesBack` |
| `two-restorations-empty-the-record` | A record that two members removed and brought back had only its id | edits | [Fixed](bugs/two-restorations-empty-the-record.md) | `TestRedo_BringsTheValuesBack` |
| `undone-put-revives-reverted-edit` | Undoing a put brought back a field that another member had reverted | edits | [Fixed](bugs/undone-put-revives-reverted-edit.md) | `TestListedHistories`, `TestUndo_OfAPutBesideRevertsOfWhatItReplaced` |
| `pending-line-loses-its-scope` | A line of `pending` could delete more than its edit had | edits | [Fixed](bugs/pending-line-loses-its-scope.md) | `TestPending_ListsNoLineThatDeletesMoreThanItsEdit` |
| `update-removes-fields-unasked` | An update removed other members' fields without asking | edits | [Fixed](bugs/update-removes-fields-unasked.md) | `TestUpdate_AsksBeforeRemovingOthersFields` |
| `redo-leaves-fields-unlisted` | A redo beside a narrower row leaves fields undone, and lists nothing | the oracle | [Fixed](bugs/redo-leaves-fields-unlisted.md) | `TestSequences` |
| `revert-at-sea-empties-classification` | A revert of a classification at sea removes nearly all of it | fixes | [Fixed](bugs/revert-at-sea-empties-classification.md) | `TestTaxaAreRevertedWholeOrNotAtAll` |
| `upgrade-at-sea-ends-kept-queries` | After an upgrade at sea, a kept query exits 3 if the delete of a corrected row is pending | fixes | [Open](bugs/upgrade-at-sea-ends-kept-queries.md) | `TestKnownBugAnOldDeleteEndsKeptQueriesAtSea` |
| `one-of-two-reverts-vanishes` | If two members revert one put, a patch that has seen either revert has no conflict with the other's removal | edits | [Fixed](bugs/one-of-two-reverts-vanishes.md) | `TestListedHistories` |
| `import-between-two-deletes` | An import between two deletes of its record is not undone | edits | [Fixed](bugs/import-between-two-deletes.md) | `TestListedHistories` |
| `thin-sequencer-blames-another` | Calls wait for as long as the sequencer has a thin link, if it blames another station | the checker | [Fixed, probably](bugs/thin-sequencer-blames-another.md) | `TestSymptoms_chokedSequencerThatHasBlamedAnother` |
| `benched-sequencer-keeps-the-lead` | Calls can wait for as long as the sequencer has a thin link, though it has benched itself | the checker | [Fixed](bugs/benched-sequencer-keeps-the-lead.md) | `TestElection_PutsAFitStationBeforeABenchedSequencer` |
| `original-shows-beside-a-pending-put` | A rescued row's original shows beside a pending put, until that settles | the oracle | [Fixed](bugs/original-shows-beside-a-pending-put.md) | `TestSequences` |
| `revert-deletes-an-old-record-with-no-fields` | A revert deletes an earlier build's record that has only its id | the oracle | [Fixed](bugs/revert-deletes-an-old-record-with-no-fields.md) | `TestSequences` |
| `dry-run-downloads-the-atlas` | With one custodian up, a dry run downloads the atlas | fixes | [Fixed](bugs/dry-run-downloads-the-atlas.md) | `TestADryRunFetchesNoRecordsFromALoneCustodian` |
| `date-range-equals-every-range-of-its-start` | An interval equals every date with its start | fixes | [Fixed](bugs/date-range-equals-every-range-of-its-start.md) | `TestCondition_equality` |
| `upgraded-polygon-gives-a-part` | A polygon kept by an earlier build gives a part | fixes | [Fixed](bugs/upgraded-polygon-gives-a-part.md) | `TestAreaKeptWithoutMargin` |
| `placeholder-family-gives-a-part` | A placeholder passes for a family | fixes | [Fixed](bugs/placeholder-family-gives-a-part.md) | `TestUnclassifiedTaxon_isWholeOrRefused` |
| `stale-rank-makes-a-genus-a-family` | A stale `taxonRank` makes a genus a family | fixes | [Fixed](bugs/stale-rank-makes-a-genus-a-family.md) | `TestUnclassifiedTaxon_isWholeOrRefused` |
| `genus-is-refused-as-a-higher-taxon` | The genus Pimephales is refused as an order | fixes | [Fixed](bugs/genus-is-refused-as-a-higher-taxon.md) | `TestUnclassifiedTaxon_isWholeOrRefused` |
| `filled-down-kingdom-makes-a-cycle` | A kingdom that is filled down to the root makes a cycle | fixes | [Fixed](bugs/filled-down-kingdom-makes-a-cycle.md) | `TestRead_rows_without_parents` |
| `classification-without-genera-gives-a-part` | A classification that ends at families gives a part | fixes | [Fixed](bugs/classification-without-genera-gives-a-part.md) | `TestClassification_withoutGenera` |
| `classification-with-some-genera` | A classification with only some of a family's genera gives a part | fixes | [Fixed](unjudged.md) | `TestClassification_withSomeGenera`, `TestTaxon_countsWhatNothingPlaces` |
| `later-classification-of-old-build-is-ignored` | An earlier build's classification loses to an older one | fixes | [Open](bugs/later-classification-of-old-build-is-ignored.md) | `TestKnownBugAnEarlierBuildsLaterClassificationLoses` |
| `unranked-name-passes-for-a-genus` | A higher name whose rank nothing shows passes for a genus | fixes | [Partly fixed](whole-taxa.md#what-is-left) | `TestUnclassifiedTaxon_isWholeOrRefused`, `TestKnownBugAHigherNameWithNoSignOfItsRankPassesForAGenus` |
| `lone-shifted-record-in-a-lacked-margin` | At sea, an area kept without its margin misses a lone record on another datum | fixes | [Fixed](bugs/upgraded-polygon-gives-a-part.md) | `TestAreaKeptWithoutMargin` |
| `polygon-without-margin-is-measured-as-aboard` | At sea, a dry run calls a polygon aboard whose query exits 3 | fixes | [Fixed](bugs/polygon-without-margin-is-measured-as-aboard.md) | `TestAreaKeptWithoutMargin_isAboardOnlyIfItsQueryWorks` |
| `unknown-datum-is-not-shifted` | A polygon misses a record on an unknown datum near its edge | fixes | [Fixed](unjudged.md) | `TestArea_countsUnknownDatumsAtItsEdge` |
| `own-taxa-end-kept-search` | A boat's own pending classification ends its kept search at sea | fixes | [Open](bugs/swapped-taxa-end-kept-search.md) | `TestKnownBugABoatsOwnPendingTaxaEndItsKeptSearch` |
| `bycatch-sheet-is-joined-as-events` | A workbook's later sheet of catches is joined as events: a herring gets a porpoise's sex and count, and the porpoise is no record | fixes | [Fixed](bugs/bycatch-sheet-is-joined-as-events.md) | `TestOtherTables` |
| `closed-stderr-hides-a-commit` | A write with 2>&1 into a pipe that has closed dies of SIGPIPE (141) after its commit is saved (minor) | fixes | [Fixed](bugs/closed-stderr-hides-a-commit.md) | `TestAWriteOutlivesTheReaderOfItsNotes` |
| `collections-starve-all-copies` | Among over 24 stations with a short retention, `all_copies` stays false for minutes of calm, with every copy in place | operations | [Fixed](bugs/collections-starve-all-copies.md) | `TestInventory_ThatIsDueWaitsForNoCollection` |
| `cruise-01-is-taken-for-haul-1` | A parentEventID 01 that has no row of its own is relinked to the unrelated event 1, whose position, remarks and measurements spread to other hauls | fixes | [Fixed](bugs/cruise-01-is-taken-for-haul-1.md) | `TestLinks` |
| `cruise-outline-stops-its-datum` | A cruise's datum ED50 no longer reaches its hauls if the cruise has a footprint, so their positions pass for WGS 84 | fixes | [Fixed](bugs/cruise-outline-stops-its-datum.md) | `TestInherit/datum_of_a_cruise` |
| `depth-in-beside-depth-out-is-inches` | `Depth (in)` beside `Depth (out)` is read as inches: 40 m becomes 1.016, also under `Depth (in) (m)`; and `Depth <ft>` is no longer converted | fixes | [Fixed](bugs/depth-in-beside-depth-out-is-inches.md) | `TestUnitsInHeadings`, `TestUnitsInHeadings_inBesideOut` |
| `doubles-check-misses-older-imports` | A renamed file doubles its records with exit 0 if an older build had imported it, though the new build refuses its own such doubles | fixes | [Fixed](bugs/doubles-check-misses-older-imports.md) | `TestDoubles_OfAnEarlierBuildsImport` |
| `formatted-codes-share-made-ids` | Haul 24-001 of a second workbook replaces the records of haul 23-001, with exit 0, as made ids go by the stored number | fixes | [Fixed](bugs/formatted-codes-share-made-ids.md) | `TestCodesThatDifferOnlyInTheirFormat` |
| `formatted-event-id-loses-its-event` | An eventID 1 that only one of two tables shows as H001 no longer finds its event, so records lose their place and date | fixes | [Fixed](bugs/formatted-event-id-loses-its-event.md) | `TestLinks` |
| `gdal-name-filter-gives-a-part` | GDAL's -where "scientificName='…'" now misses names with a + or in another case, with exit 0, and fails for '' (regression) | fixes | [Fixed](bugs/gdal-name-filter-gives-a-part.md) | `TestGDAL_FindsANameWithAPlus`, `TestGDAL_FindsANameInAnyCase` |
| `metres-shown-as-km-are-multiplied` | A workbook's 1500 m that is shown as `1.5 km` is imported as 1,500,000 m; and a latitude shown as `55.50 degs` becomes text | fixes | [Fixed](bugs/metres-shown-as-km-are-multiplied.md) | `TestNumberFormats` |
| `one-missing-mark-makes-rectangles-numbers` | One -9 among ICES rectangles turns 37E9 into the number 37000000000 again | fixes | [Fixed](bugs/one-missing-mark-makes-rectangles-numbers.md) | `TestRespellNumbers` |
| `page-says-saved-and-sends-nothing` | After a save whose answer was lost, typing the old value back and pressing Save says "Saved." and writes nothing | fixes | [Fixed](bugs/page-says-saved-and-sends-nothing.md) | `web/test/unshown.test.js` |
| `parentless-record-misses-its-new-cruise` | A record that has no parent event, and is moved into a haul, gets no station or cruise: `--event CRUISE` misses it, with exit 0 | fixes | [Fixed](bugs/parentless-record-misses-its-new-cruise.md) | `TestARecordWithNoParentGetsThatOfItsNewEvent` |
| `read-that-waits-loses-its-stale-mark` | A `get` that waits for the link to come back answers from the old head, with no stale mark | the recorded check | [Fixed](bugs/read-that-waits-loses-its-stale-mark.md) | `TestStale_IsOfTheHeadThatWasRead` |
| `rename-blocks-revert-of-move` | After a haul is renamed, the revert of its wrong move to another cruise undoes nothing (regression); and a revert can split a haul from its station | fixes | [Fixed](bugs/rename-blocks-revert-of-move.md) | `TestRevertOfAMove_AfterAChangeOfEvent` |
| `patch-cannot-be-undone-after-its-put` | A patch could not be undone once the put under it had been | checker | [Fixed](bugs/patch-cannot-be-undone-after-its-put.md) | `test/oracle` |
| `record-moved-to-its-own-cruise-makes-a-cycle` | A record that was moved to its own cruise put that cruise under itself | fixes | [Fixed](bugs/record-moved-to-its-own-cruise-makes-a-cycle.md) | `TestAMovedRecordTakesTheEventsAboveItsNewPlace` |
| `upgrade-empties-a-record-that-was-brought-back` | An upgrade empties a record that another member's edit has kept alive | fixes | [Fixed](bugs/upgrade-empties-a-record-that-was-brought-back.md) | `TestUpgradeAtSea_OneRootHasOneAnswer` |
| `revert-keeps-haul-and-undoes-its-cruise` | A revert leaves a record's new haul, and undoes the events above it | clients | [Fixed](bugs/revert-keeps-haul-and-undoes-its-cruise.md) | `TestRevertOfAMove_LeavesAllAboveAnEventThatWasConfirmed` |
| `revert-splits-haul-whose-others-moved` | A revert splits a haul between two cruises, if the haul's other records have moved since | fixes | [Found by reading](bugs/revert-splits-haul-whose-others-moved.md) | `TestRevert_TellsOfSplitEvents`, `TestASplitHaulIsFoundWhenItIsRead` |
| `two-halves-of-a-move-never-revert` | Two members' moves of one haul could not be reverted in any order | fixes | [Fixed](bugs/two-halves-of-a-move-never-revert.md) | `TestRevert_OfConcurrentMovesOfOneHaul` |
| `delete-stays-for-a-namesake-event` | A deleted haul did not come back once its neighbour had moved to a namesake | fixes | [Fixed](bugs/delete-stays-for-a-namesake-event.md) | `TestRevert_KeepsEventsWhole`, `TestRevert_IsWholeThoughTheHaulHasMoved` |
| `barred-revert-keeps-other-fields` | The revert of an import left its wrong counts, to keep a station whole | fixes | [Fixed](bugs/barred-revert-keeps-other-fields.md) | `TestRevert_IsWholeThoughTheHaulHasMoved` |
| `revert-of-one-record-fetches-the-cruise` | A boat's revert of one record downloaded its cruise | fixes | [Fixed](bugs/revert-of-one-record-fetches-the-cruise.md) | `TestRevert_OfOneRecordLeavesItsCruiseAshore` |
| `twice-rescued-import-is-written-again` | The same file contests later corrections, if its import came back by a rescue of a rescue | fixes | [Fixed](bugs/twice-rescued-import-is-written-again.md) | `TestAnImportThatWasRescuedTwiceIsNotWrittenAgain` |
| `moved-fish-gives-haul-anothers-catch` | After a fish was moved, an archive gave its new haul the old haul's catch | fixes | [Fixed](bugs/moved-fish-gives-haul-anothers-catch.md) | `TestArchiveExport_MeasurementsOfAChangedEvent` |
| `revert-at-sea-takes-a-move-for-a-rename` | A revert took a later move to another haul for a rename, and overwrote its station | fixes | [Fixed](bugs/revert-at-sea-takes-a-move-for-a-rename.md) | `TestRevertOfAMove_WaitsForAHaulThatIsNotAboard`, `TestRevertOfAMove_OfTwoHaulsLeavesARecordThatChangedBetweenThem` |
| `undoing-a-put-and-its-delete-revives-a-record` | Undoing a put and then its delete revives a record that had been deleted before both | the oracle | [Fixed](bugs/undoing-a-put-and-its-delete-revives-a-record.md) | `test/oracle` |
| `repair-reorders-around-a-lost-commit` | A repair lost the order of the commits on either side of a second lost one | the oracle | [Fixed](bugs/repair-reorders-around-a-lost-commit.md) | `TestSequences` |
| `undone-delete-wakes-an-undone-row` | Undoing a delete brings back the values of an undone row | the oracle | [Fixed](bugs/undone-delete-wakes-an-undone-row.md) | `TestRevert_OfADeleteWakesNoOtherUndoneRow` |
| `undone-put-contests-a-redone-row` | An undone put leaves a `_deleted` conflict in a row that was redone meanwhile | the oracle | [Fixed](bugs/undone-put-contests-a-redone-row.md) | The history `undone_put_beside_a_redo` |
| `undone-rows-are-misjudged` | An undone row is misjudged beside an old record, or another undone row | the oracle | [Fixed](bugs/undone-rows-are-misjudged.md) | The sequences that start `row_undone_at_sea` |
| `ask-skips-a-rescued-revert` | A rescued revert deleted many records of others without asking | edits | [Fixed](bugs/ask-skips-a-rescued-revert.md) | `TestRescue_AsksBeforeARevertDeletesOthersRecords` |
| `sync-after-failed-count-omits-a-conflict` | After a sync that couldn't count, the next left out a conflict of the meantime | edits | [Fixed](bugs/sync-after-failed-count-omits-a-conflict.md) | `TestASyncAfterAFailedCountHasTheConflictsOfTheMeantime` |
| `rescue-refuses-a-message-not-in-utf8` | A long message that is not UTF-8 makes a rescue's file unusable | edits | [Fixed](bugs/rescue-refuses-a-message-not-in-utf8.md) | `TestRescue_OfALongMessageThatIsNotUTF8` |
| `collected-head-gives-missing-chunk` | On a collected head, writes and `keep` exit 3 for a missing chunk | edits | [Fixed](bugs/collected-head-gives-missing-chunk.md) | `TestCollectedHead_CommandsSayToSync` |
| `pending-calls-a-live-record-deleted` | `pending` shows a live record as deleted | recorder | [Fixed](bugs/pending-calls-a-live-record-deleted.md) | `TestPending_OfADeletedRowThatLivesOn` |
| `revert-misjudges-a-forked-writer` | A revert takes a value as replaced by a commit that had seen only another branch of its writer | the oracle | [Fixed](bugs/revert-misjudges-a-forked-writer.md) | `test/oracle` |
| `patch-of-a-haul-number-downloads-the-atlas` | A patch of `eventID` downloads every survey's haul of that name | fixes | [Fixed](bugs/patch-of-a-haul-number-downloads-the-atlas.md) | `TestAMove_InAKeptDataSetNeedsNoOther` |
| `revert-to-sibling-haul-keeps-others-cruise` | A revert puts a record in its old haul and another cruise | fixes | [Fixed](bugs/revert-to-sibling-haul-keeps-others-cruise.md) | `TestRevertOfAMove_AfterAChangeOfParent` |
| `renamed-haul-gives-its-measurements-to-each-fish` | After a haul is renamed, an archive gives its measurements to each occurrence | fixes | [Fixed](bugs/renamed-haul-gives-its-measurements-to-each-fish.md) | `TestArchiveExport_MeasurementsOfAChangedEvent` |
| `sync-omits-conflict-of-revived-record` | A sync doesn't report the conflict of a record that its revert has brought back | the oracle | [Fixed](bugs/sync-omits-conflict-of-revived-record.md) | `test/oracle` |
| `parentless-record-keeps-the-losing-cruise` | A record with no parent keeps the cruise of a move that was rejected | fixes | [Fixed](bugs/parentless-record-keeps-the-losing-cruise.md) | `TestARecordWithNoParentLosesThatOfARejectedMove` |
| `move-to-a-haul-ashore-keeps-its-parent` | At sea, a record that is moved to a haul which is not aboard keeps its parent | fixes | [Fixed](bugs/move-to-a-haul-ashore-keeps-its-parent.md) | `TestAMoveAtSea` |
| `record-moved-to-a-cruise-drags-it-under-its-old-one` | A record that is moved to a top event stays under its old cruise | fixes | [Fixed](bugs/record-moved-to-a-cruise-drags-it-under-its-old-one.md) | `TestAMovedRecordTakesTheEventsAboveItsNewPlace` |
| `flat-record-joins-a-strangers-cruise` | Correcting a record's haul puts it under an unrelated survey's cruise | fixes | [Fixed](bugs/flat-record-joins-a-strangers-cruise.md) | `TestAMove_AmongSurveysThatNameNoDataSet` |
| `retire-forgets-built-on` | After retire exits 0, a young commit's root is collected early and the commit can't be reverted | fixes | [Fixed](bugs/retire-forgets-built-on.md) | `TestRetire_HandsOnWhichRootsWereBuiltOn` |
| `rescue-revert-undoes-the-wrong-member` | Undoing a rescue undoes the current member's work, if its folder had not heard of the revocation | operations | [Fixed](bugs/rescue-revert-undoes-the-wrong-member.md) | `TestRescue_FromAFolderThatHasNotHeardOfTheRevocation` |
| `rescue-after-restore-never-commits` | After a restore of all stations, a rescue exits 3 at any timeout | operations | [Fixed](bugs/rescue-after-restore-never-commits.md) | `TestRescue_OnRootsWhoseCommitsHaveComeBackWithoutThem` |
| `undone-rescue-is-skipped` | After the revert of a rescue, the same file exits 0 and brings nothing back | fixes | [Fixed](bugs/undone-rescue-is-skipped.md) | `TestRescue_AfterItsRevert`, `TestRescue_NamesTheRevertsThatKeepItsCommitsUndone` |
| `redone-rescue-is-cut-by-a-kill` | A kill left a part of a file whose earlier rescues had been reverted | fixes | [Fixed](bugs/redone-rescue-is-cut-by-a-kill.md) | `TestRescue_OfNewCommitsUndoesNoRevert` |
| `carriers-file-brings-back-reverted-edits` | A carrier's file brought back a revoked boat's reverted edits | fixes | [Fixed](bugs/carriers-file-brings-back-reverted-edits.md) | `TestRescue_OfNewCommitsUndoesNoRevert` |
| `second-redo-revives-a-deleted-record` | A later file revived the record that it deleted | fixes | [Fixed](bugs/second-redo-revives-a-deleted-record.md) | `TestRescue_OfNewCommitsUndoesNoRevert` |
| `redone-rescue-drops-records-in-silence` | A reverted rescue's file left out records whose haul had moved | fixes | [Fixed](bugs/redone-rescue-drops-records-in-silence.md) | `TestRescue_AfterItsRevert` |
| `undone-edit-hides-the-reverted-rescue` | An undone edit hides the revert of a rescue | fixes | [Fixed](bugs/undone-edit-hides-the-reverted-rescue.md) | `TestRescue_NamesTheRevertsThatKeepItsCommitsUndone` |
| `sync-waits-a-timeout-per-lost-root` | After a restore, `sync` waits 15 s for each lost root under a tag | operations | [Fixed](bugs/sync-waits-a-timeout-per-lost-root.md) | `TestRestore_lostRootsAreNotSoughtOneByOne` |
| `remade-tag-stands-on-a-remade-root` | After a restore, a query on a station keeps later tagged roots from coming back | operations | [Fixed](bugs/remade-tag-stands-on-a-remade-root.md) | `TestRestore_noRootIsRemadeOverAnotherThatWas` |
| `remade-shared-tag-dies-with-its-member` | A shared tag that a boat brought back after a restore is collected once that boat is revoked | operations | [Fixed](bugs/remade-shared-tag-dies-with-its-member.md) | `TestRestore_aRemadeSharedTagOutlivesItsClaim` |
| `undone-rescue-erases-carried-commits` | Undoing a rescue erases a current member's work that the folder carried | recorder | [Fixed](bugs/undone-rescue-erases-carried-commits.md) | `TestRescue_ThatIsUndoneLeavesACurrentMembersWork` |
| `undone-rescue-keeps-revoked-boats-deletes` | Undoing a rescue leaves the revoked boat's edits of a current one's records, if the two had swapped both ways (regression) | fixes | [Fixed](bugs/undone-rescue-keeps-revoked-boats-deletes.md) | `TestRescue_IsUndoneAfterSwapsBothWays` |
| `earlier-rescue-is-undone-with-carried-commits` | Undoing a rescue that an earlier build printed or committed erases a current member's work that the folder carried | fixes | [Fixed](bugs/earlier-rescue-is-undone-with-carried-commits.md) | `TestRescue_ThatDoesNotTellOfCarriedCommitsIsUndoneOnlyAnyway` |
| `rescue-omits-carried-commits-on-a-newer-root` | A rescue leaves out the commits that the folder carries for a boat with a newer root | fixes | [Fixed](bugs/rescue-omits-carried-commits-on-a-newer-root.md) | `TestRescue_OfWhatIsCarriedOnANewerRoot` |
| `retire-exits-0-without-last-commits` | `retire` exits 0 while commits that the station has confirmed are on no other | operations | [Fixed](bugs/retire-exits-0-without-last-commits.md) | `TestRetire_ConfirmsNothingMore` |
| `same-archive-after-upgrade-undoes-corrections` | After the upgrade, importing the very same archive brings back deleted records and covers corrected names and positions | fixes | [Fixed](bugs/same-archive-after-upgrade-undoes-corrections.md) | `TestMending`, `TestARowCarriesTheReadingOfFolderVersion8` |
| `stale-rescuer-doubles-settled-commits` | A rescue by a boat that had swapped with the revoked one copies commits that have long settled: deleted records and reverted values come back (regression) | fixes | [Fixed](bugs/stale-rescuer-doubles-settled-commits.md) | `TestRescue_ByAHolderThatHasNotSyncedCopiesNothingSettled` |
| `stalled-log-stops-the-fleet` | If the reader of the sequencer's log stalls, nothing settles anywhere, nobody takes over, and every `sync` ignores its `--timeout` | operations | [Fixed](bugs/stalled-log-stops-the-fleet.md) | `TestServeLog_DoesNotWaitForItsReader` |
| `degrees-with-a-letter-are-rounded` | `55.1234567N` was rounded to six decimals | the page | [Fixed](bugs/degrees-with-a-letter-are-rounded.md) | `TestDegrees_keepTheirDigits`, `TestRespellPositions` |
| `export-widens-permissions` | An export made a private file readable by all | leads | [Fixed](bugs/export-widens-permissions.md) | `TestReplaceFile_KeepsItsPermissions` |
| `failed-lookup-keeps-the-service-down` | A failed lookup of `--api`'s name kept the service down | review | [Fixed](bugs/failed-lookup-keeps-the-service-down.md) | `TestCheckAddress_AFailedLookupIsNoBadInput` |
| `folder-import-follows-links` | An import of a folder followed links out of it | leads | [Fixed](bugs/folder-import-follows-links.md) | `TestFolder_followsNoLinkOutOfIt` |
| `forked-ledger-skips-a-row` | After its writer of imports has forked, a boat takes a changed row as unchanged | the oracle | [Fixed](bugs/forked-ledger-skips-a-row.md) | `TestImport_AfterItsWriterHasForked` |
| `import-ends-revert-of-redone-row` | An import ends another member's revert in silence, if that member had redone the row | the oracle | [Fixed](bugs/import-ends-revert-of-redone-row.md) | `TestImport_ContestsTheRevertOfAPinnedRow` |
| `reinstall-leaves-a-station-off` | Removing the Debian package and installing it again left the station off, and `policy-rc.d` was ignored | leads | [Fixed](bugs/reinstall-leaves-a-station-off.md) | `TestDebianScripts` |
| `last-station-can-be-revoked` | The last station could be revoked from a boat's folder | leads | [Fixed](bugs/last-station-can-be-revoked.md) | `TestRevoke_RefusesTheLastStation` |
| `full-disk-cannot-reach-folder-10` | With no block free, a folder of version 9 or less could not be opened by version 10 | tests | [Fixed](bugs/full-disk-cannot-reach-folder-10.md) | `TestAnOlderFolderIsMarkedOnADiskWithNoFreeBlock` |
| `join-from-stdin-refuses-wrapped-token` | `join -` refused a token that a mail had wrapped | guards | [Fixed](bugs/join-from-stdin-refuses-wrapped-token.md) | `TestJoin_ReadsItsTokenFromStdin` |
| `boat-on-second-address-is-not-found` | A boat that listened on its interface's second address was not found on the LAN | guards | [Fixed](bugs/boat-on-second-address-is-not-found.md) | `TestAnnounce_NamesTheAddressThatIsListenedOn` |
| `revoked-station-shuts-out-its-joiners-at-sea` | Revoking a station made boats at sea refuse honest members that had joined there | guards | [Fixed](bugs/revoked-station-shuts-out-its-joiners-at-sea.md) | `TestABoatAtSea_ServesAMemberWhoseStationWasRevokedSince` |
| `no-room-passes-for-bad-input` | Running out of files or space on opening a file exited 2 | disks | [Fixed](bugs/leads-on-disks-and-files.md) | `TestADiskWithNoInodeFreeIsNoBadInput` |
| `old-backup-blocks-status` | After an old backup is copied over a boat's folder, `status` exits 3 until a sync | disks | [Fixed](bugs/old-backup-blocks-status.md) | `TestStatusOnceAnOldBackupIsCopiedOverAJournal` |
| `pending-writers-take-quadratic-disk` | If every command is a new writer, the disk grows with their square | disks | [Open](bugs/leads-on-disks-and-files.md) | `TestKnownBugTheDiskOfPendingWritersGrowsWithTheirSquare` |
| `new-row-hides-a-narrow-sheet` | One whole new row let a narrow sheet strip its records | leads | [Fixed](bugs/new-row-hides-a-narrow-sheet.md) | `TestSheetOfFewColumns/beside_a_whole_new_row` |
| `one-workbook-for-events-and-measurements` | A workbook's sheet of events was taken for its measurements | leads | [Fixed](bugs/one-workbook-for-events-and-measurements.md) | `TestOtherTables_areJoinedAndChangeNoID` |
| `page-cuts-a-box-at-180` | The page cut a box at 180° | the page | [Fixed](bugs/page-cuts-a-box-at-180.md) | `web/test/map.test.js`, `parts.test.js` |
| `respelt-export-dates-stay-text` | A respelt export's dates stayed text | files | [Fixed](bugs/respelt-export-dates-stay-text.md) | `TestRespellDates`, `TestRespellDates_ofAnUntouchedExport` |
| `revert-of-both-rescues-leaves-edits` | Reverting a rescue and its repetition leaves the first one's edits | fixes | [Fixed](bugs/revert-of-both-rescues-leaves-edits.md) | `TestRevert_OfARescueAndItsRepetition` |
| `carried-commits-outlast-the-way-back` | After a way back, other boats carry commits that can never settle | fixes | [Fixed](bugs/carried-commits-outlast-the-way-back.md) | `TestRevoke_CarriedCommitsGoOnceTheirCopiesHaveSettled` |
| `download-beside-keep-says-no-station` | On a slow link, a download beside a running Keep fails with "no station … is in reach", under "Station in reach" | fixes | [Fixed](bugs/download-beside-keep-says-no-station.md) | `TestBacklog` |
| `failed-fetch-loses-its-notice` | The page erases the only notice that "Sync and fetch this search" or Keep has failed, so the boat sails without its area | fixes | [Fixed](bugs/failed-fetch-loses-its-notice.md) | `web/test/link.test.js` |
| `history-omits-commits-under-a-rescued-copy` | `history` left out an original that settled after its rescued copy was corrected | recorder | [Fixed](bugs/history-omits-commits-under-a-rescued-copy.md) | `TestHistory_ListsAnOriginalThatSettlesAfterItsCopyWasCorrected` |
| `dry-run-says-it-may-have-committed` | A dry run whose serving peer was lost exited 1, and said that it may have committed | recorder | [Fixed](bugs/dry-run-says-it-may-have-committed.md) | `TestADryRunOnAStoppedPeerIsUnreachable` |
| `ticket-is-forgotten` | After a restart, the outcome of a true ticket was 404 | documents | [Fixed](bugs/ticket-is-forgotten.md) | `TestTicket` |
| `keep-is-refused-on-a-slow-link` | The page refused Keep while a slow link was coming up | fixes | [Fixed](bugs/keep-is-refused-on-a-slow-link.md) | `web/test/link.test.js` |
| `dial-leaves-an-upload-no-time` | On a long, thin link, a `sync` with a short timeout exited 3 while it was uploading | fixes | [Fixed](bugs/dial-leaves-an-upload-no-time.md) | `TestASlowDialLeavesAnUploadTimeForItsFirstStep`, `TestAnUploadOnAThinLinkOutlastsAShortTimeout` |
| `sync-now-pushes-out-fetched-area` | After "Sync and fetch this search", eight presses of "Sync now" on other searches make its rows "not aboard" at sea again | fixes | [Fixed](bugs/sync-now-pushes-out-fetched-area.md) | `TestLaterFetchesHideNoFetchedRecord` |
| `filling-station-stops-all-settling` | While the only other station in reach fills or catches up over a thin link, even a sync of one edit exits 3, for minutes (regression) | fixes | [Fixed](bugs/filling-station-stops-all-settling.md) | `TestCallsSettleWhileTheSecondStationFills`, `TestAgreed` |
| `one-suborder-hides-a-shallow-classification` | One suborder, subphylum or tribe with nothing under it makes a classification without genera give a part again, with exit 0 | clients | [Fixed](bugs/one-suborder-hides-a-shallow-classification.md) | `TestClassification_withoutGeneraMayEndInAnyRank` |
| `pandas-json-still-writes-milliseconds` | JSON from pandas still overwrites dates with milliseconds: untouched years, a date that is filled in, 1970-01-01, and an edited time with a fraction | fixes | [Fixed](bugs/pandas-json-still-writes-milliseconds.md) | `TestMillisecondsOfYearsAndEditedDates` |
| `pandas-json-turns-dates-into-numbers` | An export that pandas saves as JSON has all its untouched dates overwritten with milliseconds | clients | [Fixed](bugs/pandas-json-turns-dates-into-numbers.md) | `TestDatesThatAProgramHasMadeMillisecondsInJSON` |
| `second-opinion-times-out-on-thin-link` | Between two sound stations on 256 kbit/s, a second opinion is given up while the link is busy, and a sync of 5,000 edits exits 3 (regression) | fixes | [Fixed](bugs/second-opinion-times-out-on-thin-link.md) | `TestAgreed/the_only_other_is_queued` |
| `section-hides-a-shallow-classification` | One section, subsection, cohort or clade with nothing under it still makes a classification without genera give a part, with exit 0 | fixes | [Fixed](bugs/section-hides-a-shallow-classification.md) | `TestClassification_withoutGeneraMayEndInAnyRank` |
| `accepted-loss-must-be-accepted-again` | After `repair --accept-loss`, a returning boat ends `fresh` for the fleet again if witnesses have joined or one was wiped since (regression) | fixes | [Fixed](bugs/accepted-loss-must-be-accepted-again.md) | `TestDisksThatWereRolledBackAreShownUpByABoat` |
| `lost-side-root-ends-fresh-for-all` | A boat with a never-fresh root of a lost site ends `fresh` for the whole fleet, with nothing lost, if the stations once had a power cut (regression) | fixes | [Fixed](bugs/lost-side-root-ends-fresh-for-all.md) | `TestARootOfRetiredStationsIsNoProofOfARollback` |
| `new-stations-root-is-refused-at-sea` | At sea a neighbour's true root is refused if a station that joined since the reader's last call signed it (regression, plain use) | fixes | [Fixed](bugs/new-stations-root-is-refused-at-sea.md) | `TestANeighboursRootIsReadThoughItsStationIsNewToTheReader` |
| `proof-of-rollback-is-dropped` | A boat's proof that the stations' disks went back is thrown away if one station is down during its call, so a stale root stays `fresh` | fixes | [Fixed](bugs/proof-of-rollback-is-dropped.md) | `TestDisksThatWereRolledBackAreShownUpWhileAStationIsDown` |
| `tagged-root-is-unknown-at-sea` | A boat can't read a root that it has tagged and fetched whole once no station is in reach, unless that root was once its head | fixes | [Fixed](bugs/tagged-root-is-unknown-at-sea.md) | `TestABoatFindsItsTaggedRootAtSea` |
| `stand-in-keeps-only-a-part` | A stand-in that confirmed a segment kept only a part of it | fixes | [Fixed](bugs/stand-in-keeps-only-a-part.md) | `TestNewSegmentsGetASecondCopyWhileTwoOfTheirCustodiansAreDown` |
| `linked-backup-empties-the-ballast` | After a backup by hard links, a peer with a full disk can neither `release` nor `gc` | fixes | [Fixed](bugs/linked-backup-empties-the-ballast.md) | `TestBallast_ThatABackupSharesIsMadeAnew` |
| `maker-cannot-read-its-late-commit` | After a voyage longer than `--retention`, a boat is told that its own fresh commit's root is collected, while other peers read it | fixes | [Fixed](bugs/maker-cannot-read-its-late-commit.md) | `TestCommitOnACollectedRoot_IsReadByItsBoat`, `TestCommitOnACollectedRoot_IsReadByItsBoatAfterGC` |
| `neighbours-commit-root-is-unreadable` | At sea a boat can't read the root of a neighbour's commit if the neighbour left port later, though it reads that commit's base (plain use) | fixes | [Fixed](bugs/neighbours-commit-root-is-unreadable.md) | `TestANeighboursCommitOnANewerRootIsReadAtSea`, `TestANeighboursSwapOnANewerRootIsReadAtSea` |
| `late-tag-makes-a-collected-root-known` | In port, a query of a late tag waits before it says collected, and another boat's tag of that root exits 1 but is saved (regression) | fixes | [Fixed](bugs/late-tag-makes-a-collected-root-known.md) | `TestALateTagDoesNotMakeACollectedRootKnown` |
| `short-silence-dooms-a-read-at-sea` | At sea, a read of a neighbour's commit exits 3 if the boat with its base's commits is silent for 5 s (regression) | fixes | [Fixed](bugs/short-silence-dooms-a-read-at-sea.md) | `TestNeighboursCommit_IsReadAfterAShortSilence`, `TestNeighboursCommit_IsReadAfterAVainSearch` |
| `each-read-of-a-neighbours-root-waits` | Once a neighbour has gone, each read of its commit's root takes 2 s, though all is aboard (regression) | fixes | [Fixed](bugs/each-read-of-a-neighbours-root-waits.md) | `TestNeighboursCommit_IsReadAgainWithoutAsking` |
| `paused-neighbour-hides-the-others` | At sea, one paused neighbour makes reads of a healthy neighbour's commits exit 3 | fixes | [Fixed](bugs/paused-neighbour-hides-the-others.md) | `TestNeighboursCommit_IsReadPastASilentNeighbour` |
| `neighbours-patch-is-still-unreadable` | At sea, the root of a neighbour's patch exits 3 if that boat left port later and keeps only a species or a box | fixes | [Open](bugs/neighbours-patch-is-still-unreadable.md) | `TestKnownBugANeighboursPatchOnANewerRootCannotBeReadAtSea` |
| `sheet-move-keeps-old-cruise` | A sheet moves a record to another haul, and leaves it in its old cruise | clients | [Fixed](bugs/sheet-move-keeps-old-cruise.md) | `TestUpdateOfEvents/moved_among_imported_records` |
| `fread-doubles-quotes` | An export that has been through R's data.table turns every list into broken text | clients | [Fixed](bugs/fread-doubles-quotes.md) | `TestUpdateColumn/doubled_quotes` |
| `pandas-parquet-adds-geometry` | A GeoParquet export that pandas has saved gives every record a field `geometry` | clients | [Fixed](bugs/pandas-parquet-adds-geometry.md) | `TestUpdateFromParquetThatHasLostItsMetadata` |
| `readr-makes-numbers-of-codes` | An export that has been through readr has `3700` written over the rectangle `37F2` | clients | [Fixed](bugs/readr-makes-numbers-of-codes.md) | `TestUpdateColumn/exponents_in_readr` |
| `gdal-makes-female-zero` | An export whose types GDAL has guessed has `0` written over `F` and `no` | clients | [Fixed](bugs/gdal-makes-female-zero.md) | `TestUpdateColumn/words_made_bits` |
| `one-edit-drops-the-mended-dates` | One cell edited from `yes` to `true` keeps a typed sheet's mended dates from being written | fixes | [Fixed](bugs/one-edit-drops-the-mended-dates.md) | `TestASheetThatIsTypedMendsSpellingsBesideARecodedCell` |
| `undeclared-geometry-overwrites-positions` | An update from Parquet with an undeclared geometry in metres overwrites positions | fixes | [Fixed](bugs/undeclared-geometry-overwrites-positions.md) | `TestUpdateFromParquetWithAGeometryOfItsOwn` |
| `sheet-move-to-a-colleagues-haul` | A sheet moves a record to another member's haul, and leaves it in its old cruise | fixes | [Fixed](bugs/sheet-move-to-a-colleagues-haul.md) | `TestAMove_ByAnExportToAnotherMembersHaulIsInDoubt` |
| `edited-cells-keep-the-programs-damage` | An edited cell keeps the quotes that data.table has doubled, or the `0` that GDAL has made of `no` | fixes | [Fixed](bugs/edited-cells-keep-the-programs-damage.md) | `TestUpdateColumn/an_edit_made_a_bit` |
| `rewriter-stores-after-a-failed-check` | A chunk that was made of a damaged one is stored, if its writer is flushed after the error | store | [Fixed](bugs/rewriter-stores-after-a-failed-check.md) | `TestRewriter/stores_nothing_after_a_failed_check` |
| `query-aboard-fails-while-shore-is-partly-down` | A synced search by a classified taxon exits 3 while the custodians of other records are down | fixes | [Fixed](bugs/query-aboard-fails-while-shore-is-partly-down.md) | `TestSearchCheck_DoesWithoutWhatIsOutOfReachInPort` |
| `synced-event-query-moves-megabytes` | Each query of a synced cruise with many events moved megabytes | fixes | [Fixed](bugs/synced-event-query-moves-megabytes.md) | None: its cause was undone |
| `event-count-times-out-on-thin-link` | On a thin link, a count by event exited 3 | fixes | [Fixed](bugs/event-count-times-out-on-thin-link.md) | None: its cause was undone |
| `namesake-station-refuses-a-whole-cruise` | Another table's station of the same name had a search by event refused | fixes | [Fixed](bugs/namesake-station-refuses-a-whole-cruise.md) | None: its cause was undone |
| `two-reverts-bar-each-other` | If the older of two moves of a record is reverted first, each revert can leave that record for the other | fixes | [Fixed](bugs/two-reverts-bar-each-other.md) | `TestRevert_OfTwoMovesOldestFirst` |
| `rescue-waits-out-its-timeout` | While most witnesses are down, a rescue of several authors waits out its timeout before it succeeds | fixes | [Open](bugs/rescue-waits-out-its-timeout.md) | `TestKnownBugARescueOfTwoAuthorsWaitsOutItsTimeout` |
| `small-store-cannot-gc` | `gc` exits 1 on a full disk if the store is under about 1 MiB | recorder | [Open](bugs/small-store-cannot-gc.md) | `TestKnownBugASmallStoreCannotCollectOnAFullDisk` |
| `full-disk-stops-query-by-shared-tag` | With no byte free, a small boat's query at a shared tag that is new to it exits 1 | recorder | [Open](bugs/full-disk-stops-query-by-shared-tag.md) | None: the one that was tried didn't show it every time |
| `grown-file-is-refused-at-sea` | At sea, a file whose old import was rescued is refused, though nobody reverted that | fixes | [Open](bugs/grown-file-is-refused-at-sea.md) | None: the refusal is meant |

## The page
All were found by the tests of the page, at `d98252e2`.

| Fault | What goes wrong | State | Test |
|---|---|---|---|
| P1 | A correction whose answer was lost is sent again, and no Undo takes both back | [Fixed](bugs/page-sends-a-correction-twice.md) | `web/test/unshown.test.js` |
| P2 | The form's Save ends a pending import's conflict unasked | [Fixed](bugs/record-hides-its-conflict.md) | `TestConflictsOfAPendingImport`, `web/test/unshown.test.js` |
| P3 | Correct all ends a conflict whose other value it never showed | [Fixed](bugs/update-ends-unshown-conflict.md) | `TestUpdateReplacesOnlyTheValueThatIsShown`, `TestUpdateWritesNothingWhereNothingChanges` |
| P4 | At sea, a preview with one new row doesn't count the changed ones | [Fixed](bugs/dry-run-at-sea-omits-counts.md) | `TestImportCountsWhatItCanCompare` |
| P5 | A save goes to another atlas that is served at the same address | [Fixed](bugs/page-saves-to-another-atlas.md) | `TestAnotherAtlasIsRefused`, `web/test/tabs.test.js` |
| P6 | At sea, Correct all offers an Undo of newly imported rows, which is then refused | [Fixed](bugs/edit-of-a-new-record-waits-for-port.md) | `web/test/corrections.test.js` |
| P7 | Cancel closes Correct all, and the records change all the same | [Fixed](bugs/page-sends-a-correction-twice.md) | `web/test/unshown.test.js` |
| P8 | A coordinate that is typed as `003.1234567` or `55.1234567N` is rounded to six decimals | [Fixed](bugs/page-rounds-typed-degrees.md) | `web/test/searches.test.js` |
| P9 | Correct all takes a value of only spaces | [Fixed](bugs/page-sends-a-correction-twice.md) | `web/test/unshown.test.js` |
| P10 | A file that has changed since its preview gives "Tidewater is not answering" | [Fixed](bugs/changed-file-blames-the-peer.md) | `web/test/importer.test.js` |
| P11 | A save after a lost answer closes the form without a word | [Fixed](bugs/page-sends-a-correction-twice.md) | `web/test/unshown.test.js` |
| P12 | The undone value of a bulk change that raced another edit stays on show | [Fixed](exact-edits.md) | `web/test/corrections.test.js` |
| P13 | After Reset at sea, the old box's count, map, table and download pass for "Anywhere" | [Fixed](bugs/reset-at-sea-keeps-the-old-search.md) | `web/test/searches.test.js` |
| P14 | A paused station stays "Online" for over a minute, and Save freezes | [Fixed](bugs/paused-peer-stays-green.md) | `web/test/link.test.js` |
| P15 | After a date is changed, the old answer stays under the new form, and Download saves it | [Fixed](bugs/old-answer-under-a-new-form.md) | `web/test/searches.test.js` |
| P16 | The condition `depth > 50` gives "0 records", with no warning that there is no such field | [Fixed](bugs/page-doubts-no-field.md) | `web/test/searches.test.js` |
| P17 | A search for a data set by the title or id that Reports shows finds nothing | [Fixed](bugs/data-set-not-found-by-its-title.md) | `web/test/searches.test.js` |
| P18 | A map whose data is out of reach is nearly empty, and not marked as incomplete | [Fixed](bugs/map-out-of-reach-is-unmarked.md) | `web/test/link.test.js` |
| P19 | After a sort has failed, its arrow stands over unsorted rows | [Fixed](bugs/failed-sort-keeps-its-arrow.md) | `web/test/searches.test.js` |
| P20 | After "Sync and fetch this search", rows that are in the table are "Not aboard" at sea | [Fixed](bugs/fetched-rows-are-not-aboard.md) | `TestFetchedRecordsAreReadByIDAtSea`, `web/test/link.test.js` |
| P21 | With a station down, Members gives an older last call | [Fixed](bugs/members-gives-an-old-last-call.md) | `TestMembers_HasTheCallsOfAStationThatIsDown` |
| P22 | Show more during a change of search leaves a script error, and an earlier download still arrives | [Fixed](bugs/show-more-during-a-search.md) | `web/test/searches.test.js` |
| P23 | Offline, a download or keep of a search that isn't aboard gives no sign for up to 32 s | [Fixed](bugs/keep-at-sea-gives-no-sign.md) | `web/test/link.test.js` |
| P24 | A link with a range of depths traps the Back button | [Fixed](bugs/link-traps-the-back-button.md) | `web/test/searches.test.js` |
| P25 | "No station is in reach" stays after coming into port, and a revoked boat's notice is garbled | [Fixed](bugs/notice-outlives-its-cause.md) | `web/test/link.test.js` |
| P26 | Revoke is offered without an API token, and then refused | [Fixed](bugs/revoke-is-offered-without-a-token.md) | `web/test/manager.test.js` |
| P27 | A box that ends on 180° has two counts, by the copy of the world that it is drawn on | [Fixed](bugs/box-on-180-has-two-counts.md) | `web/test/searches.test.js` |

## From the documents, the journal and the tests
These were compiled by reading `d98252e2`. An open one that has no test has not been reproduced since.

| Id | What goes wrong | State | Test |
|---|---|---|---|
| K1 | See `second-table-replaces-first` | [Partly fixed](bugs/second-table-replaces-first.md) | `TestSecondTable`, `shared_ids.txtar`, `TestImport_ListsTheRowsThatItReplaces` |
| K2 | See `narrow-sheet-strips-fields` | [Fixed](bugs/narrow-sheet-strips-fields.md) | `TestSheetThatLacksAColumn`, `TestColumnsThatNoRowFills` |
| K3 | See `put-removal-vanishes` | [Fixed](bugs/put-removal-vanishes.md) | `TestExactEdits`, `test/editcheck` |
| K4 | See `update-writes-rounded-cells` | [Fixed](bugs/update-writes-rounded-cells.md) | `TestUpdateColumn/rounded`, `TestUpdateColumn/seconds_cut` |
| K5 | See `update-drops-meant-edit` | [Fixed](bugs/update-drops-meant-edit.md) | `TestUpdateColumn/zeros_kept_elsewhere` |
| K6 | See `revert-brings-back-removed-field` | [Fixed](bugs/revert-brings-back-removed-field.md) | `TestUndo/put_beside_anothers_removal` |
| K7 | See `restored-folder-skips-rows` | [Partly fixed](bugs/restored-folder-skips-rows.md) | `TestImportInARestoredFolder`, `TestImport_InAFolderThatABackupWasCopiedOver`, `TestImport_InAnImageAfterARebootIsNamedByTheNextSync` |
| K8 | A commit that was given up arrives later by another boat, and what later commits had replaced comes back as conflicts | [Partly fixed](limits-of-recovery.md#a-commit-that-was-given-up-settles-by-way-of-another-boat) | `TestKnownBugACommitThatWasGivenUpSettlesByWayOfAnotherBoat` |
| K9 | For up to 2 s after another atlas is served at its address, an open page saves to that other atlas | [Fixed](bugs/page-saves-to-another-atlas.md) | `TestAnotherAtlasIsRefused`, `web/test/tabs.test.js` |
| K10 | A tagged root is collected although a copy of the folder still has the tag, if the original removes it and the copy stays away for a retention period | [Open](limits-of-recovery.md#a-tag-lapses-for-a-copy-that-has-never-called) | `TestKnownBugATagLapsesForACopyThatHasNeverCalled` |
| K11 | A disk image, or a folder copied before folder version 3, passes for the original | [Partly fixed](bugs/disk-image-removes-a-tag.md) | `TestTag_OutlastsItsRemovalByAnImageOnceBothHaveCalled`, `TestKnownBugADiskImageRemovesItsOriginalsTag` |
| K12 | See `merge-root-needs-its-station` | [Partly fixed](bugs/merge-root-needs-its-station.md) | `TestMerge_OutlivesThePeerThatMadeIt`, `TestMerge_AtSeaIsToldAtTheNextCall` |
| K13 | A `merge` of both branches of a fork needs the peer that made it, even if it is tagged | [Fixed](bugs/merge-of-a-fork-needs-its-peer.md) | `TestMerge_OfAForkOutlivesThePeerThatMadeIt` |
| K14 | After all stations are restored, a root that was tagged since the backup can never be read, even if boats bring back all its commits | [Partly fixed](bugs/restore-leaves-dead-tags.md) | `TestRestore_aTaggedRootIsMadeAgain`, `TestRestore_aTaggedRootWithManyEditsIsMadeAgainByItsTag`, `TestKnownBugALostTaggedRootWithAForkIsNotMadeAgain` |
| K15 | On a full disk, `gc` drops the kept data under a sector that gives read errors | [Fixed](bugs/gc-drops-kept-data-under-later-bad-sectors.md) | `TestBadSector_OnAFullDiskCostsNoKeptData` |
| K16 | Under a second bad sector, `gc` drops the kept data that came since the first failed, on any disk | [Fixed](bugs/gc-drops-kept-data-under-later-bad-sectors.md) | `TestBadSector_ASecondOneCostsNoNewerData` |
| K17 | A backup from before folder version 4 doesn't learn of the imports that such a build made later | [Fixed](bugs/old-backup-misses-an-edited-import.md) | `TestOldLog_ThatABackupMayBeBehindOnIsCheckedOnceInPort` |
| K18 | See `revert-ends-conflict-with-null` | [Fixed](bugs/revert-ends-conflict-with-null.md) | `test/editcheck`, `TestUndo/choice_against_a_puts_removal` |
| K19 | Of two names that are given to a member apart, the later can lose in silence. The same for tags is fixed | Partly fixed | `TestOfManyThatShareOneNameAtOnceJustOneGetsIt` |
| K20 | See `revoke-strands-swapped-commits` | [Fixed](bugs/revoke-strands-swapped-commits.md) | `TestRevoke_SetsAsideWhatOthersHold` |
| K21 | See `lone-coordinates-are-mixed` | [Fixed](bugs/lone-coordinates-are-mixed.md) | `TestCommitsOfOneCoordinateEachAreAConflict`, `TestExactEdits` |
| K22 | See `unclassified-taxon-gives-a-part` | [Fixed](bugs/unclassified-taxon-gives-a-part.md) | `TestUnclassifiedTaxon_isWholeOrRefused` |
| K23 | An area is compared with unshifted coordinates, so it misses records on other datums near its edge | [Fixed](bugs/area-misses-other-datums.md) | `TestPolygon_otherDatumNearItsEdge` |
| K24 | See `bbox-ends-at-180` | [Fixed](bugs/bbox-ends-at-180.md) | `TestBox_beyond180` |
| K25 | See `later-sheet-passes-for-notes` | [Fixed](bugs/later-sheet-passes-for-notes.md) | `TestLaterSheetsWithoutHeadings`, `TestOtherTables` |
| K26 | A table with unknown headings in another folder of a zip is not read, nor an `.xls`, `.xlsb` or `.ods` whose first 16 MiB show no known heading | [Fixed](bugs/table-in-another-folder-left-out.md) | `TestOtherTables`, `TestContainers` |
| K27 | See `statistics-become-records` | [Partly fixed](bugs/statistics-become-records.md) | `TestStatistics`, `TestKnownBugAStatisticThatLooksLikeAnyRowIsARecord` |
| K28 | See `descriptions-become-a-record` | [Fixed](bugs/descriptions-become-a-record.md) | `TestDescriptions` |
| K29 | See `split-row-becomes-two-records` | [Fixed](bugs/split-row-becomes-two-records.md) | `TestSplitRows_amongShortOnes` |
| K30 | See `depth-at-3-nm-is-converted` | [Fixed](bugs/depth-at-3-nm-is-converted.md) | `TestUnitsInHeadings` |
| K31 | `12.345` in a table with commas and points is read as a decimal, though it may be thousands, unless a later cell of its column has a decimal comma | [Fixed](bugs/count-with-a-point-is-a-fraction.md) | `TestRespellNumbers` |
| K32 | See `geojson-line-is-dropped` | [Fixed](bugs/geojson-line-is-dropped.md) | `TestFeatureGeometry` |
| K33 | See `species-with-year-means-genus` | [Fixed](bugs/species-with-year-means-genus.md) | `TestTaxon_is_never_widened`, `TestAuthorshipIsLeftOutInAnyCase` |
| K34 | See `diff-compares-json-escapes` | [Fixed](bugs/diff-compares-json-escapes.md) | `TestDiff_otherEscapes` |
| K35 | `history` in JSON showed a withdrawn import as a delete | Fixed before | None |
| K36 | See `pending-lists-settled-records` | [Fixed](bugs/pending-lists-settled-records.md) | `TestPending_LeavesOutASettledCommitThatAFileBringsBack` |
| K37 | See `undone-import-leaves-a-stump` | [Fixed](bugs/undone-import-leaves-a-stump.md) | `test/editcheck` |
| K38 | Needless conflicts: after importing over an undone put or an undone rescued copy; after two members import different columns; after import, `--replace`, revert and redo, when the same file overrides a later patch and revives a deleted record | [Partly fixed](bugs/unchanged-rows-were-in-doubt.md) | `TestUndoingAnOlderBuildsEditLeavesARowKnown` |
| K39 | Undoing your own edit by an earlier version has an unchanged row imported again, or the file refused (oracle seeds 5172, 5231, 92216) | [Fixed](bugs/unchanged-rows-were-in-doubt.md) | `TestUndoingAnOlderBuildsEditLeavesARowKnown` |
| K40 | A revert that an earlier build made of a rescued copy of an import stays unknown to the ledger, so the same file leaves its rows out | [Fixed](bugs/old-revert-of-a-copy.md) | `TestImport_AfterAnEarlierBuildsRevertOfACopy` |
| K41 | Rows that another member imported with folder version 1 are doubled, if their ids were made of their event's date | [Fixed](bugs/anothers-old-rows-are-doubled.md) | `TestOldID_OfAnotherMembersImport`, `TestOldID_OutOfReach` |
| K42 | A value remembers only 256 writers that imported over it | [Fixed: it is a conflict](exact-edits.md) | `TestImportBeyondTheHidersIsAConflict` |
| K43 | An archive's uncommon extensions leave as a column of JSON, and a parent event's fields leave in its children | [Fixed](bugs/archive-leaves-in-another-shape.md) | `TestOutline` |
| K44 | A commit that exited 1 on a failing disk is there after a reboot | Open | `TestKnownBugAFailedCommitComesBackIfTheDiskTakesNoMoreWrites` |
| K45 | A `tag` whose timeout is spent exits 0 though no station has heard of it, and prints no warning | [Fixed](bugs/tag-is-unclaimed-in-silence.md) | `unreachable.txtar` |
| K46 | A first station whose whole machine goes back to before any other joined takes itself for the only one | [Open](limits-of-freshness.md#whole-machines-that-go-back) | `TestKnownBugAFounderWhoseWholeMachineIsRestoredTakesItselfForAlone` |
| K47 | All stations of an earlier, smaller fleet take themselves for the whole, if each whole machine goes back | [Open](limits-of-freshness.md#whole-machines-that-go-back) | `TestKnownBugStationsWhoseWholeMachinesAreRestoredTakeThemselvesForTheFleet` |
| K48 | If the disks of all witnesses that have a root go back block by block, a `sync` is `fresh` without that root | [Partly fixed](bugs/forgotten-root-goes-unnoticed.md) | `TestDisksThatWereRolledBackAreShownUpByABoat`, `TestKnownBugRollingBackTheDisksOfAllThatHaveARootMakesAStaleOneFresh` |
| K49 | Among five witnesses or fewer, one that is resumed from a snapshot of its memory passes for current, and a stale `sync` is `fresh` | [Partly fixed](bugs/forgotten-root-goes-unnoticed.md) | `TestAWitnessResumedWithItsMemoryIsShownUpByABoat`, `TestKnownBugAWitnessResumedWithItsMemoryPassesForCurrent` |
| K50 | A faulty station that alters an entry after its sums are taken publishes a wrong root | [Fixed](bugs/faulty-station-makes-a-wrong-root.md) | `TestFaultyStation` |
| K51 | A count or an unindexed filter goes by one station's word if it is the only custodian up, or by two that sign the same false answer | [Fixed](bugs/count-rests-on-one-station.md) | `TestALyingStation_whoseFellowsAreDown` |
| K52 | `all_copies` is true, and the checkpoint passes, with copies that are wrong and not yet checked | [Partly fixed](bugs/unchecked-copies-count.md) | `TestCheckShare_WaitsForUncheckedCopies`, `TestIdleCheck_Frames/a_lone_early_delta` |
| K53 | A manual boat's first `status` after its link has broken says `online` | [Fixed](bugs/manual-boat-online-after-a-break.md) | `TestAManualBoatIsOfflineOnceItsLinkHasBroken` |
| K54 | A hostile station makes a wrong root, by sending well-formed rows or segments that its commits don't have | [Fixed](the-seal.md) | `TestAHostileStationPutsNoWrongRootToTheVote` |
| K55 | A hostile station answers a boat's call with a wrong root, and the boat reads false records | [Fixed](the-seal.md) | `TestABoatRefusesTheRootThatAHostileStationAnswers` |
| K56 | Any member can make up a root, with true commits over false records | [Fixed](bugs/made-up-root-is-read.md) | `TestMadeUpRoot` |
| K57 | A station is believed when it says that it has a copy, that a root is fresh, how many conflicts a sync has, or which commits a `log` or `history` has | [Partly fixed](bugs/a-station-is-believed.md) | `TestABoatDoesNotBelieveAHostileStationThatARootIsFresh`, `TestKnownBugABoatBelievesAHostileStationThatASyncHasNoConflicts` |
| K58 | A revoked member reads at a station that was away during the revocation, until that station reaches one that knows | [Partly fixed](bugs/revocation-that-has-not-arrived.md) | `TestRevoke_HoldsAtAStationThatHasJustComeBack`; the rest is a proved limit, `TestKnownBugAStationThatMissedARevocationLetsThatBoatRead` |
| K59 | A boat at sea serves a member that was revoked since it sailed | [Open](bugs/revocation-that-has-not-arrived.md) | A proved limit: `TestKnownBugABoatAtSeaServesAMemberThatWasRevokedSince` |
| K60 | A used token passes at a boat that has not called since, which serves the thief and may pass its commits on | [Partly fixed](bugs/used-token-passes-at-sea.md) | `TestABoatThatSailedBeforeATokenWasUsed_ServesOnlyItsFirstMember`, `TestKnownBugAStationThatMissedAStationsJoinServesItsThief` |
| K61 | A hostile station that is first in line takes the lead, and delays each call by 7 s or keeps all commits from settling | [Fixed](deposing.md) | `TestASequencerThatDoesNothingIsReplaced` |
| K62 | A hundred members' requests, or a few for many huge leaves, take a peer past 700 MiB. So do as many honest large uploads to a slow disk | [Partly fixed](bugs/uploads-and-unread-answers-fill-memory.md) | `TestUploadQueue`, `TestHundredsOfMembersRequestsThatWaitForTheirEndsDoNotFillAStationsMemory`, `TestCrowd_AFewMembersDoNotRunHundredsOfRequests`, `TestCrowd_ManyMembersDoNotRunHundredsOfRequests` |
| K63 | With three or five witnesses, a hostile station and those that it has misled give a shared tag a second root | [Open](limits-of-freshness.md#a-hostile-station-that-misleads-witnesses) | `TestKnownBugAHostileStationAndOneThatItMisleadsGiveATagASecondRoot` |
| K64 | A hostile station splits the witnesses evenly over a shared tag | [Open](limits-of-freshness.md#a-hostile-station-that-misleads-witnesses) | `TestKnownBugWitnessesThatAreEvenlySplitOverATagNeverAgree` |
| K65 | A hostile station draws a search out for a few timeouts a segment, by reporting false progress, while no two honest custodians are in reach | [Fixed](bugs/each-stage-waits-for-silent-stations.md) | `TestARelaysMadeUpStepsRenewNoTimeout` |
| K66 | Stations that name a root and never deliver it keep another from catching up: ten cost it over 20 s | [Fixed](bugs/liars-delay-catching-up.md) | `TestHearing_behindStationsThatNeverDeliver` |
| K67 | There are no quotas on what a member writes, tags or asks | [Open](bugs/there-are-no-quotas.md) | `TestKnownBugABoatWinsEveryConflictByItsDates` |
| K68 | On loopback with no token, every account of the machine is the peer's user | [Fixed](bugs/other-accounts-use-the-api.md) | `TestAPI_ServesOnlyItsOwnAccountWithoutAToken`, `TestToken_IsNotInTheProcessList`, `TestToken_IsNotRepeated` |
| K69 | A stranger who forges source addresses keeps boats from finding each other, and mDNS answers amplify 30 times | [Fixed](bugs/forged-mdns-hides-and-amplifies.md) | `TestAStrangersAnnouncementsHideNoNeighbour`, `TestAnnounce_AmplifiesNoFlood` |
| K70 | On 250 stations a paused sequencer cost 48 s (12 s the time before), and under steady load no large call got its root for a minute | [Open: not reproduced](bugs/waits-that-remain-after-a-loss.md) | None |
| K71 | In the rehearsal of K70, `verify --all-copies` exited 3 | [Open: probably no bug](bugs/waits-that-remain-after-a-loss.md) | None |
| K72 | All stations stop making copies for three minutes or more, after one is wiped just as a split heals (campaign seed 100040) | [Fixed](bugs/copies-that-stood-still.md) | `TestCopier_givesUpOnLostTopsAtTheFirstReplayThatFails`, `TestScenarios/held-back-replays` |
| K73 | The checkpoint did not reach the head, in a test that ran for 133 s, after one of eight stations refused its top nodes | [Fixed, probably](bugs/lag-never-ends.md) | `TestLag` |
| K74 | After a power cut of all stations, a new witness that most didn't see join, and that doesn't answer, stops all calls and reads | [Fixed](bugs/a-station-that-nobody-saw-join.md#the-fix) | `TestAStationThatNobodySawJoinStopsNobodyAfterAPowerCut` |
| K75 | A station whose clock jumps forward by over 30 s, or whose machine sleeps as long, stops answering while too many others are down | [Fixed](bugs/clock-jump-stops-a-station.md) | `TestAJumpOfTheClockWhileAnotherStationIsDown` |
| K76 | From 40 stations on, a tenth can hold all four copies of a segment: 1.2% at 250, where it happened, and about 4% at 1,000 | [Open: no fix is possible](bugs/waits-that-remain-after-a-loss.md) | `TestKnownBugATenthOfFortyStationsCanHoldAllFourCopies` |
| K77 | While all copies of some segments were down among 250 stations, no small call settled for 44 s | [Fixed, probably](bugs/calls-wait-for-others-lost-segments.md) | `TestScenarios/stepping-aside` |
| K78 | While all copies of some segments are down, small calls that need them hold up the others, as their epoch is halved again and again | [Fixed](bugs/calls-wait-for-others-lost-segments.md) | `TestGroupDown_smallCallsAreHeldTogether` |
| K79 | While a segment is lost for good, a large call that doesn't need it waits behind those that do, 20 s for each half, and may exit 3 | [Fixed](bugs/calls-wait-for-others-lost-segments.md) | `TestScenarios/lost-for-good` |
| K80 | Among hundreds of one-core stations, a fault in a burst doubles the calls' time | [Partly fixed](bugs/waits-that-remain-after-a-loss.md) | `TestSlowStation_aBusySpellAmongHundredsCostsNoShare`, `TestKnownBugABusyStationAmongHundredsIsReplaced` |
| K81 | 250 stations settle about 90 large calls a minute, and more pile up without end | [Open: a matter of speed](bugs/waits-that-remain-after-a-loss.md) | None |
| K82 | See `borrowed-rows-are-closed` | [Fixed](bugs/borrowed-rows-are-closed.md) | `TestJob_HoldsTheRowsThatItHasBorrowed` |
| K83 | A witness's machine was lost during `verify --all-copies` on 250 stations, perhaps for want of memory | [Open: not reproduced](bugs/waits-that-remain-after-a-loss.md) | None |
| K84 | If a fault has left a record wrong in the settled root, every `sync` that edits it exits 3 until `recompute` | [Open](bugs/a-wrong-base-stops-edits.md) | `TestKnownBugAnEditOfARecordThatTheRootHasWrongWaitsForRecompute` |
| K85 | A builder with faulty memory gets a hash wrong | [Fixed](bugs/faulty-station-makes-a-wrong-root.md) | `TestFaultyStation` |
| K86 | `recompute` and a rebuild sort all edits on one station, which "will not do for billions of records". They are the only remedy for K50, K54, K84 and K85 | [Partly fixed](bugs/recompute-needs-one-large-disk.md) | `TestOneWritersManyEditsAreSortedInManyJobs`, `TestRoomToRebuildIsThatOfAStationsPart`, `TestKnownBugARebuildNeedsRoomForEveryEdit` |
| K87 | Stations that are all restored from backups of different times have a head that can't be read | [Open](limits-of-freshness.md#a-head-that-cant-be-read) | `TestKnownBugBackupsThatWereTakenInTurnHaveAHeadThatCannotBeRead` |
| K88 | A station that is cut off doesn't serve a member whose join it missed, if that joined with an older build or at a station that it doesn't list | [Partly fixed](bugs/cut-off-station-refuses-a-member.md) | `TestAStationThatMissedAJoin_AtAStationThatItDoesNotList`; the rest is a proved limit, `TestKnownBugAStationThatMissedAnOlderBuildsJoinLetsThatMemberReadNothingByItself` |
| K89 | Joins that race with one token can split the witnesses, if stations differ on whether the first witness is in reach | [Fixed](bugs/racing-joins-spend-a-token.md) | `TestJoinsThatHaveSplitTheWitnessesHaveOneWinner` |
| K90 | `retire` exits 3 for as long as tags come faster than its calls return | [Fixed](bugs/retire-stalls-on-a-busy-fleet.md) | `TestRetire_EndsWhileTagsKeepComing` |
| K91 | After stations have traded addresses, `sync --peer` refuses a boat that gets such an address, until the process is restarted | [Fixed](bugs/boat-at-a-traded-address-is-refused.md) | `TestATradedAddressIsFreeOnceTheStationsHaveLeftIt`, `TestABoatAtAStationsFormerAddressIsSwappedWith` |
| K92 | `gc` fails if the disk's reserve is used up too, so the peer can't free itself | [Fixed](bugs/no-byte-free-stops-gc-and-release.md) | `TestADiskWhoseReserveIsUsedUpCollects`, `TestWithNoByteFree_ABoatListsHandsOverAndFreesItself` |
| K93 | With no byte free, a boat's `sync` and `release` can fail, so its only copy of commits stays aboard | [Fixed](bugs/no-byte-free-stops-gc-and-release.md) | `TestOutgoing_withNoByteFree`, `TestWithNoByteFree_ABoatListsHandsOverAndFreesItself` |
| K94 | Except on Linux, a full copy-on-write disk opens no folder, even to read | [Partly fixed: not on Windows](one-writer.md) | `TestADiskWithNoRoomToTakeTheLockOpensItsFolderOnce` |
| K95 | With no byte free, `members` fails once there is a new name or shared tag | [Fixed](bugs/no-byte-free-stops-members.md) | `TestMembers_withNoByteFree` |
| K96 | Of three stations, one that is full and one that is down make `members` fail everywhere | [Partly fixed](bugs/no-byte-free-stops-members.md) | `TestMembers_withAFullWitnessAndOneThatIsDown`, `TestKnownBugAStationWithNoByteFreeTakesNoChangedRoster` |
| K97 | Exits come later than the timeout allows in most recorded runs, and were not traced: 30 in the last check, and before it one of 45 s for a timeout of 3 | [Partly fixed](bugs/each-stage-waits-for-silent-stations.md) | `TestKnownBugManyBriefTriesRenewATimeout` |
| K98 | A count or filter on a boat gets a second timeout if its station is cut off: 8 to 9 s for 3 | [Fixed](bugs/each-stage-waits-for-silent-stations.md) | `TestARelaysRepeatedStepsRenewNoTimeout` |
| K99 | A `sync` gets another timeout from work that is done again, when segments are lost for good | [Fixed](bugs/a-second-try-renews-a-timeout.md) | `TestALongSecondTryRenewsNoTimeout` |
| K100 | `history` ends 2 s after its timeout on a station that is cut off, once old roots are collected | [Partly fixed](bugs/own-note-renews-a-history.md) | None |
| K101 | `verify --ashore` and `--all-copies` start again when they lose their station, and end late by the time of the repeated work | [Open](bugs/a-check-repeats-its-work.md) | `TestKnownBugWorkThatACheckRepeatsDoesNotSpendItsTimeout` |
| K102 | A boat's `history` exits 3 if one station freezes during it, with a timeout of about 10 s or less | [Fixed](bugs/history-waits-for-a-frozen-station.md) | `TestABoatsHistoryPassesOverAStationThatFallsSilent` |
| K103 | After one failed epoch, a `sync` may exit 3 just before its commits settle | [Partly fixed](bugs/a-second-try-renews-a-timeout.md) | `TestDoubt` |
| K104 | A write exits 1, and not 3, if the peer that serves its folder is paused | Open | `TestKnownBugAWriteToAStoppedPeerExits1` |
| K105 | With one of five stations paused, every query at a collected root that a boat still kept exited 1, in two fleets | [Fixed](bugs/root-called-collected-while-a-peer-holds-it.md) | `TestCollectedRoot_keptByABoatOfASilentStation` |
| K106 | See `commit-on-collected-root-unreadable` | [Partly fixed](bugs/commit-on-collected-root-unreadable.md) | `TestCommitOnACollectedRoot_IsReadElsewhere`, `TestKnownBugACommitOnACollectedRootCannotBeReverted` |
| K107 | See `search-within-kept-one-fails` | [Partly fixed](bugs/search-within-kept-one-fails.md) | `TestAHaulThatIsNewToAKeptCruiseIsFoundAtSea`, `TestKnownBugAHaulOutsideItsCruisesNumberingIsNotFoundAtSea` |
| K108 | At sea, a search by taxon exits 3 if it meets a pending record whose name the kept part of a large classification lacks | [Partly fixed](bugs/new-name-ends-a-search-by-taxon.md) | `TestAKeptTaxonPlacesANewName`, `TestKnownBugANewNameEndsASearchByTaxonInAKeptArea` |
| K109 | At sea an edit of a new record can't be undone | [Fixed](bugs/edit-of-a-new-record-waits-for-port.md) | `TestRevertAtSea_EditsOfANewRecord` |
| K110 | See `revert-lists-only-1000` | [Fixed](bugs/revert-lists-only-1000.md) | `TestRevertListsAllThatItLeft` |
| K111 | Sound files are refused with exit 2: a sheet of a few columns after its fields were unset, five shapes of CSV, zips with a glossary or a list of species, and an edited record that is too large for one edit, after the ledger is rebuilt | [Partly fixed](bugs/sound-tables-are-refused.md) | `TestOtherTables`, `TestDialects_thatOnlyTheRowsShow`, `TestKnownBugASheetThatLacksAnUnsetColumnIsRefusedAtSea`, `TestLargeRow_afterARestore` |
| K112 | Patches can grow a record beyond 1 MiB, which is more than a put or an import takes | Fixed before | None |
| K113 | The first `history` after a station's start waits for an index of all commits, and a boat exits 3 after two minutes | [Fixed](bugs/history-gives-up-on-a-long-indexing.md) | `TestIDIndex_afterAStart` |
| K114 | A station with hundreds of thousands of segments passes 700 MiB under large calls (871 MiB), and calls take minutes | [Open](bugs/waits-that-remain-after-a-loss.md) | `TestKnownBugAStationsMemoryGrowsWithItsSegments` |
| K115 | A peer with tens of millions of pending edits passes 700 MiB | [Not reproduced](bugs/memory-with-many-pending-edits.md) | None |
| K116 | A restarted station that must hear from all others may fetch one root from hundreds at once | [Fixed](bugs/liars-delay-catching-up.md) | `TestHear_fetchesOneRootOnce` |
| K117 | A query exits 1 on a full disk if it must merge two roots, or spill its answer | [Partly fixed](bugs/full-disk-stops-a-query.md) | `TestAFullDiskReadsTwoRootsAsOne`, `TestSpool_GoesOnElsewhereOnceItsDiskIsFull`, `TestKnownBugADiskWithNoByteFreeCannotReadTwoRootsAsOne` |
| K118 | A restored or moved folder never frees the roots that it had tagged, until its member is revoked | [Open](bugs/copied-folder-gives-up-a-tagged-root.md#attempts-to-break-it) | `TestKnownBugAMovedFolderNeverGivesUpTheRootsThatItHadTagged` |
| K119 | If the sequencer is lost while its standby is too busy to answer, a large epoch is built again from its start | [Fixed](bugs/a-busy-standby-loses-an-epoch.md) | `TestScenarios/starved-standby` |
| K120 | Small calls wait for large ones after a split heals, and 20 s or more when over 2% of 100 or more stations hang | [Open](bugs/waits-that-remain-after-a-loss.md) | `TestKnownBugSmallCallsWaitForMoreThanAnEighthThatHang` |
| K121 | With two custodians down, a new segment that the stand-in misses stays on one disk | [Fixed](bugs/a-stand-in-misses-segments.md) | `TestNewSegmentsGetASecondCopyWhileTwoOfTheirCustodiansAreDown` |
| K122 | The last copy on a manual boat is not found after its link has broken without a reset, until its next command | [Open](bugs/manual-boat-with-a-broken-link.md) | `TestKnownBugAManualBoatWhoseLinkHasBrokenIsNotAskedForALastCopy` |
| K123 | Committing a file of `pending --edits` moves the head, with `--sync manual` too | [Fixed](bugs/rescue-moves-a-manual-head.md) | `TestManualSync_RescueBringsInNoOtherCommits` |
| K124 | A station that was deaf to some peers for 5 s was still benched two minutes later | [Fixed](bugs/a-bench-outlasts-its-cause.md) | `TestBench_endsWithItsCause` |
| K125 | Every search for a lost segment reaches every calling boat: about 4 MB each in an outage of 45 s | [Fixed](bugs/searches-reach-every-boat.md) | `TestSeek_asksABoatOnceForASegmentWhoseCustodiansAreDown` |
| K126 | After a station returns with a head that the others have collected, a read of that root exits 3, and not 1, until its next look | [Fixed](bugs/remnant-is-not-called-collected.md) | `TestAnOldHeadOfWhichOnlyAShareIsLeftIsCalledCollectedBeforeItIsGivenUp` |
| K127 | The brief's stand-in, 1,000 machines with 200 million records, has never run | Open | None |
| K128 | `TestTopNodes/follow_the_vote` failed under the race detector: see K73 | [Partly fixed](bugs/shore-tests-on-a-busy-machine.md) | `TestScenarios/lost-top`, `TestLag` |
| K129 | Its test failed in four busy runs, the last with epochs that kept failing for a lost chunk | [Open: not reproduced](bugs/shore-tests-on-a-busy-machine.md) | `TestSegmentsThatAreLostWithTheSequencerAreReplayed` |
| K130 | Three tests were made to run alone after they had failed | [Partly fixed](bugs/shore-tests-on-a-busy-machine.md) | `TestKnownBugAStarvedRepairExitsLate`, `TestANewSequencerFinishesALargeEpochAndKeepsTheSmallCallsOfTheMeantime`, `TestAStationsRepairOfWhatIsLostForGoodEndsInTime`, `TestAProposalOutlivesAWitnessThatIsWipedDuringTheVote` |
| K131 | A read with a timeout of 1 s exits 3 if the process stands still twice | [Fixed](bugs/tests-of-timeouts-fail-by-chance.md) | `TestOldRootsGoUnlessTaggedOnAnyPeer` |
| K132 | Its test counted two requests for one | [Fixed](bugs/tests-of-timeouts-fail-by-chance.md) | `TestAColdQueryTakesFewRequestsWhateverTheDepth` |
| K133 | Two tests depend on a station that may be starved | [Open: not reproduced](bugs/shore-tests-on-a-busy-machine.md) | `TestARefillDoesNotSearchForTheLogsOfCollectedRoots`, `TestMangledOrdersCrashNoOwner` |
| K134 | One test passes with no margin at 250 stations, and another was given fixed dice | [Partly fixed](bugs/a-busy-standby-loses-an-epoch.md) | `TestSlowStation_costs`, `TestSampleFrames/faulty_source` |
| K135 | New seeds of the oracle of edits fail about once in 50 to 200, and most failures were real bugs | [Partly fixed](edit-check.md) | `test/editcheck` |
| K136 | Never raced: the tests of very many tips, any amount of carried commits, a small call's cost, large fleets and waiting requests | [Partly fixed](bugs/shore-tests-on-a-busy-machine.md) | None |
| K137 | Tests skip without root (real full disks, the LAN, shaped links), QGIS or GDAL. `make test` doesn't fuzz | [Open](promise-checker.md#random-drills) | `TestVary` |
| K138 | The last check's judge excuses too much for a paused process (also for promises 60, 75 and 114), and its check of an idle boat can pass with broken news | [Fixed](promise-checker.md#random-drills) | `TestShortDrills` |

## The 205 rows that were known at `30dd7ed6`
That list was gathered from the documents, the journal and the tests. Its numbers are not those of the table above.
Each row's end was read from the journal and the tests. One without a test was not run again, unless it says so. A row is open if any part of it is.
*No bug* means that it breaks no promise and gives no wrong answer. `TestRowsOfKnownBugs` checks that each row is here, that its tests exist,
and that an open one is in the known issues.

| Fixed | No bug | Proved | Open, with a test that is expected to fail | Open, without one |
|---|---|---|---|---|
| 48 | 17 | 28 | 65 | 47 |

### The rows: lost data
| Row | What went wrong | End | Test |
|---|---|---|---|
| K1 | A second table with the same ids replaces the first | [Fixed](bugs/next-days-table-replaces-the-last.md). One that differs in a few cells and has no other date is [proved](proved-limits.md#tables) | `TestSecondTable`, `TestTablesThatShareIDs` |
| K2 | An old sheet undoes a member's own correction | [Fixed](bugs/old-sheet-undoes-own-correction.md) | `TestUpdate_WithNoRootReplacesOnlyWhatNeverChanged` |
| K3 | In NDJSON, a line drops an earlier one with its id | [Fixed](bugs/ndjson-line-drops-an-earlier-one.md) | `TestImport/numbers_the_lines_of_one_id` |
| K4 | At sea, a restored image leaves out a row | [Fixed](bugs/restored-image-leaves-a-row-out.md): the next `sync` writes it. If an earlier build wrote the row, it only names the import | `TestImport_InAnImageAfterARebootIsNamedByTheNextSync` |
| K5 | An import leaves out a row that is pending on another copy | [Open](what-is-left-of-files.md) | `TestKnownBugAnImportLeavesOutARowThatAnotherCopyHasPending` |
| K6 | The second copy of an export replaces the first | [Fixed](bugs/second-copy-of-an-export-replaces-the-first.md) | `TestUpdate_TellsCopiesOfAnExportApart` |
| K7 | A backup over a boat's folder destroys newer small commits | [Open](disks-what-is-left.md) | `TestKnownBugABackupOverABoatDestroysItsNewerCommits` |
| K8 | A synced drive loses the other copy's commits, tags or kept queries | [Open](disks-what-is-left.md) for a drive that overwrites and keeps no copy, as K7. The rest is [fixed](files-of-another-copy.md) | `TestKnownBugABackupOverABoatDestroysItsNewerCommits`, `TestSyncedDrive_BringsFilesToAnOpenFolder` |
| K9 | A station can claim a copy that it lacks | [Open](bugs/a-station-is-believed.md) | None yet |
| K10 | Two revoked stations go on taking calls | [Proved](bugs/revocation-that-has-not-arrived.md): a revocation that they have not heard of, or ignore, leaves the same call as any split | None |
| K11 | A revocation shuts out commits that are under way | [No bug](revocation.md): promise 26 asks for that, and a rescue brings them in | `TestRevokingStopsAMemberAndTheCommitsThatNobodyBuiltOn` |
| K12 | A commit with no room for its spare has one copy | [Open](disks-what-is-left.md) | `TestKnownBugACommitWithNoRoomForItsSpareDoesNotSurviveDamage` |
| K192 | On a full disk, nothing notes that commits have left | [Fixed](bugs/no-byte-free-keeps-commits-aboard.md) | `TestUnsent_isNotSaidOfWhatLeftAFullDisk` |
| K193 | With a damaged `identity`, carried commits are left out | [Fixed](bugs/damaged-identity-strands-commits.md) | `TestLostIdentity_strandsNoCarriedCommit`, `TestLostIdentity_leavesTheRestOfADamagedJournal` |
| K13 | A copy that never calls loses a tag | [Open](limits-of-recovery.md#a-tag-lapses-for-a-copy-that-has-never-called) | `TestKnownBugATagLapsesForACopyThatHasNeverCalled` |
| K14 | A disk image and its original remove each other's tags | [Open](bugs/disk-image-removes-a-tag.md) | `TestKnownBugADiskImageRemovesItsOriginalsTag` |
| K15 | A copy on `exfat-fuse` passes for its original | [Open](ordinary-refusals.md#a-drive-that-is-mounted-again). It is then an image, as in K14 | `TestKnownBugADiskImageRemovesItsOriginalsTag` |
| K16 | A lost tagged root with a fork is not made again | [Open](bugs/restore-leaves-dead-tags.md#still-open) | `TestKnownBugALostTaggedRootWithAForkIsNotMadeAgain` |
| K17 | After all stations are restored, a tag that only they had is lost | [Proved](bugs/restore-leaves-dead-tags.md): no disk has it. A boat's tag is made again | `TestRestore_aTaggedRootWithManyEditsIsMadeAgainByItsTag` |
| K18 | A head that joins pending commits with others is lost with the witnesses' disks | [Open](bugs/union-needs-its-peer.md) | `TestKnownBugAnUntaggedUnionIsLostWithAllWitnessesDisks` |
| K19 | The head of a swap is collected early | [Open](bugs/young-swap-root-is-collected.md) | `TestKnownBugTheRootOfASwapIsCollectedWithItsOlderBase` |
| K20 | A commit on a collected root can't be tagged or reverted | [Open](bugs/commit-on-collected-root-unreadable.md) | `TestKnownBugACommitOnACollectedRootCannotBeReverted` |
| K21 | A clock that jumps has untagged roots collected early | [No bug](../docs/recovery.md): by promise 25 clocks decide when retention ends. That one [ended an embargo](bugs/a-fast-clock-ends-an-embargo.md) is fixed | `TestAnEmbargoEndsByTwoClocks` |
| K22 | Faulty memory on an only station leaves a root unreadable | [No bug](../docs/promises.md#what-is-not-promised): an only station is not promised to be right. `recompute` mends it | `TestRecomputingMovesTheFleetOffAWrongRoot` |
| K23 | Of two names that are given apart, the later can lose | [Proved](bugs/a-name-from-another-folder-is-lost.md): only clocks can order them | `TestANameThatIsGivenAtSeaReplacesEarlierOnesThatItHasNotHeardOf` |
| K24 | Exports lose digits and measurements | [Open](splits-are-found-by-reading.md#an-archive) for a moved record in an archive. [Digits](bugs/geoparquet-drops-digits.md) and [a cruise's catch](bugs/archive-gives-a-haul-its-cruises-catch.md) are fixed | `TestKnownBugAMovedRecordComesBackFromAnArchiveWithoutItsOldMeasurement`, `TestGeoParquet_KeepsEveryDigit` |
| K25 | Edits of an archive's events are not written | [Fixed](bugs/edit-of-an-archives-event-is-not-written.md): they are refused. Events with no occurrence are counted, and the summary names their option | `TestOutline_AnEditOfAnEventIsRefused` |

### The rows: wrong answers
| Row | What went wrong | End | Test |
|---|---|---|---|
| K26 | `--event` gives a part of a split haul | [Open](bugs/moved-haul-is-found-in-part.md) for a haul that was rewritten. The rest is refused | `TestKnownBugAHaulThatIsRewrittenWithAnotherDateIsFoundInPart` |
| K27 | A family leaves out a genus that the classification lacks | [Proved](what-is-left-of-answers.md#answers). It is counted | `TestTaxon_countsWhatNothingPlaces` |
| K28 | An area misses a record on an unknown datum | [Proved](what-is-left-of-answers.md#answers). It is counted | `TestArea_countsUnknownDatumsAtItsEdge` |
| K29 | A box differs from its polygon | [Fixed](bugs/box-misses-what-the-same-polygon-finds.md) | `TestABoxFindsWhatItsPolygonDoes` |
| K30 | `--species` misses some spellings | [Fixed](bugs/one-name-in-many-spellings.md) | `TestSpecies_isFoundInEverySpelling` |
| K31 | `1.200` is guessed | [Fixed](bugs/depth-with-a-thousands-point-is-guessed.md) | `TestRespellNumbers` |
| K32 | A mended row without an id counts twice | [Open](another-table-or-a-correction.md#a-mended-row-with-a-made-id) if it could be a log's next row. The rest is [fixed](bugs/mended-row-without-an-id-counts-twice.md) | `TestKnownBugALastRowThatIsMendedInTwoThingsCountsTwice`, `TestImport_OfAMendedRowWithoutAnID` |
| K33 | An answer shows one side of a conflict | [No bug](what-is-left-of-answers.md#answers): that is the merge rule, and `conflicts` lists the others | None |
| K34 | `-9` is a position, or a true one is dropped | [Fixed](bugs/missing-position-in-json-is-a-place.md) | `TestMissingCodes` |
| K35 | Units are mixed, and an inherited field is added for each record | [Fixed](bugs/condition-compares-millimetres-with-metres.md). The second is [proved](what-is-left-of-answers.md#answers) | `TestAConditionComparesOnlyValuesOfOneUnit` |
| K36 | Commands count absences, and the page doesn't | [No bug](what-is-left-of-answers.md#answers): the page shows the filter that it adds | None |
| K37 | OBIS's measurements, and NCCSV's zone, direction and end, are ignored | [Fixed](bugs/condition-misses-the-measurements-of-obis-parquet.md) | `TestParquetWithMeasurementsUnderExtensions`, `TestNCCSV` |
| K38 | `--taxon` guesses | [Fixed](bugs/taxon-gives-the-whole-genus.md). Particles are K175 | `TestATaxonIsNeverWidenedToItsGenus` |
| K39 | A killed sync's conflicts go uncounted | [Fixed](bugs/two-last-short-answers.md) | `TestASyncThatIsKilledLeavesAllItsRecordsToTheNext` |
| K194 | A restore of a running station's snapshot passes for a power cut | [Proved](limits-of-freshness.md#a-root-whose-holders-all-go-back-block-by-block), as K178 | `TestKnownBugRollingBackTheDisksOfAllThatHaveARootMakesAStaleOneFresh` |
| K195 | A station whose clock has jumped answers before it has caught up | [Open](../tools/checker/PROMISES.md#known-exceptions) | None yet |
| K40 | Two undos leave the undone value | [Open](laws-of-undoing.md#other-limits-that-were-looked-at) if a put is undone before its patch. [Two undos that are made apart](bugs/two-undos-leave-the-undone-value.md) are fixed | `TestKnownBugUndoingAPutBeforeItsPatchLeavesThePutsValue`, `TestUndo_OfTwoSidesApartKeepsWhatBothReplaced` |
| K41 | A put and its undo leave traces in conflicts | [Open](rows-that-hide.md#what-is-left) | `TestKnownBugAPutAndItsUndoEndAConflict` |
| K42 | A rescued commit on a fork lacks a branch | [Fixed](bugs/new-seeds-of-the-random-histories.md) | `TestARescuedCopyOnAForkIsReverted` |
| K43 | A record keeps only 3 MiB of undone rows | [Proved](rows-that-hide.md#tried-from-outside) | `TestKnownBugAnEditMissesALargeRowThatWasUndoneLongAgo` |
| K44 | An edit can show with the wrong undone row | [Open](rows-that-hide.md#what-is-left) | None yet |
| K45 | Undoing an earlier build's row changes the record under it | [Open](rows-that-hide.md#what-is-left) | `TestKnownBugARowOfAnEarlierBuildLeavesATrace` |
| K46 | An earlier build's revert doesn't pin the field that it empties | [Proved](laws-of-undoing.md#other-limits-that-were-looked-at): the pin would be in that commit's bytes, which can't change | None |
| K47 | After an upgrade, a kept species misses names | [Fixed](bugs/short-pause-gives-a-part-of-a-species.md). What exits 3 instead is K132 | `TestSpecies_withAnAccentThatAnEarlierBuildKeptIsSearchedAtSea` |
| K48 | Records that earlier builds misread stay wrong | [Proved](../CHANGELOG.md): the atlas has the misread values, and not their files. Import those again | None |
| K49 | An old pending import brings back a removed field | [Open](bugs/upgraded-no-wait-undoes-removal.md) | `TestKnownBugAnOldImportThatIsOnlyHandedOverHasNoConflict` |
| K50 | `--event` misses imports of version 5 | [Proved](bugs/event-misses-older-imports.md#what-no-rule-can-tell) | `TestKnownBugAHigherEventMissesOlderImports` |
| K51 | An earlier build's later `taxa import` loses | [Open](bugs/later-classification-of-old-build-is-ignored.md) | `TestKnownBugAnEarlierBuildsLaterClassificationLoses` |
| K52 | A `revert` doesn't bring back an old import's conflict | [Open](bugs/four-known-bugs.md#three-more-from-400-seeds) | `TestKnownBugARevertEndsTheConflictOfAnOldImportWithAnUndonePut` |
| K53 | At sea, a row that is called unchanged revives a deleted record | [Open](bugs/unchanged-import-overrides-corrections.md) | `TestKnownBugARowThatAgreesAtSeaRevivesADeletedRecord` |
| K54 | A value remembers only 256 writers | [No bug](limits-of-edits.md): both values stay, as a listed conflict | None |
| K55 | A record of over 16 MiB shows only its first fields | [No bug](../docs/format.md#crowded-records): the others are listed as conflicts | `TestACrowdedRecordIsSettledListedAndResolved` |
| K56 | At sea, an export lacks the licence under a pending row | [Proved](what-is-left-of-answers.md#answers). It is counted. The data sets of a rescued revert were not tried again | `TestMembers_NamesAStationThatIsDown` |
| K57 | Parts exit 0 | [Fixed](what-is-left-of-answers.md#answers) | `TestRevertAtSea`, `TestASyncWhoseFiltersDataDoesNotComeFailsAndStillSettles`, `TestAHandInSinceACollectedRoot` |
| K58 | QGIS guesses its fields, and a CSV has live formulas | [Open](bugs/qgis-cuts-values.md) for QGIS. [Formulas](bugs/csv-export-has-a-live-formula.md) are fixed | `TestKnownBugQGISCutsATimeAfterTenPlainDays`, `TestCSVExport_StartsNoFormula` |
| K59 | A fault that both sides share makes a wrong root | [No bug](../docs/promises.md#what-is-not-promised): no such fault is known, and `recompute` would mend it | `TestRecomputingMovesTheFleetOffAWrongRoot` |

### The rows: security
| Row | What went wrong | End | Test |
|---|---|---|---|
| K60 | `publish` gives a place away in free text, or by the hauls around it | [Open](../docs/publishing.md#what-it-can-still-give-away) for credits and other hauls. [A record's own fields](bugs/free-text-in-a-kept-field-gives-the-place.md) are fixed | `TestKnownBugTheHaulsAroundAProtectedOneAreExact`, `TestAGeneralizedRecordKeepsOnlyPlainValues` |
| K61 | A misspelt name or a bare genus is published exact | [Fixed](bugs/nearly-named-skate-is-published-exact.md). A record that shows nothing of its taxon or data set can't be told from any other | `TestWhatMayBeTheTaxonIsProtected`, `TestWhatMayBeOfTheDatasetIsWithheld` |
| K62 | `publish` only warns of what it exposes | [Fixed](bugs/publication-points-out-a-protected-haul.md): it refuses | `TestExposureIsRefusedOrTold` |
| K63 | A boat believes its station's conflicts and log | [Open](bugs/a-station-is-believed.md) | `TestKnownBugABoatBelievesAHostileStationThatASyncHasNoConflicts` |
| K65 | One of three witnesses has an old root called `fresh` | [Open](the-seal.md#three-or-five-witnesses) | `TestKnownBugAmongThreeWitnessesAHostileOneCallsAnOldRootFresh` |
| K196 | The remedy counted stations, where witnesses go by sites | [Fixed](one-gate.md#two-shared-witnesses) | `TestStatusSaysWhatTheWitnessesWithstand` |
| K66 | A hostile sequencer uses the ballot of a lost disk | [Open](../docs/threats.md) | None yet |
| K67 | One of three witnesses gives a shared tag two roots | [Open](the-seal.md#three-or-five-witnesses) | `TestKnownBugAHostileStationAndOneThatItMisleadsGiveATagASecondRoot` |
| K68 | One station can delete any shared tag | [Open](../docs/threats.md) | `TestKnownBugOneStationCanDeleteAnothersSharedTag` |
| K69 | A used token makes a second station | [Open](chain-of-warrants.md#what-is-left) | `TestKnownBugAHostileWitnessOfThreeMakesAStationWithOneThatMissedAJoin` |
| K70 | A used token passes at a peer that lists only a hostile station | [Open](../docs/threats.md) | None yet |
| K71 | A used token passes at a boat that sailed earlier | [Open](chain-of-warrants.md#what-is-left) | `TestKnownBugABoatAtSeaServesAThiefOnTheWordOfAStationsThief` |
| K72 | Two hostile stations can make a wrong root | [No bug](../docs/promises.md#what-is-not-promised): the promises are for one | None |
| K73 | A peer that lists one station believes it | [Open](../docs/threats.md) | None yet |
| K74 | A partner of two sequencers can forge an ancestor with 2³³ hashes | [Open](../docs/threats.md) | None yet |
| K75 | Commits have no quota | [Open](bugs/there-are-no-quotas.md) | `TestKnownBugABoatWinsEveryConflictByItsDates` |
| K76 | A boat that forks makes commits dear for ever | [Open](../docs/threats.md) | None yet |
| K77 | A reader can pin roots and load the stations | [Open](../docs/threats.md) | None yet |
| K78 | A station can bias its segments, and have honest ones named | [Open](../docs/threats.md) | None yet |
| K79 | Boats on one network see each other's filters | [No bug](../docs/threats.md#a-hostile-reader): they are members, who may read everything. That `--no-sharing` [showed them too](bugs/no-sharing-shows-filters-at-sea.md) is fixed | None |
| K80 | The API has no TLS, and `--metrics` serves profiles to anyone | [Fixed](bugs/metrics-port-serves-profiles-to-anyone.md) for the profiles. The API is on loopback unless it is told otherwise, and [then needs a proxy](../docs/threats.md#the-machine-and-the-http-api) | `TestProfilesAreOnlyForTheOperator` |
| K81 | The atlas key can't be replaced, and disks are not encrypted | [No bug](../docs/threats.md): neither is promised | None |
| K82 | `revoke` takes an id that nobody has | [Fixed](bugs/revoke-takes-a-mistyped-id.md) | `TestRevoke_OfAnIDThatNobodyHas` |
| K83 | A stranger can jam a LAN, or record traffic | [No bug](../docs/threats.md#a-stranger): no promise says otherwise | None |
| K64 | The threat model says that one station can give a false count | [Fixed](bugs/count-rests-on-one-station.md), and the page is mended | `TestALyingStation_whoseFellowsAreDown` |

### The rows: crashes, hangs and stalls
| Row | What went wrong | End | Test |
|---|---|---|---|
| K84 | A long load on 250 stations stalls, and passes 700 MiB | [Fixed](overload-and-speed.md). [The last load](four-thousand-peers.md) did neither | `TestOverload_rootsKeepComing`, `TestBulkWalk_waitsForMemory` |
| K197 | In that load the checkpoint lags for minutes | [Fixed](bugs/copies-overtake-rows.md) | `TestQueue_KeepsItsRateHoweverManyAsk`, `TestGroup_HowFarItHasCopied` |
| K85 | No root came for 170 s in a load | [Fixed](overload-and-speed.md). The longest gap is 115 s | `TestOverload_rootsKeepComing` |
| K86 | A burst's slowest call misses its target | [Open](overload-and-speed.md#what-stands-in-the-way) | None: only real machines show it |
| K87 | So do its small calls | [Open](overload-and-speed.md#what-stands-in-the-way) | None: only real machines show it |
| K88 | A tenth that lose power cost minutes | [Open](one-budget.md#on-real-machines). It is now half a minute | `TestKnownBugALossOfPowerUnderOverloadPutsRootsFarApart` |
| K89 | After a loss of power everywhere, the witnesses take minutes to catch up | [Open](a-crowd-of-stations.md). The fix has not run at that size | None: only real machines show it |
| K90 | A long queue has stations benched and deposed | [Fixed](long-queues.md). [A few are still benched](four-thousand-peers.md#what-it-showed) | `TestLongQueue_deposesNobody` |
| K91 | 250 stations settle 90 large calls a minute | [Open](rehearsal.md#what-bounds-it) | None: only real machines show it |
| K92 | The last of 3,750 boats waits two minutes for one query | [Open](full-size.md#what-stands-in-the-way) | None: only real machines show it |
| K93 | A tenth of the stations can hold all four copies | [Open](bugs/a-tenth-down-stops-work.md) | `TestKnownBugATenthOfFortyStationsCanHoldAllFourCopies` |
| K94 | A busy station is taken for a lost one | [Open](bugs/waits-that-remain-after-a-loss.md) | `TestKnownBugABusyStationAmongHundredsIsReplaced` |
| K95 | If over an eighth hang, small calls wait | [Open](bugs/waits-that-remain-after-a-loss.md) | `TestKnownBugSmallCallsWaitForMoreThanAnEighthThatHang` |
| K96 | A station with very many segments passes 700 MiB | [Open](many-segments.md#under-large-calls) | `TestKnownBugAStationsMemoryGrowsWithItsSegments` |
| K97 | Nothing has run with 3 billion records | [Open](../docs/scale.md#what-3-billion-records-would-need) | None: only real machines show it |
| K98 | An epoch is built again if one run stays out of reach | [Open](full-size-stall.md). [A late segment](one-budget.md#the-rules) no longer fails one | None: only real machines show it |
| K99 | Among thousands of boats the sequencer once answered nobody for 30 s | [Open](a-crowd-of-stations.md). It has not shown since, and was not traced | None: only real machines show it |
| K100 | A rebuild needs room for every edit | [Open](bugs/recompute-needs-one-large-disk.md) | `TestKnownBugARebuildNeedsRoomForEveryEdit` |
| K101 | A dozen members take a peer to 860 MiB | [Fixed](bugs/uploads-and-unread-answers-fill-memory.md) | `TestCrowd_ManyMembersDoNotRunHundredsOfRequests` |
| K102 | Reading the metrics calls the roll | [Fixed](../docs/running.md) | `TestMetrics_CallNoRoll` |
| K103 | A hostile station that leads stalls calls for minutes | [Open](../docs/threats.md) | None yet |
| K104 | A hostile builder can have epochs fail | [Open](../docs/threats.md) | None yet |
| K105 | A station that is left alone makes no root | [Proved](two-sides.md): it would be a root on one station's word, which promise 54 forbids | `TestALargeCallWaitsAndLosesNothingWhileTheSecondStationCanGetNoSegment` |
| K106 | A deposed sequencer, or a lone deposer, leads alone | [Open](two-sides.md) for a lone deposer. [A deposed sequencer that leads alone](bugs/a-deposed-sequencer-leads-alone.md) is fixed | `TestCrossedDeposals_endInOneSequencer`. What is open has none |
| K107 | Small syncs among overloaded stations had no end for 94 s | [Open](promise-checker.md#what-broke). The likely cause is gone | None: it shows by chance |
| K108 | A lost site or a slow station costs large calls too much | [Open](two-sides.md#faults-that-are-dearer) | `TestKnownBugTwoSidesMakeSomeFaultsDearer` |
| K109 | A lost station holds up calls for 11 s | [Open](bugs/a-loss-costs-more-than-its-targets.md) | `TestKnownBugALossCostsMoreThanItsTargets` |
| K110 | Losing the sequencer's site costs over 10 s | [Open](faults-on-real-machines.md) | None: only real machines show it |
| K111 | Calls wait after a heal, or for a replay | [Open](../tools/checker/PROMISES.md#known-exceptions) | None yet |
| K112 | An edit of a record that the root has wrong exits 3 | [Open](bugs/a-wrong-base-stops-edits.md) | `TestKnownBugAnEditOfARecordThatTheRootHasWrongWaitsForRecompute` |
| K113 | At 2.4 kbit/s, a boat's dials fill its link | [Open](bugs/dials-jam-a-thin-link.md) | None: only the benchmark shows it |
| K114 | `sync --max-bytes` never finishes | [Open](what-a-call-costs.md) if the list of a kept query's matches doesn't fit. [Four other ways](what-a-cut-sync-keeps.md) and [two more](bugs/limited-syncs-that-never-ended.md) are fixed. 20,000 new matches under a limit of 20 kB did not show it, and took 96 syncs | `TestLimitedSyncsFinishARefresh`. What is open has none |
| K115 | While stations fall silent, a command takes several timeouts | [Open](one-timeout-for-a-silent-station.md#still-open) | `TestKnownBugManyBriefTriesRenewATimeout` |
| K116 | A starved `repair` exits late | [Open](bugs/starved-repair-exits-late.md) | `TestKnownBugAStarvedRepairExitsLate` |
| K117 | A rescue of several authors waits out its timeout | [Open](bugs/rescue-waits-out-its-timeout.md) | `TestKnownBugARescueOfTwoAuthorsWaitsOutItsTimeout` |
| K118 | `verify --ashore` starts again, and ends late | [Open](bugs/a-check-repeats-its-work.md) | `TestKnownBugWorkThatACheckRepeatsDoesNotSpendItsTimeout` |
| K119 | A `history` once ended 2 s late | [Open](bugs/own-note-renews-a-history.md). The likely cause is gone | None: it shows by chance |
| K120 | A folder doesn't open if a file can't be read, or both copies have collected | [Fixed](files-of-another-copy.md) for the copies. An unreadable pack [can't be told from a disk that is away](disks-what-is-left.md). Nothing has run on Windows | `TestSyncedDrive_OpensThoughBothCopiesHaveCollected` |

### The rows: other broken promises
| Row | What went wrong | End | Test |
|---|---|---|---|
| K121 | Every station receives every changed top node | [Open](small-vote.md) | `TestKnownBugEveryStationReceivesEveryTopNode` |
| K122 | A join fetches every writer | [Open](aged-boat.md#the-log-of-writers-stays-aboard) | `TestKnownBugAJoinFetchesEveryWriter` |
| K123 | Restarts, first collections and repeated undos grow with age | [Open](repair-passes.md) | None yet |
| K124 | A search with no index reads the whole atlas | [No bug](../docs/filters.md): without an index, any record may match | None |
| K125 | A station checks only a fingerprint of nodes that it built | [Open](../tools/checker/PROMISES.md#known-exceptions) | None yet |
| K126 | A neighbour that hangs hides the others | [Fixed](bugs/paused-neighbour-hides-the-others.md) | `TestNeighboursCommit_IsReadPastASilentNeighbour` |
| K127 | The root of a neighbour's patch can't be read | [Open](bugs/neighbours-patch-is-still-unreadable.md) | `TestKnownBugANeighboursPatchOnANewerRootCannotBeReadAtSea` |
| K198 | Other reads of a neighbour's root exit 3, or wait | [Open](bugs/short-silence-dooms-a-read-at-sea.md) | None: it shows by chance |
| K128 | A new name ends a search by taxon in a kept area | [Open](bugs/new-name-ends-a-search-by-taxon.md#still-open). To keep the classification is a cost, and no proof | `TestKnownBugANewNameEndsASearchByTaxonInAKeptArea` |
| K129 | A boat's own `taxa import` ends its kept search | [Open](bugs/swapped-taxa-end-kept-search.md) | `TestKnownBugABoatsOwnPendingTaxaEndItsKeptSearch` |
| K130 | A boat that keeps only matches can't search for a new genus or haul | [Open](bugs/search-within-kept-one-fails.md#still-open). To keep a digest of all names is a cost, and no proof | `TestKnownBugAHaulOutsideItsCruisesNumberingIsNotFoundAtSea` |
| K131 | A pending delete of version 8 ends kept queries | [Proved](bugs/upgrade-at-sea-ends-kept-queries.md) | `TestKnownBugAnOldDeleteEndsKeptQueriesAtSea` |
| K132 | Kept queries exit 3 after a large row's delete, or an upgrade | [Open](rows-that-hide.md#what-is-left). A large row that had just been imported in port did not show it | None yet |
| K133 | A full cache drops what `sync FILTERS` has fetched | [Fixed](bugs/full-cache-drops-what-sync-fetched.md) | `TestTheDataOfTheLastSyncOutlastsOthersInTheCache` |
| K205 | A record of over 48 MiB can't be exported, nor one of over 16 imported | [Open](what-is-left-of-files.md) | `TestKnownBugARecordOfOver48MiBCannotBeExported` |
| K134 | `revert` undoes nothing once the root before is collected | [Open](../tools/checker/PROMISES.md#known-exceptions) | `TestKnownBugACommandCannotBeRevertedOnceTheRootBeforeItIsCollected` |
| K199 | A read of a collected merge of a fork exits 3, and not 1 | [Open](bugs/collected-merge-exits-3.md). One try, at a station that had been told of the merge, did not show it | None yet |
| K135 | Needless conflicts | [No bug](proved-limits.md#merging): the sides do differ, and both are kept | `TestRootlessSheet_AtSeaKeepsBothAndCountsWhatItCannotJudge` |
| K136 | Some sound input is refused | [Open](bugs/grown-file-is-refused-at-sea.md) for a file whose old import was rescued. The others [could be read two ways](testing-from-outside.md) | `TestSplitRows_amongShortOnes`. What is open has none |
| K137 | On a full disk, a query can't merge two roots | [Open](bugs/full-disk-stops-a-query.md) if they differ much | `TestKnownBugADiskWithNoByteFreeCannotMergeTwoLargeRoots` |
| K138 | On a full disk, a query at a new shared tag exits 1 | [Fixed](bugs/full-disk-stops-query-by-shared-tag.md) | `TestFullDisk_FailsNoRead` |
| K139 | A small store can't collect on a full disk | [Fixed](bugs/small-store-cannot-gc.md) | `TestWithNoByteFree_ASmallStoreCollects` |
| K140 | `gc` fails if another program takes each free byte | [Open](bugs/no-byte-free-stops-gc-and-release.md) | `TestKnownBugAProgramThatTakesEachFreeByteStopsACollection` |
| K141 | A full station takes no changed roster | [Fixed](bugs/no-byte-free-stops-members.md) | `TestWithNoByteFree_AStationTakesAChangedRoster` |
| K142 | A folder of version 0 doesn't open on a full disk | [Fixed](bugs/folder-0-does-not-open-on-a-full-disk.md) | `TestClaim_onAFullDisk` |
| K143 | Pending commands take room by their square | [Open](bugs/leads-on-disks-and-files.md) | `TestKnownBugTheDiskOfPendingWritersGrowsWithTheirSquare` |
| K144 | `sync --dry-run` misses the boat's own edits | [Fixed](bugs/dry-run-misses-own-edits.md) | `TestDryRun_WeighsTheBoatsOwnEditsOfKeptMatches` |
| K200 | `query --dry-run` is no upper bound above 4 million records | [Open](bugs/dry-run-is-no-upper-bound.md) | None yet |
| K145 | Each `repair` counts cached damage again | [Fixed](bugs/repair-counts-cached-damage-again.md) | `TestRepair_CountsCachedDamageOnce` |
| K146 | `make capacity` overstates a station's CPU | [Open](changed-tests.md#a-second-reading-of-the-last-changes) | `TestKnownBugTheModelOverstatesAStationsCPU` |
| K147 | Six lesser exceptions to promises | [Open](../tools/checker/PROMISES.md#known-exceptions) | None yet |
| K148 | A slow link passes for none | [Fixed](one-decision-on-the-link.md) | `TestWithoutATimeoutASlowLinkDoesNotPassForNone` |
| K149 | `all_copies` is never true on a busy shore | [Fixed](bugs/all-copies-is-never-true-on-a-busy-shore.md) | `TestAllCopies_OnABusyShore` |
| K150 | Targets for time and CPU are missed | [Open](one-beat.md#the-targets-again) | None: only real machines show it |
| K151 | Attachments and other features were not built | [No bug](../docs/promises.md#what-is-not-promised): none of them is promised | None |
| K152 | The known issues lack many open bugs | [Fixed](../README.md#known-issues), by this table | `TestKnownIssues`, `TestRowsOfKnownBugs` |

### The rows: tests that failed now and then, or were loosened
| Row | What went wrong | End | Test |
|---|---|---|---|
| K153 | A station answered at a root that the others had collected | [Fixed](bugs/finished-jobs-hold-back-collection.md) | `TestAnOldHeadOfWhichOnlyAShareIsLeftIsCalledCollectedBeforeItIsGivenUp` |
| K154 | Cases of the simulator only log a missed limit | [Open](two-sides.md#faults-that-are-dearer), as K108 | `TestKnownBugTwoSidesMakeSomeFaultsDearer` |
| K155 | A cut site's calls end later than promised | [Open](bugs/a-loss-costs-more-than-its-targets.md), as K109 | `TestKnownBugALossCostsMoreThanItsTargets` |
| K156 | Five tests of known bugs came to ask only for a warning | [Fixed](changed-tests.md#after-30dd7ed6): each is now as its row says, K1, K4, K26, K27 and K28 | `TestSecondTable`, `TestImport_InAnImageAfterARebootIsNamedByTheNextSync` |
| K157 | Promises were weakened to fit | [Open](../tools/checker/PROMISES.md#known-exceptions) for 15, 30, 52 and 54, which keep their exceptions. 99 keeps every line again | None of its own |
| K158 | Random reverts and sheets had no passing outside check | [Fixed](promise-checker.md#the-recorders-other-profiles) | `TestShortDrills` |
| K159 | Five failing runs were put down to the judges | [Open](flaky-tests.md) | None: it shows by chance |
| K201 | The checker's liar hardly tells some lies | [Open](flaky-tests.md) | None: it shows by chance |
| K160 | A few seeds of the simulator in a thousand fail | [Open](flaky-tests.md) | None: it shows by chance |
| K161 | Two tests of the simulator pass by their seeds | [Open](flaky-tests.md) | None: it shows by chance |
| K202 | The tests of a lost sequencer allow more than the targets | [Open](bugs/a-loss-costs-more-than-its-targets.md), as K109 | `TestKnownBugALossCostsMoreThanItsTargets` |
| K162 | New seeds of the random histories fail | [Open](flaky-tests.md) | None: it shows by chance |
| K163 | `bench scale` passes without `all_copies` | [Fixed](changed-tests.md#the-last-reading-after-d3ab02e9) | None. It is the benchmark's own check |
| K164 | A resumed download fetches over a tenth twice | [Open](changed-tests.md#the-last-reading-after-d3ab02e9) | None: it shows by chance |
| K165 | Smaller changes of limits | [Open](changed-tests.md#the-last-reading-after-d3ab02e9). That of congestion is back. The other three stay | `TestKnownBugBenchingCanCostACongestedFleetOverATenth` |
| K166 | Calls don't settle while the second of two stations is full | [Proved](two-sides.md), as K105 | `TestCallsSettleWhileTheSecondStationFills` |
| K167 | `retire` once stood still for 60 s | [Open](flaky-tests.md) | None: it shows by chance |
| K168 | A test of replays failed in four busy runs | [Open](flaky-tests.md) | None: it shows by chance |
| K169 | Five more failed on a busy machine | [Open](flaky-tests.md) | None: it shows by chance |
| K203 | Some tests fail once in 16,384 runs for each writer | [Open](flaky-tests.md) | None: it shows by chance |
| K170 | Some tests skip without root or other programs | [No bug](../CONTRIBUTING.md#running-tests): no skip hides a known bug | None |
| K204 | The journal cites tests that no longer exist | [No bug](README.md): it tells of their time. The cases of the 15 that went with the old import were not run again | None |
| K171 | The last changes had had no outside check | [Fixed](testing-from-outside.md#after-30dd7ed6): they have had several, of publishing too | None |

### The rows: limits that were called proved
| Row | What went wrong | End | Test |
|---|---|---|---|
| K172 | A line of statistics becomes a record | [Proved](ambiguous-sheets.md#lines-of-statistics) | `TestKnownBugAStatisticThatLooksLikeAnyRowIsARecord` |
| K173 | At sea, a file without ids is doubled | [Open](testing-from-outside.md#what-is-left-of-them). A refusal would do, so it is no proof | `TestKnownBugARowWhoseIDWasMadeWithoutItsDateIsDoubledAtSea` |
| K174 | A higher name passes for a genus | [Open](whole-taxa.md#what-is-left). The refusal was dropped for its cost | `TestKnownBugAHigherNameWithNoSignOfItsRankPassesForAGenus` |
| K175 | A long particle passes for an epithet | [Open](what-is-left-of-answers.md#answers) for one that no list has | `TestKnownBugALongParticleAfterAGenusPassesForAnEpithet` |
| K176 | A first station that goes back whole takes itself for the only one | [Proved](limits-of-freshness.md#whole-machines-that-go-back), given that `fresh` comes back after a reboot with no operator (promise 10) | `TestKnownBugAFounderWhoseWholeMachineIsRestoredTakesItselfForAlone` |
| K177 | So do all stations of an earlier fleet | [Proved](limits-of-freshness.md#whole-machines-that-go-back), given the same | `TestKnownBugStationsWhoseWholeMachinesAreRestoredTakeThemselvesForTheFleet` |
| K178 | Disks that go back block by block make a stale root fresh | [Proved](limits-of-freshness.md#a-root-whose-holders-all-go-back-block-by-block), given the same | `TestKnownBugRollingBackTheDisksOfAllThatHaveARootMakesAStaleOneFresh` |
| K179 | A witness that is resumed with its memory passes for current | [Proved](limits-of-freshness.md#a-snapshot-among-five-witnesses-or-fewer), given that `fresh` outlasts a minority (promise 10) | `TestKnownBugAWitnessResumedWithItsMemoryPassesForCurrent` |
| K180 | A commit that was given up arrives | [Open](limits-of-recovery.md#a-commit-that-was-given-up-settles-by-way-of-another-boat) for a damaged journal that syncs first, which could wait. It is proved for `--give-up` | `TestKnownBugACommitThatWasGivenUpSettlesByWayOfAnotherBoat` |
| K181 | A commit that exited 1 is there after a reboot | [Proved](limits-of-recovery.md#a-failed-commit-comes-back-if-the-disk-takes-no-more-writes) | `TestKnownBugAFailedCommitComesBackIfTheDiskTakesNoMoreWrites` |
| K182 | A revoked member reads at a station that missed the revocation | [Open](bugs/revocation-that-has-not-arrived.md). The proof is of boats' clocks, and a station could go by its own | `TestKnownBugAStationThatMissedARevocationLetsThatBoatRead` |
| K183 | A boat at sea serves a revoked member | [Proved](bugs/revocation-that-has-not-arrived.md) | `TestKnownBugABoatAtSeaServesAMemberThatWasRevokedSince` |
| K184 | Backups of different times have a head that can't be read | [Proved](limits-of-freshness.md#a-head-that-cant-be-read) | `TestKnownBugBackupsThatWereTakenInTurnHaveAHeadThatCannotBeRead` |
| K185 | A shared tag stays split | [Proved](limits-of-freshness.md#a-hostile-station-that-misleads-witnesses) for the choice of a root. That `all_copies` waits for a revocation is as K103 | `TestKnownBugWitnessesThatAreEvenlySplitOverATagNeverAgree` |
| K186 | The last copy on a manual boat is not found | [Proved](bugs/manual-boat-with-a-broken-link.md) | `TestKnownBugAManualBoatWhoseLinkHasBrokenIsNotAskedForALastCopy` |
| K187 | A moved folder never frees the roots that it had tagged | [Open](bugs/copied-folder-gives-up-a-tagged-root.md#attempts-to-break-it). A command could free them | `TestKnownBugAMovedFolderNeverGivesUpTheRootsThatItHadTagged` |
| K188 | A cut-off station doesn't serve a member whose join it missed | [Proved](bugs/cut-off-station-refuses-a-member.md) | `TestKnownBugAStationThatMissedAnOlderBuildsJoinLetsThatMemberReadNothingByItself` |
| K189 | A write to a paused peer exits 1 | [Proved](one-clock.md#a-write-to-a-paused-peer) | `TestKnownBugAWriteToAStoppedPeerExits1` |
| K190 | A sound table that looks damaged is refused | [Proved](bugs/csv-shifted-rows.md#sound-files-that-are-refused) | `TestKnownBugASoundTableThatLooksDamagedIsRefused` |
| K191 | At sea, a sheet is refused for a column that its records no longer have | [Proved](bugs/sound-tables-are-refused.md) | `TestKnownBugASheetThatLacksAnUnsetColumnIsRefusedAtSea` |

## Since `30dd7ed6`
A bug is called fixed here if its reproduction passes. Its account names the test, and says what is left of its kind.
The tables above, but for the 205 rows, are as they were at that commit. [The wrong answers that were known then](what-is-left-of-answers.md) have a table of their own.

| | Fixed | Proved | Open, in whole or part |
|---|---|---|---|
| Reproduced at `30dd7ed6` | 200 | 0 | 0 |
| Found since | 141 | 1 | 10 |

### Reproduced at `30dd7ed6`: edits
| Bug | What goes wrong | Found by | State |
|---|---|---|---|
| `a-corrected-measurement-keeps-its-old-value` | `patch`, `update` and `--unset` of `measurement:TYPE` report success, and leave the measurement as it was | the manual's work | [Fixed](bugs/a-corrected-measurement-keeps-its-old-value.md) |
| `cleared-cells-are-dropped-without-a-word` | Cells that are cleared in an export count as `unchanged`, and the summary doesn't list them | the manual's work | [Fixed](bugs/cleared-cells-are-dropped-without-a-word.md) |
| `combine-undoes-a-correction-after-a-sheet` | `resolve --combine` undoes a member's correction, if the other side is an edited export | edits and merging | [Fixed](bugs/combine-undoes-a-correction-after-a-sheet.md) |
| `edit-of-an-archives-event-is-not-written` | `import --update` of an archive leaves out a correction in its table of events, and exits 0 | the known list | [Fixed](bugs/edit-of-an-archives-event-is-not-written.md) |
| `import-after-a-redone-voyage-is-dropped` | After `revert --author` is redone, an import that differs from its records is left out as `unchanged` | edits and merging | [Fixed](bugs/import-after-a-redone-voyage-is-dropped.md) |
| `nccsv-that-is-cut-short-is-taken` | An NCCSV download that broke off before its end mark is imported as if it were whole | the known list | [Fixed](bugs/nccsv-that-is-cut-short-is-taken.md) |
| `ndjson-line-drops-an-earlier-one` | In NDJSON, a line drops an earlier one with its id, which is then in no commit | the known list | [Fixed](bugs/ndjson-line-drops-an-earlier-one.md) |
| `next-days-table-replaces-the-last` | A logger's next table, numbered from 1 under the same name, replaces the last one's rows | the known list | [Fixed](bugs/next-days-table-replaces-the-last.md) |
| `old-sheet-undoes-a-reimported-correction` | A sheet with no root silently overwrites another member's correction, if that was made by `revert` and a new import | edits and merging | [Fixed](bugs/old-sheet-undoes-a-reimported-correction.md) |
| `old-sheet-undoes-own-correction` | `import --update` of a sheet from `query` undoes the member's own later correction, with no conflict | the known list | [Fixed](bugs/old-sheet-undoes-own-correction.md) |
| `old-table-brings-back-a-removed-measurement` | `import --update --measurements` brings back a measurement that another member has removed, with no conflict | edits and merging | [Fixed](bugs/old-table-brings-back-a-removed-measurement.md) |
| `redo-drops-a-side-of-a-conflict` | Undoing an import and redoing it drops one of its values for good, if an `update` had left that in conflict | edits and merging | [Fixed](bugs/redo-drops-a-side-of-a-conflict.md) |
| `restored-image-leaves-a-row-out` | At sea, a folder that came back from a disk image leaves out a row that it imports, and the next `sync` doesn't write it | the known list | [Fixed](bugs/restored-image-leaves-a-row-out.md) |
| `second-copy-of-an-export-replaces-the-first` | If two copies of one export change the same cell, the second `import --update` replaces the first, with no conflict | the known list | [Fixed](bugs/second-copy-of-an-export-replaces-the-first.md) |
| `two-undos-leave-the-undone-value` | If two members undo each other's commits apart, the undone patch's value stays, with no conflict | edits and merging | [Fixed](bugs/two-undos-leave-the-undone-value.md) |
| `undone-hand-in-loses-an-older-record` | `revert --author`, and the revert of a rescue, leave an older record deleted, and list nothing | edits and merging | [Fixed](bugs/undone-hand-in-loses-an-older-record.md) |
| `csv-export-has-a-live-formula` | A member's text goes into a CSV export as a formula, which a spreadsheet runs | the known list | [Fixed](bugs/csv-export-has-a-live-formula.md) |
| `a-restored-backup-gives-every-record-every-licence` | After the manual's backup of the records is restored, every record has the licences and citations of all data sets | the manual's work | [Fixed](bugs/a-restored-backup-gives-every-record-every-licence.md) |
| `an-imports-dataset-name-finds-nothing` | The name given to `import --dataset` finds nothing as a filter, without a word | the manual's work | [Fixed](bugs/an-imports-dataset-name-finds-nothing.md) |
| `archive-gives-a-haul-its-cruises-catch` | An archive whose `--fields` leaves the parents out files a cruise's measurement under one of its hauls | the known list | [Fixed](bugs/archive-gives-a-haul-its-cruises-catch.md) |
| `corrected-measurement-is-doubled` | `import --update` doubles a measurement, under one `measurementID`, if both its type and its value are corrected | edits and merging | [Fixed](bugs/corrected-measurement-is-doubled.md) |
| `depth-with-a-thousands-point-is-guessed` | A depth of `1.200` beside one of `850` is read as 1.2 m, though `1,200` is refused as in doubt | the known list | [Fixed](bugs/depth-with-a-thousands-point-is-guessed.md) |
| `gone-counts-deleted-records` | Beyond 500, an import's count of gone records includes those that were deleted | limits | [Fixed](bugs/gone-counts-deleted-records.md) |
| `history-shows-a-delete-that-never-was` | `history` shows a revert as the delete of a record, or the removal of a field, that is there at the revert's root | edits and merging | [Fixed](bugs/history-shows-a-delete-that-never-was.md) |
| `history-shows-a-revert-as-removing-a-value-that-stays` | `history` says that a revert removed a field, or deleted a record, that is still there | recorded check | [Fixed](bugs/history-shows-a-revert-as-removing-a-value-that-stays.md) |
| `mended-row-without-an-id-counts-twice` | Mending a name, date or position in a logbook without ids counts that row twice | the known list | [Fixed](bugs/mended-row-without-an-id-counts-twice.md) |
| `missing-position-in-json-is-a-place` | In JSON, a missing position of -9, -9 puts a North Sea cod in the South Atlantic, though the import sees that it is missing | the known list | [Fixed](bugs/missing-position-in-json-is-a-place.md) |
| `nccsv-zone-and-direction-are-ignored` | An NCCSV file's `time_zone` and `positive` are ignored, so its records fall in the wrong year and at no depth | the known list | [Fixed](bugs/nccsv-zone-and-direction-are-ignored.md) |
| `redone-voyage-revives-a-deleted-record` | The redo of `revert --author` leaves alive a record that the member had deleted | edits and merging | [Fixed](bugs/redone-voyage-revives-a-deleted-record.md) |
| `rescue-misses-an-undone-hand-in` | A rescue's file that is committed again says nothing of the `revert --author` that keeps it undone | edits and merging | [Fixed](bugs/rescue-misses-an-undone-hand-in.md) |
| `restored-conflict-names-the-reverter` | A conflict that a revert has brought back names the reverter as the writer of both values | edits and merging | [Fixed](bugs/restored-conflict-names-the-reverter.md) |
| `revert-at-sea-undoes-a-part` | At sea, `revert` undoes only some of a commit's records, and exits 0 | the known list | [Fixed](bugs/revert-at-sea-undoes-a-part.md) |
| `sheet-beside-undos-leaves-a-stump` | A sheet's edit of a redone row, beside more undos of it, leaves a record with only that cell and no conflict | edits and merging | [Fixed](bugs/sheet-beside-undos-leaves-a-stump.md) |
| `thousands-point-in-own-column-is-summed-small` | `--sum` reads `1.200` as 1.2 in a publisher's own column, though the import read it as 1200 in the next | public reports | [Fixed](bugs/thousands-point-in-own-column-is-summed-small.md) |
| `true-longitude-of-minus-nine-is-removed` | A true longitude of -9 is taken out of its record if the air was at -9 °C in another row | the known list | [Fixed](bugs/true-longitude-of-minus-nine-is-removed.md) |
| `undoing-a-voyage-brings-back-a-withdrawn-file` | `revert --author` brings back the rows of a file that had been undone, and lists nothing | edits and merging | [Fixed](bugs/undoing-a-voyage-brings-back-a-withdrawn-file.md) |
| `undone-hand-in-keeps-a-patch` | `revert --author`, and the revert of a rescue, leave a patch in place if an import came after it, and list nothing | edits and merging | [Fixed](bugs/undone-hand-in-keeps-a-patch.md) |
| `undone-hand-in-revives-a-reverted-import` | `revert --author` brings back the rows of an import that had been reverted | recorded check | [Fixed](bugs/undone-hand-in-revives-a-reverted-import.md) |
| `obis-parquet-by-its-id-has-no-names` | OBIS's GeoParquet, imported by its `_id`, gives records with no name or date | a second input | [Fixed](bugs/obis-parquet-by-its-id-has-no-names.md) |
| `own-revert-does-not-free-a-file` | After a member reverts its own import, the same file adds nothing, if another member had reverted it first | edits and merging | [Fixed](bugs/own-revert-does-not-free-a-file.md) |
| `revert-of-an-author-takes-gigabytes` | `revert --author` of a few updates of the same records takes a peer past 700 MiB | limits | [Fixed](bugs/revert-of-an-author-takes-gigabytes.md) |
| `type-row-overrules-metres-in-a-term` | A table of standard terms is refused for a line of column types | a second input | [Fixed](bugs/type-row-overrules-metres-in-a-term.md) |
| `undone-hand-in-keeps-a-move-of-a-renamed-haul` | `revert --author` leaves a haul's wrong move in place if the haul was renamed, though reverts in turn undo it | edits and merging | [Fixed](bugs/undone-hand-in-keeps-a-move-of-a-renamed-haul.md) |

### Reproduced at `30dd7ed6`: leaks
| Bug | What goes wrong | Found by | State |
|---|---|---|---|
| `a-boats-own-later-skate-does-not-protect-a-reviewed-root` | On a boat, `publish --root` gives away a haul in which that boat has since recorded a protected species | publishing | [Fixed](bugs/a-boats-own-later-skate-does-not-protect-a-reviewed-root.md) |
| `a-crowded-record-hides-its-protected-side` | A very large record is published though one side of its conflict is a protected species, or in an embargoed data set | publishing | [Fixed](bugs/a-crowded-record-hides-its-protected-side.md) |
| `a-fast-clock-ends-an-embargo` | A publisher whose clock is ahead publishes an embargoed data set, for good and without a warning | power cuts and clocks | [Fixed](bugs/a-fast-clock-ends-an-embargo.md) |
| `a-file-imported-again-under-its-name-is-published` | A file that is imported again under an embargoed data set's name is published all the same | publishing | [Fixed](bugs/a-file-imported-again-under-its-name-is-published.md) |
| `a-name-that-was-under-a-protected-taxon-is-published-exact` | A name that the classification had under a protected taxon is published exact, if its first record comes after a change | publishing | [Fixed](bugs/a-name-that-was-under-a-protected-taxon-is-published-exact.md) |
| `a-restored-backup-publishes-embargoed-records` | After the manual's backup of the records is restored, `publish` lets an embargoed data set out, without a warning | the manual's work | [Fixed](bugs/a-restored-backup-publishes-embargoed-records.md) |
| `a-reworded-data-set-name-ends-an-embargo` | A record that once named an embargoed data set is published when that name is reworded | publishing | [Fixed](bugs/a-reworded-data-set-name-ends-an-embargo.md) |
| `a-second-publisher-releases-a-haul-without-the-warning` | A second publisher makes generalized records exact without the warning | publishing | [Fixed](bugs/a-second-publisher-releases-a-haul-without-the-warning.md) |
| `a-split-lets-a-boat-publish-under-old-rules` | When the shore is split, a boat publishes under old rules, and doesn't say that its root is not fresh | publishing | [Fixed](bugs/a-split-lets-a-boat-publish-under-old-rules.md) |
| `a-stopped-station-publishes-under-old-rules` | A station that missed new rules publishes an embargoed data set, with no warning | publishing | [Fixed](bugs/a-stopped-station-publishes-under-old-rules.md) |
| `embargo-misses-a-list-of-data-sets` | A record of an embargoed data set is published if its `datasetName` lists a second one | public reports | [Fixed](bugs/embargo-misses-a-list-of-data-sets.md) |
| `embargo-misses-a-long-data-set-name` | An embargo misses records that were imported under a name of over 112 bytes | publishing | [Fixed](bugs/embargo-misses-a-long-data-set-name.md) |
| `embargo-misses-ids-under-a-name-with-a-colon` | An embargo misses ids that start with `NAME:` if NAME has a colon, as a URN or an address does | publishing | [Fixed](bugs/embargo-misses-ids-under-a-name-with-a-colon.md) |
| `events-two-levels-from-a-protected-record-stay-exact` | Records of an event above or under a protected one stay exact, if the levels are linked only by `parentEventID` | publishing | [Fixed](bugs/events-two-levels-from-a-protected-record-stay-exact.md) |
| `free-text-in-a-kept-field-gives-the-place` | A generalized record is published with the free text of its kept fields, which gives its place | the known list | [Fixed](bugs/free-text-in-a-kept-field-gives-the-place.md) |
| `misspelt-rule-publishes-what-it-should-hide` | `publish` goes ahead although a rule matches nothing, and lets out for good what the rule was to hide | the known list | [Fixed](bugs/misspelt-rule-publishes-what-it-should-hide.md) |
| `name-with-a-diaeresis-is-published-exact` | A protected `Isoetes` is published at its exact position if it is written `Isoëtes` | public reports | [Fixed](bugs/name-with-a-diaeresis-is-published-exact.md) |
| `nearly-named-skate-is-published-exact` | A protected skate is published at its exact place if its name is one letter off, or only its genus | the known list | [Fixed](bugs/nearly-named-skate-is-published-exact.md) |
| `publication-points-out-a-protected-haul` | `publish` goes ahead although its commit points out the exact place of a protected record | the known list | [Fixed](bugs/publication-points-out-a-protected-haul.md) |
| `publish-cannot-withdraw-a-large-data-set` | `publish` fails for good once it must withdraw about 160,000 records, which stay public | limits | [Fixed](bugs/publish-cannot-withdraw-a-large-data-set.md) |
| `publishing-before-and-after-a-sync-releases-a-skate` | A boat that publishes before and after its sync lets out a haul that the rules still protect | publishing | [Fixed](bugs/publishing-before-and-after-a-sync-releases-a-skate.md) |
| `publishing-the-difference-skips-the-refusal-of-a-taxon` | A publication of the difference lets out a protected family's record, where one from nothing and a search are refused | publishing | [Fixed](bugs/publishing-the-difference-skips-the-refusal-of-a-taxon.md) |
| `publishing-to-a-stopped-station-leaves-a-withheld-record` | After a publication to a station that was behind, a withheld record stays public, and later publications never remove it | publishing | [Fixed](bugs/publishing-to-a-stopped-station-leaves-a-withheld-record.md) |
| `records-with-hashed-ids-become-exact-without-the-warning` | Generalized records become exact without the warning, under the same public ids, if a withheld field has had those hashed | publishing | [Fixed](bugs/records-with-hashed-ids-become-exact-without-the-warning.md) |
| `renamed-skate-makes-its-haul-exact` | `publish` goes ahead although generalized records become exact, after a slip in a protected record's name | the known list | [Fixed](bugs/renamed-skate-makes-its-haul-exact.md) |
| `second-genus-of-a-rule-is-published-exact` | A rule for `Dipturus, Squatina` protects only the first, in silence | libraries and standards | [Fixed](bugs/second-genus-of-a-rule-is-published-exact.md) |
| `starting-afresh-forgets-protected-names` | Starting the public atlas afresh publishes the exact place of a name that was protected | publishing | [Fixed](bugs/starting-afresh-forgets-protected-names.md) |
| `subspecies-with-authors-is-published-exact` | A protected subspecies is published at its exact position if its name has the species' authors | public reports | [Fixed](bugs/subspecies-with-authors-is-published-exact.md) |
| `synonym-with-cf-is-published-exact` | A synonym of a protected species is published exact if it has `cf.`, is shortened, or stands in a remark | public reports | [Fixed](bugs/synonym-with-cf-is-published-exact.md) |
| `track-of-a-protected-haul-is-published` | The track of a protected skate's haul is published with the cod, if the haul is a line and has no `eventID` | public reports | [Fixed](bugs/track-of-a-protected-haul-is-published.md) |
| `typed-record-of-an-embargoed-haul-is-published` | A record that is typed into an embargoed haul is published, as it names no data set | the known list | [Fixed](bugs/typed-record-of-an-embargoed-haul-is-published.md) |
| `withheld-day-stays-in-the-made-date` | A withheld month and day are published in the `eventDate` that the import made of them | public reports | [Fixed](bugs/withheld-day-stays-in-the-made-date.md) |
| `withheld-depth-stays-in-verbatimdepth` | A withheld depth, elevation or name is published in its Darwin Core `verbatim…` term | libraries and standards | [Fixed](bugs/withheld-depth-stays-in-verbatimdepth.md) |
| `withheld-position-stays-in-source-fields` | A withheld position is published as `source.decimalLatitude`, a field that the import made | public reports | [Fixed](bugs/withheld-position-stays-in-source-fields.md) |
| `a-generalized-interval-becomes-its-first-day` | `publish` turns a generalized record's interval or week into one exact day | libraries and standards | [Fixed](bugs/a-generalized-interval-becomes-its-first-day.md) |
| `a-new-licence-never-reaches-the-public-atlas` | A changed licence never reaches the public atlas if a second peer publishes, or the public folder is restored | publishing | [Fixed](bugs/a-new-licence-never-reaches-the-public-atlas.md) |
| `generalizing-makes-a-coarse-position-precise` | A position that was rounded to a degree already is published as sure to a few kilometres | public reports | [Fixed](bugs/generalizing-makes-a-coarse-position-precise.md) |
| `large-publication-is-forgotten` | A publication with many protected events is forgotten, so `review` starts from the wrong root | limits | [Fixed](bugs/large-publication-is-forgotten.md) |
| `range-with-a-leading-zero-is-octal` | A rule's range `[045, 135]` is read as 37 to 135 | public reports | [Fixed](bugs/range-with-a-leading-zero-is-octal.md) |
| `rules-skip-measurements-of-a-flat-table` | Rules on `measurement:TYPE` don't see the measurements of a flat table, which filters and sums do | public reports | [Fixed](bugs/rules-skip-measurements-of-a-flat-table.md) |
| `a-rescue-does-not-warn-of-breaches` | `commit` of a rescued boat's edits doesn't warn that they break the rules | publishing | [Fixed](bugs/a-rescue-does-not-warn-of-breaches.md) |
| `an-old-head-rolls-the-public-atlas-back` | `publish` from a boat's old head brings deleted records back into the public atlas, and doesn't say that the head is stale | publishing | [Fixed](bugs/an-old-head-rolls-the-public-atlas-back.md) |
| `packaged-service-publishes-into-its-private-tmp` | Beside the packaged service, `publish --to` exits 0 and makes no folder, or cannot make one | libraries and standards | [Fixed](bugs/packaged-service-publishes-into-its-private-tmp.md) |

### Reproduced at `30dd7ed6`: shore
| Bug | What goes wrong | Found by | State |
|---|---|---|---|
| `a-tagged-root-is-collected-after-a-retirement` | A tagged root is collected while the station knows that it has not heard the witnesses that were retired | the shore | [Fixed](bugs/a-tagged-root-is-collected-after-a-retirement.md) |
| `a-revoked-boat-reads-through-an-old-tls-session` | A boat that joined where another join was killed goes on syncing and reading after it is revoked | libraries and standards | [Fixed](bugs/a-revoked-boat-reads-through-an-old-tls-session.md) |
| `a-revoked-boat-settles-at-a-retired-site` | `revoke` exits 0, and the member's later commits still settle by way of a site that was retired out of reach | the shore | [Fixed](bugs/a-revoked-boat-settles-at-a-retired-site.md) |
| `a-used-token-passes-after-a-retirement` | A used token makes a second member, and shuts the first out, after the witnesses that had noted it were retired | the shore | [Fixed](bugs/a-used-token-passes-after-a-retirement.md) |
| `an-emptied-station-undoes-a-revocation` | A station that has not caught up from an empty disk helps to settle a revoked member's commits | the shore | [Fixed](bugs/an-emptied-station-undoes-a-revocation.md) |
| `metrics-port-serves-profiles-to-anyone` | `--metrics` serves Go's profiles and traces to anyone on the network, with no token | the known list | [Fixed](bugs/metrics-port-serves-profiles-to-anyone.md) |
| `revoke-takes-a-mistyped-id` | `revoke` of a mistyped id exits 0, and the stolen boat goes on reading and writing | the known list | [Fixed](bugs/revoke-takes-a-mistyped-id.md) |
| `a-later-station-ends-the-doubt-of-a-restore` | After a restore of most stations, one that joined after the backup ends the doubt, and an old root is called fresh | the shore | [Fixed](bugs/a-later-station-ends-the-doubt-of-a-restore.md) |
| `a-shared-tag-moves-after-a-retirement` | A shared tag gets a second root after the witnesses that had it were retired out of reach | the shore | [Fixed](bugs/a-shared-tag-moves-after-a-retirement.md) |
| `an-emptied-retired-witness-ends-the-doubt` | A retired witness that comes back with an empty disk ends the doubt, and an old root is called fresh | the shore | [Fixed](bugs/an-emptied-retired-witness-ends-the-doubt.md) |
| `halves-that-retire-each-other-are-both-fresh` | Two halves of a fleet that retire each other both call their roots fresh | the shore | [Fixed](bugs/halves-that-retire-each-other-are-both-fresh.md) |
| `split-halves-are-both-fresh-after-a-change-of-site` | Two halves of a split fleet both call their roots fresh, once a station of each restarts without --site | the shore | [Fixed](bugs/split-halves-are-both-fresh-after-a-change-of-site.md) |
| `a-repeated-offer-loses-its-nonce` | A sync is not fresh although most witnesses are up, if the boat brings a root that the stations must first take in | the shore | [Fixed](bugs/a-repeated-offer-loses-its-nonce.md) |
| `a-short-cut-passes-for-a-restore` | A short cut of one station makes the whole fleet believe that it was restored, and no sync is fresh again | the shore | [Fixed](bugs/a-short-cut-passes-for-a-restore.md) |
| `boats-refuse-roots-after-a-station-is-revoked` | After a station is revoked while another is down, boats refuse every root of the two that are left | the shore | [Fixed](bugs/boats-refuse-roots-after-a-station-is-revoked.md) |
| `missed-station-locks-an-upgraded-boat-out` | After an upgrade with one of four stations missed, a boat that sailed when there were two can't sync | operator's tools | [Fixed](bugs/missed-station-locks-an-upgraded-boat-out.md) |
| `one-station-down-after-a-blackout-stops-all-calls` | After all stations have lost power, one that stays down stops every port call, and even a hand-over | power cuts and clocks | [Fixed](bugs/one-station-down-after-a-blackout-stops-all-calls.md) |
| `retiring-one-lost-station-ends-fresh` | Retiring one lost station of seven, in uneven sites, ends `fresh` until an operator accepts a loss | the shore | [Fixed](bugs/retiring-one-lost-station-ends-fresh.md) |
| `revoking-one-station-while-another-is-down-locks-boats-out` | With one station down and one revoked, a boat that sailed before the others joined can't sync | operator's tools | [Fixed](bugs/revoking-one-station-while-another-is-down-locks-boats-out.md) |

### Reproduced at `30dd7ed6`: disks
| Bug | What goes wrong | Found by | State |
|---|---|---|---|
| `a-crash-lets-resolve-replace-an-unseen-value` | After a power cut or a kill, `resolve` replaces a value that nobody was shown | power cuts and clocks | [Fixed](bugs/a-crash-lets-resolve-replace-an-unseen-value.md) |
| `repair-leaves-a-cut-packs-tags-only-in-the-index` | After an older pack is cut short, `repair` exits 0 and leaves its tags and kept queries only in the index | operator's tools | [Fixed](bugs/repair-leaves-a-cut-packs-tags-only-in-the-index.md) |
| `serving-peer-overwrites-what-a-synced-drive-brings` | A serving boat writes its old journal over the newer one that a synced drive brings, and the other laptop's commit is gone | operator's tools | [Fixed](bugs/serving-peer-overwrites-what-a-synced-drive-brings.md) |
| `all-copies-true-with-a-cut-pack` | A station that starts with a pack cut short says that it holds its whole share, and `all_copies` is true | operator's tools | [Fixed](bugs/all-copies-true-with-a-cut-pack.md) |
| `synced-drive-takes-a-laptops-own-commits-out-of-its-head` | After a synced drive's conflict, a laptop's own saved record is missing from its kept query at sea | operator's tools | [Fixed](bugs/synced-drive-takes-a-laptops-own-commits-out-of-its-head.md) |
| `verify-calls-a-sound-root-wrong-when-it-cannot-write` | `verify` lists a sound root's segments as wrong when its own peer can't write what it fetches | operator's tools | [Fixed](bugs/verify-calls-a-sound-root-wrong-when-it-cannot-write.md) |
| `a-crash-keeps-a-merges-root-from-the-stations` | After a power cut or a kill, the stations never hear of a `merge` made at sea, so no other member can read its root | power cuts and clocks | [Fixed](bugs/a-crash-keeps-a-merges-root-from-the-stations.md) |
| `a-killed-init-passes-for-a-restore` | An `init` that is killed near its end can't be repeated, and its atlas takes itself for a restored backup | power cuts and clocks | [Fixed](bugs/a-killed-init-passes-for-a-restore.md) |
| `a-killed-join-can-never-be-repeated` | A `join` that is killed after the station has answered can never be repeated, and its token is used up | power cuts and clocks | [Fixed](bugs/a-killed-join-can-never-be-repeated.md) |
| `exfat-folder-stops-syncing` | A boat's folder on exFAT can never save its index: `repair` and `gc` always fail, and after some packs so does every `sync` | operator's tools | [Fixed](bugs/exfat-folder-stops-syncing.md) |
| `feed-stops-on-a-full-disk` | `changes` exits 1 on a full disk, where `diff` of the same roots answers | recorded check | [Fixed](bugs/feed-stops-on-a-full-disk.md) |
| `full-boat-cannot-collect-what-queries-fetched` | A boat whose store has grown by queries can neither release nor collect once its disk is full | recorded check | [Fixed](bugs/full-boat-cannot-collect-what-queries-fetched.md) |
| `full-station-does-not-start-after-an-upgrade` | A station whose disk is full no longer starts once it is upgraded | operator's tools | [Fixed](bugs/full-station-does-not-start-after-an-upgrade.md) |
| `full-station-that-missed-a-root-never-collects` | A station with no byte free can't collect once the others have settled a commit, and blames the witnesses | operator's tools | [Fixed](bugs/full-station-that-missed-a-root-never-collects.md) |
| `full-station-with-a-pending-commit-has-no-log` | A small station whose disk fills while it has a pending commit answers no `log`, `history` or `review` | recorded check | [Fixed](bugs/full-station-with-a-pending-commit-has-no-log.md) |
| `only-station-cannot-collect-after-a-refused-call` | An only station with no byte free can't collect once it has refused a boat's call | operator's tools | [Fixed](bugs/only-station-cannot-collect-after-a-refused-call.md) |
| `rebooted-atlas-on-exfat-passes-for-restored` | After a reboot, an atlas on an exFAT drive takes itself for a restored backup | a second input | [Fixed](bugs/rebooted-atlas-on-exfat-passes-for-restored.md) |

### Reproduced at `30dd7ed6`: answers
| Bug | What goes wrong | Found by | State |
|---|---|---|---|
| `a-clock-set-back-hides-that-a-boat-is-stale` | A serving boat whose clock is behind its last sync never says that its answers are stale | power cuts and clocks | [Fixed](bugs/a-clock-set-back-hides-that-a-boat-is-stale.md) |
| `a-first-request-for-a-range-gets-an-old-answer` | After anybody's `HEAD` of `/api/query`, a download that is resumed or asks for a range gets an old answer, for as long as it goes on asking | libraries and standards | [Fixed](bugs/a-first-request-for-a-range-gets-an-old-answer.md) |
| `a-number-that-became-a-date-is-no-flaw` | `flaws` doesn't list a numeric term that is no number, such as an uncertainty of `10-May` | the manual's work | [Fixed](bugs/a-number-that-became-a-date-is-no-flaw.md) |
| `a-wrong-clock-fixes-a-last-call-for-good` | A call at a station whose clock is ahead stays a member's last call in `members`, however often it calls afterwards | power cuts and clocks | [Fixed](bugs/a-wrong-clock-fixes-a-last-call-for-good.md) |
| `boat-in-port-does-not-say-that-a-species-is-unclassified` | On a boat in port, a search for a species that the classification lacks doesn't say so | clients | [Fixed](bugs/boat-in-port-does-not-say-that-a-species-is-unclassified.md) |
| `box-misses-what-the-same-polygon-finds` | A box misses a record on ED50 that the same polygon finds, and finds one that lies outside it | the known list | [Fixed](bugs/box-misses-what-the-same-polygon-finds.md) |
| `box-to-180-misses-minus-180` | A box that ends at 180 misses a record at -180, which the same polygon finds | the known list | [Fixed](bugs/box-to-180-misses-minus-180.md) |
| `cancelled-pending-drops-its-authors` | In Go, `Pending` returns nil after its context is cancelled, with lines that name no member | power cuts and clocks | [Fixed](bugs/cancelled-pending-drops-its-authors.md) |
| `condition-compares-millimetres-with-metres` | `measurement:length>50` finds a fish of 120 mm and misses one of 0.9 m | the known list | [Fixed](bugs/condition-compares-millimetres-with-metres.md) |
| `condition-misses-the-measurements-of-obis-parquet` | A condition on a measurement finds nothing among records from OBIS's Parquet | the known list | [Fixed](bugs/condition-misses-the-measurements-of-obis-parquet.md) |
| `dry-run-leaves-out-pending-records` | `query --dry-run` leaves out pending records, so "reads up to" can be far too low | clients | [Fixed](bugs/dry-run-leaves-out-pending-records.md) |
| `empty-station-says-that-there-are-no-rules` | A station that is back with an empty disk says that the atlas has no rules, and `flaws` there lists no breach | clients | [Fixed](bugs/empty-station-says-that-there-are-no-rules.md) |
| `feed-misses-a-new-classification` | `changes --taxon` misses the records that a new classification moves into or out of the taxon | public reports | [Fixed](bugs/feed-misses-a-new-classification.md) |
| `feed-on-a-cut-off-station-is-not-called-stale` | `changes` on a station that is cut off, or isn't serving, says that nothing is new, with no word that it is stale | clients | [Fixed](bugs/feed-on-a-cut-off-station-is-not-called-stale.md) |
| `feed-stopped-in-a-batch-misses-an-undo` | A copy that is fed by `changes` is wrong for good, if it is stopped inside a batch and that change is then undone | clients | [Fixed](bugs/feed-stopped-in-a-batch-misses-an-undo.md) |
| `fields-gives-an-empty-column-for-a-measurement` | `--fields measurement:TYPE` exports an empty column, without a word | the manual's work | [Fixed](bugs/fields-gives-an-empty-column-for-a-measurement.md) |
| `first-flaws-after-idling-uses-old-rules` | On a serving boat that has been idle, the first `flaws` checks the newest records by the old rules | clients | [Fixed](bugs/first-flaws-after-idling-uses-old-rules.md) |
| `hauls-of-two-surveys-count-once` | Two surveys that both number their hauls 1, 2 are added up as one | public reports | [Fixed](bugs/hauls-of-two-surveys-count-once.md) |
| `http-summaries-drop-warnings` | Over HTTP, `summary` and `checklist` of an area don't say that records are on another datum, nor `flaws` and `credits` that a taxon is unclassified | clients | [Fixed](bugs/http-summaries-drop-warnings.md) |
| `kept-taxon-switches-off-the-check-at-other-roots` | A boat that keeps one taxon gives a part of any other at a named root, in port and with exit 0, where other peers refuse the search | clients | [Fixed](bugs/kept-taxon-switches-off-the-check-at-other-roots.md) |
| `measurement-type-in-another-case-is-left-out` | A sum of `measurement:weight` leaves out `Weight` in silence | public reports | [Fixed](bugs/measurement-type-in-another-case-is-left-out.md) |
| `missing-value-code-is-added-up` | `summary` adds up a count of -9, which `flaws` says can't be right, with no warning | public reports | [Fixed](bugs/missing-value-code-is-added-up.md) |
| `moved-haul-is-found-in-part` | A haul that is moved while a boat adds to it ends under two stations with no conflict, and `--event` gives a part | the known list | [Fixed](bugs/moved-haul-is-found-in-part.md) |
| `ogc-download-over-a-restart-respells-values` | If the peer restarts between two pages of an OGC download, GDAL gets the later records with other values | clients | [Fixed](bugs/ogc-download-over-a-restart-respells-values.md) |
| `own-measurements-with-an-event-id-count-once` | In an archive of occurrences, measurements that also name their event are summed as the event's | public reports | [Fixed](bugs/own-measurements-with-an-event-id-count-once.md) |
| `review-counts-an-undone-change` | `review` still counts a member's undone change, if another member has changed another field of that record | the manual's work | [Fixed](bugs/review-counts-an-undone-change.md) |
| `review-of-a-collected-root-counts-wrongly` | `review` from a collected root gives wrong counts, and exits 0 | the known list | [Fixed](bugs/review-of-a-collected-root-counts-wrongly.md) |
| `rules-does-not-say-that-it-is-stale` | `rules` on a boat that has not synced says "This atlas has no rules", and not that it is stale | clients | [Fixed](bugs/rules-does-not-say-that-it-is-stale.md) |
| `second-head-mixes-two-roots-in-a-ranged-read` | Two programs that read one address of `/api/query` by ranges: the first gets a file that is part one root and part another | clients | [Fixed](bugs/second-head-mixes-two-roots-in-a-ranged-read.md) |
| `short-outage-hides-a-split-event` | If the link is out for the first seconds of a search by event, it gives a part of a split haul with no warning | clients | [Fixed](bugs/short-outage-hides-a-split-event.md) |
| `short-outage-lets-a-taxon-search-give-a-part` | If the link is out for the first seconds of a search by taxon, it gives a part of the records with exit 0, where it is otherwise refused | clients | [Fixed](bugs/short-outage-lets-a-taxon-search-give-a-part.md) |
| `slow-link-skips-the-taxon-check` | On a slow link, a search by taxon that must be refused gives a part, and exits 0 | limits | [Fixed](bugs/slow-link-skips-the-taxon-check.md) |
| `sort-by-a-measurement-is-ignored` | `sort=-measurement:TYPE` answers 200 in the order of ids | the manual's work | [Fixed](bugs/sort-by-a-measurement-is-ignored.md) |
| `species-misses-a-pasted-name` | `--species` misses a name with an invisible character or a thin space, which `--where scientificName=` finds | the known list | [Fixed](bugs/species-misses-a-pasted-name.md) |
| `taxon-gives-the-whole-genus` | `--taxon` answers with the whole genus for a subgenus, or for a species with a capital and a year | the known list | [Fixed](bugs/taxon-gives-the-whole-genus.md) |
| `undone-delete-leaves-a-haul-in-parts` | Undoing a delete after a move leaves a haul under two stations with no conflict, and `--event` gives a part | the known list | [Fixed](bugs/undone-delete-leaves-a-haul-in-parts.md) |
| `count-by-a-lower-case-species-downloads-its-genus` | A count by a species that is typed in small letters downloads every record of its genus | clients | [Fixed](bugs/count-by-a-lower-case-species-downloads-its-genus.md) |
| `dry-run-hides-that-the-head-was-collected` | `query --dry-run` and `keep --dry-run` exit 3 for a head that was collected, and don't say so | recorded check | [Fixed](bugs/dry-run-hides-that-the-head-was-collected.md) |
| `event-search-fails-on-a-slow-link` | On a slow link, a search by `--event` or `--dataset` says that no station is in reach | limits | [Fixed](bugs/event-search-fails-on-a-slow-link.md) |
| `follow-ends-while-a-sync-waits` | `changes --follow` ends with exit 1 if another command holds its folder for 30 seconds, as one that waits for a station does | clients | [Fixed](bugs/follow-ends-while-a-sync-waits.md) |
| `ninth-head-drops-a-held-answer` | After a `HEAD` of nine addresses of `/api/query`, the first answer is no longer held, and its ranges are not served | clients | [Fixed](bugs/ninth-head-drops-a-held-answer.md) |
| `pending-classification-downloads-the-atlas` | After `taxa import` on a boat, a search or count by taxon downloads the whole atlas, and `--dry-run` says that it downloads nothing | clients | [Fixed](bugs/pending-classification-downloads-the-atlas.md) |
| `slow-link-skips-the-question-before-replacing` | On a slow link, a commit with `ask` replaces others' records without asking | limits | [Fixed](bugs/slow-link-skips-the-question-before-replacing.md) |
| `verify-takes-twice-its-timeout` | `verify --all-copies` takes twice its timeout when one station has just hung | recorded check | [Fixed](bugs/verify-takes-twice-its-timeout.md) |

### Reproduced at `30dd7ed6`: links
| Bug | What goes wrong | Found by | State |
|---|---|---|---|
| `bare-release-at-sea-drops-every-area` | At sea, a bare `release` gives up every kept area with no question, and they can't be fetched again | the known list | [Fixed](bugs/bare-release-at-sea-drops-every-area.md) |
| `cut-sync-leaves-a-tag-aboard-in-silence` | A `sync` whose link goes down just before its end exits 0 without telling the stations of a tag, and the tagged root is collected | boats and links | [Fixed](bugs/cut-sync-leaves-a-tag-aboard-in-silence.md) |
| `tags-never-get-ashore-on-a-thin-link` | At 2.4 kbit/s `sync` exits 0 without telling the stations of the boat's tags, and the tagged roots are collected | boats and links | [Fixed](bugs/tags-never-get-ashore-on-a-thin-link.md) |
| `no-sharing-shows-filters-at-sea` | At sea, a boat that serves with `--no-sharing` sends its filters to every boat on its network | boats and links | [Fixed](bugs/no-sharing-shows-filters-at-sea.md) |
| `collection-drops-a-half-done-refresh` | A boat's collection throws away a half-done refresh, so `sync --max-bytes` never finishes | boats and links | [Fixed](bugs/collection-drops-a-half-done-refresh.md) |
| `keep-waits-out-its-timeout-after-a-swap` | After a swap, `keep` and `export` in port wait out their whole timeout for commits that they have | boats and links | [Fixed](bugs/keep-waits-out-its-timeout-after-a-swap.md) |
| `max-bytes-never-catches-a-moving-atlas` | `sync --max-bytes` never finishes a refresh while others go on making a few edits | boats and links | [Fixed](bugs/max-bytes-never-catches-a-moving-atlas.md) |
| `max-bytes-never-gets-past-the-log` | `sync --max-bytes` never finishes once some hundreds of members have written since the boat's last sync | boats and links | [Fixed](bugs/max-bytes-never-gets-past-the-log.md) |
| `max-bytes-never-gets-the-credits` | `sync --max-bytes` moves the head and then never gets its credits, so it exits 3 for ever and the kept area can't be exported | boats and links | [Fixed](bugs/max-bytes-never-gets-the-credits.md) |
| `station-drops-a-half-done-upload` | A station's collection throws away a half-done upload, so commits sent with `--max-bytes` stay aboard | boats and links | [Fixed](bugs/station-drops-a-half-done-upload.md) |
| `swap-over-wifi-starts-over` | A swap over a Wi-Fi that drops starts from its first byte each time, and never ends | boats and links | [Fixed](bugs/swap-over-wifi-starts-over.md) |
| `dry-run-of-no-wait-omits-the-filters` | `sync --no-wait FILTERS --dry-run` foretells 3 kB for a sync that downloads the whole area | boats and links | [Fixed](bugs/dry-run-of-no-wait-omits-the-filters.md) |
| `dry-run-of-quick-omits-the-edited-records` | `sync --quick --dry-run` foretells a few kB, and the sync downloads all the records that the boat has edited | boats and links | [Fixed](bugs/dry-run-of-quick-omits-the-edited-records.md) |
| `dry-run-omits-the-classification` | `sync --dry-run` leaves out the classification that a kept taxon needs | boats and links | [Fixed](bugs/dry-run-omits-the-classification.md) |
| `dry-run-weighs-recipes-that-are-not-used` | `sync FILTERS --dry-run` is many times too low if the same selective filter was fetched before | boats and links | [Fixed](bugs/dry-run-weighs-recipes-that-are-not-used.md) |
| `full-cache-drops-what-sync-fetched` | After `sync FILTERS` exits 0 with no word, a boat sails without that data, if an earlier query has filled the cache | the known list | [Fixed](bugs/full-cache-drops-what-sync-fetched.md) |
| `manual-boat-downloads-after-its-limit` | A manual boat goes on downloading after `sync --max-bytes` has stopped, and counts none of it | boats and links | [Fixed](bugs/manual-boat-downloads-after-its-limit.md) |
| `one-paused-station-fails-a-query-after-a-drop` | For ten minutes after its link has dropped, a boat's query waits for one hung station and exits 3, though two others are up | boats and links | [Fixed](bugs/one-paused-station-fails-a-query-after-a-drop.md) |
| `quick-sync-downloads-the-atlas` | `sync --quick` after an import of new rows downloads a leaf of the atlas for each row | boats and links | [Fixed](bugs/quick-sync-downloads-the-atlas.md) |
| `swap-downloads-the-atlas-over-the-other-boats-link` | A swap makes the other boat, although it is manual, download a leaf of the atlas for each new row over its own link | boats and links | [Fixed](bugs/swap-downloads-the-atlas-over-the-other-boats-link.md) |
| `swap-ends-exports-of-a-kept-area` | After a swap, a kept area can't be exported at sea | boats and links | [Fixed](bugs/swap-ends-exports-of-a-kept-area.md) |
| `sync-exits-0-without-its-filters-data` | `sync FILTERS` exits 0 although it knows that the data won't be there at sea | the known list | [Fixed](bugs/sync-exits-0-without-its-filters-data.md) |
| `sync-makes-a-tagged-root-unreadable-at-sea` | After a sync, a kept area can no longer be read at sea at a root that was tagged after a swap | boats and links | [Fixed](bugs/sync-makes-a-tagged-root-unreadable-at-sea.md) |
| `thin-link-never-brings-shared-tags` | At 2.4 kbit/s no `sync` brings a shared tag | boats and links | [Fixed](bugs/thin-link-never-brings-shared-tags.md) |
| `thin-link-never-brings-the-credits` | At 2.4 kbit/s no `sync` brings a kept area's credits | boats and links | [Fixed](bugs/thin-link-never-brings-the-credits.md) |

### Reproduced at `30dd7ed6`: limits
| Bug | What goes wrong | Found by | State |
|---|---|---|---|
| `a-deeply-nested-line-kills-the-peer` | An upload of 15 kB, with one deeply nested line, kills the serving peer | libraries and standards | [Fixed](bugs/a-deeply-nested-line-kills-the-peer.md) |
| `history-of-a-large-record-exhausts-a-station` | One `history` of a large record that was often replaced takes a station past 1 GiB | limits | [Fixed](bugs/history-of-a-large-record-exhausts-a-station.md) |
| `one-detailed-polygon-stops-everyones-counts` | One search by a detailed polygon stops the other members' counts | limits | [Fixed](bugs/one-detailed-polygon-stops-everyones-counts.md) |
| `one-nested-remark-hangs-publish` | One boat's record with nested brackets in a remark keeps every `publish` busy for many minutes, and the station goes on after the command has gone | libraries and standards | [Fixed](bugs/one-nested-remark-hangs-publish.md) |
| `all-copies-is-never-true-on-a-busy-shore` | `all_copies` is all but never true while calls keep coming, though planned work must wait for it | the known list | [Fixed](bugs/all-copies-is-never-true-on-a-busy-shore.md) |
| `nested-measurements-fill-a-stations-memory` | A boat's records with nested brackets in `measurements` take a station past 1,300 MiB in eight counts | libraries and standards | [Fixed](bugs/a-deeply-nested-line-kills-the-peer.md) |
| `partner-goes-by-its-first-roster` | After stations have joined, small calls make the partner fetch whole segments that their custodians hold | 100 machines | [Fixed](bugs/partner-goes-by-its-first-roster.md) |
| `small-call-queues-behind-middling-ones` | A call of ten edits waits behind every queued call of 10,000 | limits | [Fixed](bugs/small-call-queues-behind-middling-ones.md) |
| `summaries-at-once-exhaust-a-boats-memory` | Large summaries at once take a serving boat past 700 MiB, without bound | limits | [Fixed](bugs/summaries-at-once-exhaust-a-boats-memory.md) |

### Found since
| Bug | What goes wrong | Found by | State |
|---|---|---|---|
| `a-resumed-station-answers-from-its-old-head` | A station that was paused answers from its old head, and doesn't say that it is stale | recorded check | [Fixed](bugs/a-resumed-station-answers-from-its-old-head.md) |
| `an-interrupted-share-takes-the-name-later` | A `tag --share` that was interrupted comes about much later, on a root that has been collected | recorded check | [Fixed](bugs/an-interrupted-share-takes-the-name-later.md) |
| `feed-deletes-saved-records-after-a-split` | After a split, `changes` reports saved records as deleted | recorded check | [Fixed](bugs/feed-deletes-saved-records-after-a-split.md) |
| `restored-stations-collect-a-tagged-root` | After a restore of all stations, they collect a root that a boat has tagged, before the loss is accepted | recorded check | [Fixed](bugs/restored-stations-collect-a-tagged-root.md) |
| `retired-station-confirms-a-hand-over` | A station whose `retire` has exited 0 still counts as one of a hand-over's two disks | recorded check | [Fixed](bugs/retired-station-confirms-a-hand-over.md) |
| `archive-drops-records-that-look-like-headings` | An archive's records are dropped as headings, or the archive is refused, if two cells are their columns' names | clients | [Fixed](bugs/archive-drops-records-that-look-like-headings.md) |
| `archive-loses-a-field-named-credits` | The round trip of an archive drops a record's own field `credits`, if some record has a field named `root` | clients | [Fixed](bugs/archive-loses-a-field-named-credits.md) |
| `no-margin-drops-records-of-a-species` | `_margin=none` beside a polygon also leaves out, in silence, a species' records whose name has an odd space | clients | [Fixed](bugs/one-name-in-many-spellings.md) |
| `short-pause-gives-a-part-of-a-species` | If a station pauses for a few seconds, a boat's search, `keep` and `update` by species take 2 of 1,002 records, and exit 0 | clients | [Fixed](bugs/short-pause-gives-a-part-of-a-species.md) |
| `species-misses-a-letter-with-two-accents` | `--species` misses a name in which a letter has one of its two accents loose, though `checklist` counts it under that name | clients | [Fixed](bugs/one-name-in-many-spellings.md) |
| `species-search-downloads-other-species` | A search for a species downloads every record of its genus whose name has a no-break space | clients | [Fixed](bugs/one-name-in-many-spellings.md) |
| `summary-splits-a-name-that-filters-join` | `summary --by` gives one name several lines that look alike, each with a part of its count and sum | clients | [Fixed](bugs/one-name-in-many-spellings.md) |
| `where-misses-a-padded-number-that-sums-count` | A condition misses a number in a string with a space around it, which `--sum` and `--max` count | clients | [Fixed](bugs/where-misses-a-padded-number-that-sums-count.md) |
| `atlas-made-from-an-export-doubles-rows-silently` | In an atlas that was made from an older one's export, an import at sea doubles rows with no warning | operator's tools | [Fixed](bugs/atlas-made-from-an-export-doubles-rows-silently.md) |
| `back-to-leaves-given-up-rules-in-force` | After `repair --back-to`, a station goes on by rules that are in no root, and publishes by them | operator's tools | [Fixed](bugs/back-to-leaves-given-up-rules-in-force.md) |
| `older-rules-come-back-after-a-restore` | After a restore of all stations, older rules that a boat brings back replace the newest, and an embargoed data set is published | operator's tools | [Fixed](bugs/older-rules-come-back-after-a-restore.md) |
| `repair-leaves-a-kept-area-broken-at-a-tag` | `repair` calls a boat whole, but doesn't mend its kept areas at tagged roots | operator's tools | [Fixed](bugs/repair-leaves-a-kept-area-broken-at-a-tag.md) |
| `replaced-station-at-the-old-address-is-refused` | A boat can't sync with the station that has replaced its only one at the same address | operator's tools | [Fixed](bugs/replaced-station-at-the-old-address-is-refused.md) |
| `rescue-drops-the-rules` | A rescue copies a commit of rules without its rules, and `publish` then lets an embargoed data set out | operator's tools | [Fixed](bugs/rescue-drops-the-rules.md) |
| `rescue-loses-an-archives-parent-events` | A rescued import of an archive loses its cruises' and stations' own fields, and no export says so | operator's tools | [Fixed](bugs/rescue-loses-an-archives-parent-events.md) |
| `restored-boat-lists-settled-records-as-deleted` | In a restored boat, `pending` lists records that settled long ago, and shows them as deleted | operator's tools | [Fixed](bugs/restored-boat-lists-settled-records-as-deleted.md) |
| `upgraded-boat-answers-from-old-findings` | After an upgrade, a search by species that the old build had made misses records, in port too | operator's tools | [Fixed](bugs/upgraded-boat-answers-from-old-findings.md) |
| `a-correction-releases-an-embargoed-haul` | A correction to an embargoed record publishes the other records of its haul | trial of the fixes to publishing | [Fixed](bugs/a-correction-releases-an-embargoed-haul.md) |
| `a-finer-cell-in-the-history-points-out-a-skate` | `publish` goes ahead although its commit ties a protected skate to a 100 m cell in the public history | trial of the fixes to publishing | [Fixed](bugs/a-finer-cell-in-the-history-points-out-a-skate.md) |
| `a-refused-publication-passes-the-second-time` | A `publish` that is refused for breaches exits 0 when it is simply run again | trial of the fixes to publishing | [Fixed](bugs/a-refused-publication-passes-the-second-time.md) |
| `embargo-misses-a-list-with-commas` | An embargo misses a record whose `datasetName` lists data sets with a comma, or that has it under another spelling of the field | trial of the fixes to publishing | [Fixed](bugs/embargo-misses-a-list-with-commas.md) |
| `embargoed-haul-is-published-if-its-file-has-a-title` | A record of an embargoed haul that names no other data set is published if its file has a title, it has the set's own `datasetID`, or it says `NA` | trial of the fixes to publishing | [Fixed](bugs/embargoed-haul-is-published-if-its-file-has-a-title.md) |
| `generalizing-cuts-a-species-to-its-genus` | A generalized record is published under another name than it has: real eelgrass becomes `Zostera` | trial of the fixes to publishing | [Fixed](bugs/generalizing-cuts-a-species-to-its-genus.md) |
| `genus-with-another-word-is-published-exact` | A skate that is known only by its genus is published exact, unless that is written in one of a few ways | trial of the fixes to publishing | [Fixed](bugs/genus-with-another-word-is-published-exact.md) |
| `gridded-records-make-publish-crawl` | Records with a grid cell as their footprint and a month as their date cost `publish` tens of thousands of look-ups each, and a protected one megabytes | trial of the fixes to publishing | [Fixed](bugs/gridded-records-make-publish-crawl.md) |
| `hashed-event-id-splits-a-haul` | With a field withheld, a haul gets two public ids, and one of them has the withheld value | trial of the fixes to publishing | [Fixed](bugs/hashed-event-id-splits-a-haul.md) |
| `position-rounded-by-a-metre-is-published-exact` | A record of a protected haul is published exact if its position has one decimal fewer | trial of the fixes to publishing | [Fixed](bugs/position-rounded-by-a-metre-is-published-exact.md) |
| `record-on-a-long-track-is-published-exact` | A record on a protected haul's track is published exact if the track is long, crosses 180°, or is shared by the parent event | trial of the fixes to publishing | [Fixed](bugs/record-on-a-long-track-is-published-exact.md) |
| `rule-by-id-ignores-the-classification` | A rule that gives an LSID protects nothing under that taxon, nor its synonyms | trial of the fixes to publishing | [Fixed](bugs/rule-by-id-ignores-the-classification.md) |
| `unprotected-genus-releases-a-synonym` | Listing a genus under `unprotected` also releases the protected species' own synonym | trial of the fixes to publishing | [Fixed](bugs/unprotected-genus-releases-a-synonym.md) |
| `upgrade-withdraws-an-ended-embargo` | After the upgrade, `publish` withdraws a data set whose embargo had ended, and tells the operator to start afresh | trial of the fixes to publishing | [Fixed](bugs/upgrade-withdraws-an-ended-embargo.md) |
| `withheld-measurement-stays-in-organismquantity` | A withheld weight is published as `organismQuantity` | trial of the fixes to publishing | [Fixed](bugs/withheld-measurement-stays-in-organismquantity.md) |
| `withheld-value-stays-in-a-listed-term` | A withheld value is published word for word within another term of the same record | trial of the fixes to publishing | [Fixed](bugs/withheld-value-stays-in-a-listed-term.md) |
| `dataset-files-of-the-old-build-count-as-changed` | In port too, a file that the old build imported with --dataset counts as changed: a patch is hidden, a revert undoes nothing, the same command is refused | trial of the fixes to edits | [Fixed](bugs/dataset-files-of-the-old-build-count-as-changed.md) |
| `next-days-log-deletes-yesterdays-record` | With --replace or --corrects, the next day's log deletes those of yesterday's records that have the same count | trial of the fixes to edits | [Fixed](bugs/next-days-log-deletes-yesterdays-record.md) |
| `one-mended-row-deletes-its-whole-haul` | One mended row deletes every other row of its haul that the file lacks | trial of the fixes to edits | [Fixed](bugs/one-mended-row-deletes-its-whole-haul.md) |
| `rolling-log-is-refused` | A log of the last days is refused if a new sighting repeats one that has dropped out | trial of the fixes to edits | [Fixed](bugs/rolling-log-is-refused.md) |
| `row-mended-back-counts-twice` | A row that is mended and then mended back counts twice, even with --corrects | trial of the fixes to edits | [Fixed](bugs/row-mended-back-counts-twice.md) |
| `same-dataset-file-undoes-a-correction-after-an-upgrade` | After the upgrade, the same file with --dataset hides a correction and revives a deleted record | trial of the fixes to edits | [Fixed](bugs/same-dataset-file-undoes-a-correction-after-an-upgrade.md) |
| `same-ndjson-revives-superseded-lines` | After the upgrade the same NDJSON brings back each superseded line as a record | trial of the fixes to edits | [Fixed](bugs/same-ndjson-revives-superseded-lines.md) |
| `same-table-loses-an-apostrophe-after-an-upgrade` | After the upgrade the same table changes its records and doubles one, as its own apostrophes are taken for guards | trial of the fixes to edits | [Fixed](bugs/same-table-loses-an-apostrophe-after-an-upgrade.md) |
| `undone-rescue-revives-a-deleted-record` | The revert of a rescue no longer gives back the records as they were: a record that the station had deleted is alive | trial of the fixes to edits | [Fixed](bugs/undone-rescue-revives-a-deleted-record.md) |
| `export-from-a-neighbour-fails-at-sea` | At sea, a search that a neighbour can answer fails because one of its checks needs a station | trial of the fixes to disks, links and answers | [Fixed](bugs/export-from-a-neighbour-fails-at-sea.md) |
| `swap-between-two-roots-ends-exports` | A swap between boats that sailed on different roots still ends exports of a kept area | trial of the fixes to disks, links and answers | [Fixed](bugs/swap-ends-exports-of-a-kept-area.md) |
| `synced-drive-ends-a-kept-area-at-sea` | After a synced drive's conflict, an area that both laptops keep can't be read at sea | trial of the fixes to disks, links and answers | [Open](bugs/synced-drive-ends-a-kept-area-at-sea.md) |
| `synced-drive-still-drops-a-synced-record` | After a synced drive's conflict, a laptop's head still goes back behind its own sync | trial of the fixes to disks, links and answers | [Fixed](bugs/synced-drive-still-drops-a-synced-record.md) |
| `tagged-root-unreadable-at-sea-after-an-upgrade` | After an upgrade, a kept species can't be read at sea at a tagged root | trial of the fixes to disks, links and answers | [Fixed](bugs/tagged-root-unreadable-at-sea-after-an-upgrade.md) |
| `a-carried-commit-fails-syncs-after-a-restore` | After a restore, a boat that carries a younger boat's commit can't sync until the loss is accepted | trial of the fixes to the shore | [Open](one-gate.md#cost) |
| `an-accepted-loss-comes-back-after-the-upgrade` | A loss that was accepted with 30dd7ed6 comes back after the upgrade, and spreads to the whole fleet | trial of the fixes to the shore | [Fixed](bugs/an-accepted-loss-comes-back-after-the-upgrade.md) |
| `retire-hides-the-doubt-if-the-machine-is-dead` | `retire` doesn't say that it has put the atlas in doubt, if the lost station's machine is dead | trial of the fixes to the shore | [Fixed](bugs/retire-hides-the-doubt-if-the-machine-is-dead.md) |
| `filtered-feed-misses-a-revived-record` | A filtered feed leaves a stopped copy with a wrong record for good, if a patch had brought that record back | recorded check | [Fixed](bugs/filtered-feed-misses-a-revived-record.md) |
| `review-blames-the-wrong-member` | `review` counts a value for a member whose hand-in was undone, and not for the member whose value shows | recorded check | [Fixed](bugs/review-blames-the-wrong-member.md) |
| `a-place-stays-in-a-generalized-name` | A generalized `scientificName` keeps a place that looks Latin | trial of the fixes to publishing | [Fixed](bugs/a-place-stays-in-a-generalized-name.md) |
| `a-table-that-differs-in-few-rows-replaces-the-last` | A next day's table that differs in few rows replaces the last | known list | [Fixed](bugs/a-table-that-differs-in-few-rows-replaces-the-last.md) |
| `corrects-deletes-yesterdays-log` | `--corrects` deletes yesterday's records if today's log differs only in its date | known list | [Fixed](bugs/corrects-deletes-yesterdays-log.md) |
| `undone-patch-revives-an-undone-value` | Undoing a patch brings back a value of a row that was undone | laws of undoing | [Fixed](bugs/undone-patch-revives-an-undone-value.md) |
| `cobalt-replaces-carbon-monoxide` | A corrected `Co` deletes the `CO` of its record | trial of the later fixes | [Fixed](bugs/cobalt-replaces-carbon-monoxide.md) |
| `an-old-finding-outlives-the-upgrade` | After an upgrade, a boat in port gives the matches that the earlier build found | trial of the later fixes | [Fixed](bugs/an-old-finding-outlives-the-upgrade.md) |
| `the-check-of-units-counts-the-wrong-records` | The check of units passes a mixed search, and refuses sound ones | trial of the later fixes | [Fixed](bugs/the-check-of-units-counts-the-wrong-records.md) |
| `a-sheet-that-shows-a-measurement-is-refused` | An export with `--fields measurement:TYPE` can't be imported again | trial of the later fixes | [Fixed](bugs/a-sheet-that-shows-a-measurement-is-refused.md) |
| `the-same-archive-undoes-edits-after-an-upgrade` | After an upgrade, the same archive or Parquet file covers a correction and undoes a delete | trial of the later fixes | [Fixed](bugs/the-same-archive-undoes-edits-after-an-upgrade.md) |
| `a-log-of-the-last-hauls-or-hours-loses-its-oldest` | A log of the last hauls or hours replaces its oldest record | trial of the later fixes | [Fixed](bugs/a-log-of-the-last-hauls-or-hours-loses-its-oldest.md) |
| `a-place-stays-after-a-hybrids-sign` | A generalized name keeps a place after an `x`, and loses an unlisted epithet | trial of the later fixes | [Fixed, but for a proved limit](bugs/a-place-stays-after-a-hybrids-sign.md) |
| `copies-overtake-rows` | Under overload, copies overtake the rows that a side waits for, and epochs are let go uncopied | 100 stations | [Fixed](bugs/copies-overtake-rows.md) |
| `open-walks-fill-a-station` | A station in a site that is cut off reaches 1,131 MiB | 100 stations | [Fixed](bugs/open-walks-fill-a-station.md) |
| `a-sorter-pulls-from-itself` | A station pulls the rows that it has sorted through a stream | 100 stations | [Fixed](bugs/a-sorter-pulls-from-itself.md) |
| `a-held-cut-seems-stuck` | A cut that waits for copies seems stuck, and repeated calls crowd out new ones | 100 stations, with the new valve | [Fixed](bugs/a-held-cut-seems-stuck.md) |
| `middling-calls-starve-large-ones` | Middling calls starve the copies, and so the large calls | trial of the rules for overload | [Fixed](bugs/middling-calls-starve-large-ones.md) |
| `urgent-rows-give-way` | Rows for urgent jobs give way to urgent jobs | review of the design | [Fixed](bugs/urgent-rows-give-way.md) |
| `one-search-for-many-segments` | A job's missing segments share the first one's search | review of the design | [Fixed](bugs/one-search-for-many-segments.md) |
| `a-job-marks-its-segments-in-one-batch` | A job of over 800,000 segments fails | reading of the store's batches | [Fixed](bugs/a-job-marks-its-segments-in-one-batch.md) |
| `all-copies-counts-what-is-in-a-buffer` | `all_copies` is true while some roots' top nodes are not yet on a station's disk | the shore under faults | [Fixed](bugs/all-copies-counts-what-is-in-a-buffer.md) |
| `review-blames-a-delete-that-is-over` | `review` counts a missing field, and its breach, for a member who deleted a record that is back | the shore under faults | [Fixed](bugs/review-blames-a-delete-that-is-over.md) |
| `a-segment-built-in-part-is-not-made-again` | A segment that one side built in part is replayed when its twin is lost, though the sequencer has its epoch | the tests under load | [Fixed](bugs/a-segment-built-in-part-is-not-made-again.md) |
| `a-sender-of-batches-waits-for-itself` | A station stops in mid-answer, and the boat waits 18 s and fetches 2.5 times the bytes | CI | [Fixed](bugs/a-sender-of-batches-waits-for-itself.md) |
| `a-segment-built-in-part-stays-on-one-disk` | A new segment stays on one disk if a second custodian's loss is noticed late | the tests under load | [Fixed](bugs/a-segment-built-in-part-stays-on-one-disk.md) |
| `a-parcel-is-dropped-just-before-its-end` | A station fetches a parcel again that a query has read to its last node | the tests under load | [Fixed](bugs/a-parcel-is-dropped-just-before-its-end.md) |
| `a-replay-overtakes-a-slow-remake` | A replay repeats the work of an epoch that takes over 8 s to make its segments again | the tests under load | [Fixed](bugs/a-replay-overtakes-a-slow-remake.md) |
| `a-saved-start-outlives-its-fetch` | The start of a broken transfer stays on a boat's disk after the transfer has ended | the tests under load | [Fixed](bugs/a-saved-start-outlives-its-fetch.md) |
| `a-busy-core-makes-a-station-seem-far` | A busy machine takes nearby stations for far, and sends them padding | the tests under load | [Fixed](bugs/a-busy-core-makes-a-station-seem-far.md) |
| `undo-asks-without-a-number` | Undo all empties an atlas without saying how many records will go, and calls a whole undo partial | page | [Fixed](bugs/undo-asks-without-a-number.md) |
| `page-counts-a-field-that-no-record-has` | Every record "lacks" `Latitude`, and a summary by `species` has one blank group, with no word | page | [Fixed](bugs/page-counts-a-field-that-no-record-has.md) |
| `page-reports-drop-their-caveats` | Checklist, Summary and Members don't say what they leave out, and Back leaves a record open | page | [Fixed](bugs/page-reports-drop-their-caveats.md) |
| `page-warns-of-a-breach-too-late` | The preview of an import, and a choice in Conflicts, don't warn of a broken rule | page | [Fixed](bugs/page-warns-of-a-breach-too-late.md) |
| `page-calls-a-stopped-sync-offline` | A sync that stops at its limit says "Offline", and one that waits can't be cancelled | page | [Fixed](bugs/page-calls-a-stopped-sync-offline.md) |
| `a-short-word-splits-a-type` | `measurement:wet wt` leaves out `Wet Wt` | clients | [Fixed](bugs/a-short-word-splits-a-type.md) |
| `a-sum-adds-cm-and-mm` | A sum mixes units if the measurement and its unit are fields of the record | clients | [Fixed](bugs/a-sum-adds-cm-and-mm.md) |
| `flipped-bit-in-a-spool-is-served-and-saved` | A flipped bit in a temporary file goes into an export or an import | operator's tools | [Fixed](bugs/flipped-bit-in-a-spool-is-served-and-saved.md) |
| `qgis-cuts-values` | QGIS drops fractions and times that its first ten records lack | clients | [Open in part](bugs/qgis-cuts-values.md) |
| `a-feed-cannot-say-that-a-record-left` | A filtered feed has no mark for a record that has left the filter | clients | [Fixed](bugs/a-feed-cannot-say-that-a-record-left.md) |
| `review-blames-an-edit-that-beat-a-delete` | `review` counts a record as added by the member whose patch saved it from a delete | clients | [Fixed](bugs/review-blames-an-edit-that-beat-a-delete.md) |
| `a-sort-mixes-units` | A sort by `organismQuantity` compares different units | clients | [Fixed](bugs/a-sort-mixes-units.md) |
| `qgis-filters-by-the-wrong-date` | QGIS puts a filter on any date to `eventDate` | clients | [Proved](bugs/qgis-cuts-values.md) |
| `next-days-haul-1-replaces-yesterdays`, `log-of-one-site-loses-its-oldest` | A later day's row replaces the record whose made id it comes to | clients and connectors | [Fixed](bugs/a-later-row-takes-a-gone-rows-id.md) |
| `a-redo-leaves-out-a-put` | An undo and its redo lose a put, or a side of a conflict | the laws of undoing | [Fixed](bugs/a-redo-leaves-out-a-put.md) |
| `flawed-position-publishes-the-haul` | A protected record's haul is published exact if its position has a flaw | clients and connectors | [Fixed](bugs/a-flawed-position-publishes-the-haul.md) |
| `a-place-stays-after-a-higher-taxon` | A generalized name keeps a place after a higher taxon, or as its first word | clients and connectors | [Fixed](bugs/a-place-stays-after-a-higher-taxon.md) |
| `two-undos-empty-a-field` | Undoing two concurrent edits leaves their field empty | the laws of undoing | [Open in part](bugs/two-undos-empty-a-field.md) |
| `a-rolling-log-still-loses-a-row` | A rolling log loses its oldest row once the new day has begun | trial of the last fixes | [Fixed](bugs/a-later-row-takes-a-gone-rows-id.md) |
| `a-place-stays-before-a-taxon` | A generalized name keeps a place before a taxon | trial of the last fixes | [Fixed](bugs/a-place-stays-after-a-higher-taxon.md) |
| `a-history-fills-its-asker` | A `history` of some hundreds of MB takes the peer that asks for it past 700 MiB | limits | [Fixed](bugs/history-of-a-large-record-exhausts-a-station.md#the-asker) |
| `another-laptops-journal-hides-a-commit` | A synced drive that keeps one laptop's packs and the other's journal leaves a saved record out of the head | orders of work on a synced drive | [Fixed](bugs/synced-drive-still-drops-a-synced-record.md#after-both-have-collected) |
| `dry-run-misses-own-edits` | `sync --dry-run` can be 100 kB short if the boat has edited a kept data set | the dry run's measurements | [Fixed](bugs/dry-run-misses-own-edits.md) |
| `json-bodies-at-once-exhaust-memory` | Twelve large JSON commits at once take a peer to 1,150 MiB | operator's tools | [Fixed](bugs/requests-that-took-no-hold.md) |
| `parquet-exports-exhaust-memory` | GeoParquet exports at once, or one of very many fields, take a peer past 1 GiB | operator's tools | [Fixed](bugs/requests-that-took-no-hold.md) |
| `summaries-of-long-values-exhaust-memory` | Summaries at once by long values take a peer to 1,550 MiB | operator's tools | [Fixed](bugs/requests-that-took-no-hold.md) |
| `a-restart-beside-small-calls-starves-all-copies` | After a restart, `all_copies` stays false for as long as small calls come densely | core | [Fixed](bugs/a-restart-beside-small-calls-starves-all-copies.md) |
| `a-returning-site-voids-the-other-sides-copy` | After a cut site returns, a burst's root waits 41 s for a share that the other side has | 250 stations | [Fixed](bugs/a-returning-site-voids-the-other-sides-copy.md) |
| `a-cancelled-stand-in-blocks-the-seal` | After both leads are killed, a small call now and then stands for up to a minute | core | [Fixed](bugs/a-cancelled-stand-in-blocks-the-seal.md) |
| `parquet-export-with-long-values-is-refused` | A GeoParquet export with long texts in many fields has a footer that an import refuses | operator's tools | [Fixed](bugs/parquet-export-with-long-values-is-refused.md) |
| `wt-joins-two-types` | `WT` is added to `wt`, and `NO. OF EGGS` is left out of `no. of eggs` | trial of the fixes to answers | [Fixed](bugs/a-short-word-splits-a-type.md) |
| `an-export-is-imported-by-half` | An edited CSV with its origins beside it is committed in part | trial of the fixes to answers | [Fixed](a-backup-of-the-records.md#the-same-for-other-formats) |
| `an-exports-import-drops-dataset` | Such a CSV's import drops `--dataset`, and an embargo then misses it | trial of the fixes to answers | [Fixed](a-backup-of-the-records.md#the-same-for-other-formats) |
| `many-queries-at-once-exhaust-memory` | 300 plain queries at once take a peer past 1,600 MiB | operator's tools | [Fixed](bugs/requests-that-took-no-hold.md) |
| `parquet-imports-at-once-exhaust-memory` | Four Parquet imports at once take a peer to 1,285 MiB | operator's tools | [Fixed](bugs/requests-that-took-no-hold.md) |
| `a-stalled-upload-blocks-other-commits` | Two clients that stall in large JSON bodies hold up all other large ones | trial of the fixes | [Fixed](bugs/requests-that-took-no-hold.md) |
| `max-bytes-never-gets-past-a-large-leaf` | `sync --max-bytes` never ends if a leaf is over the limit | operator's tools | [Fixed](bugs/limited-syncs-that-never-ended.md) |
| `max-bytes-never-gets-the-shared-tags` | `sync --max-bytes` never ends after many new shared tags | operator's tools | [Fixed](bugs/limited-syncs-that-never-ended.md) |
| `dry-run-downloads-the-shared-tags` | `sync --dry-run` fetches all new shared tags, and foretells none | operator's tools | [Fixed](bugs/limited-syncs-that-never-ended.md) |
| `small-limits-cost-over-twice` | Syncs under a small limit can take six times the bytes of one | the property of links | [Open](bugs/limited-syncs-that-never-ended.md#what-is-left) |
| `dials-jam-a-thin-link` | At 2.4 kbit/s, a serving boat's dials fill its link, and its first call exits 3 | the benchmark | [Open](bugs/dials-jam-a-thin-link.md) |
| `export-at-sea-waits` | At sea, an export with origins waits out its timeout | trial of the fixes to answers | [Fixed](bugs/export-at-sea-waits.md) |
| `namesakes-without-positions-are-refused` | Two sites with a quadrat 1 and no positions are refused as one split event | trial of the fixes to answers | [Fixed](bugs/moved-haul-is-found-in-part.md) |
| `a-summary-of-lists-is-no-json` | A list with an accent after an escape gives a line of `summary` that is no JSON | trial of the fixes to answers | [Fixed](bugs/one-name-in-many-spellings.md) |
| `review-says-a-corrector-added-the-records` | After a revert, `review` counts the records that a correction has kept as added by the corrector | the page | [Fixed](bugs/review-blames-an-edit-that-beat-a-delete.md) |
| `synced-drive-drops-a-record-after-a-third-members-commit` | A synced drive takes a laptop's records out of its head if another member committed between the two laptops' syncs | trial of the fixes | [Fixed](bugs/synced-drive-still-drops-a-synced-record.md#with-a-third-members-commit-in-between) |
| `a-swap-of-one-commit-rereads-all-pending-edits` | Between two roots, each swap reads all pending edits, and can time out | trial of the fixes | [Fixed](bugs/swap-ends-exports-of-a-kept-area.md) |
| `a-paused-neighbour-still-hides-the-others` | After an outage, a paused neighbour hides the others again | trial of the fixes | [Fixed](bugs/paused-neighbour-hides-the-others.md) |
| `a-neighbour-that-once-hung-is-never-passed-over` | A neighbour that hung during a handshake gets the whole timeout from then on | trial of the fixes | [Fixed](bugs/paused-neighbour-hides-the-others.md) |
| `quick-sync-fails-after-a-synced-drive` | The first `sync --quick` after a synced drive has run exits 3 | trial of the fixes | [Fixed](bugs/synced-drive-ends-a-kept-area-at-sea.md) |
| `review-says-a-corrector-added-the-records` | After a hand-in is undone, its corrected records count as added by the corrector | page | [Fixed](bugs/review-says-a-corrector-added-the-records.md) |
| `undo-all-counts-records-that-are-gone` | Undo all says that records will be edited which were added and deleted again | page | [Fixed](bugs/an-undos-figures-are-not-the-diff.md) |
| `undo-counts-taxa-as-records` | The undo of a classification says that records will go | page | [Fixed](bugs/an-undos-figures-are-not-the-diff.md) |
| `import-replaces-more-than-its-preview` | An import replaces edits that came after its preview | page | [Fixed](bugs/import-replaces-more-than-its-preview.md) |
| `summary-splits-a-name-that-it-offers` | Summary takes an offered name with a comma for two | page | [Fixed](bugs/the-page-offers-what-it-does-not-find.md) |
| `data-set-row-finds-more-than-it-counts` | A data set's row counts blank names apart, and finds them too | page | [Fixed](bugs/the-page-offers-what-it-does-not-find.md) |
| `waiting-searches-starve-kept-queries` | Two dozen searches that wait for a silent station make a kept query fail over HTTP | trial of the later fixes | [Fixed](bugs/requests-that-took-no-hold.md) |
| `a-point-folds-a-symbol` | The types `Co.conc` and `CO.conc` are added up | trial of the later fixes | [Fixed](bugs/a-short-word-splits-a-type.md) |
| `stale-origins-relicense-an-export` | An earlier export's `FILE.origins` gives its licence to the records that replace it | trial of the fixes | [Fixed](bugs/stale-origins-relicense-an-export.md) |
| `two-undone-removals-leave-a-field-empty` | A field stays empty after the undos of its unset and of a concurrent put that lacks it | trial of the fixes | [Open](bugs/two-undone-removals-leave-a-field-empty.md) |
| `a-relayed-correction-ends-exports` | A correction that comes by way of a third boat ends exports of a kept area at sea | trial of the fixes | [Open](bugs/a-relayed-correction-ends-exports.md) |
| `review-says-an-undoer-added-the-record` | A record that a patch has saved counts as added by a later put or undo | trial of the fixes | [Fixed](bugs/review-says-an-undoer-added-the-record.md) |
| `spent-syn-budget-never-reaches-a-station` | After a silence, a boat whose first stations are down never dials the others | trial of the fixes | [Fixed](bugs/spent-syn-budget-never-reaches-a-station.md) |
| `review-misses-a-hidden-breach` | `review` counts nothing for a value that is the hidden side of a conflict, even if it breaks a rule | the page | [Open](bugs/review-misses-a-hidden-breach.md) |
| `redo-of-an-unset-does-nothing` | A redo of an undone unset changes nothing, and lists nothing | trial of the last fixes | [Fixed](bugs/two-undone-removals-leave-a-field-empty.md) |
| `data-set-row-joins-padded-names` | The page counts `Skua` and `Skua ` as one data set, whose search finds only the first | trial of the last fixes | [Fixed](bugs/data-set-row-joins-padded-names.md) |
| `a-chunk-is-missing-on-a-full-disk` | On a full disk and a busy machine, `diff` and `changes` now and then exit 1 | the reproductions | [Open](bugs/a-chunk-is-missing-on-a-full-disk.md) |
