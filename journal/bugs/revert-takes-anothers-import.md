# Undoing an import or a patch also took away another member's import of the same values

**Found by** the testing of edits.

**How it showed.** Tern imported Skua's log by mistake. Skua synced, and imported it too. Tern's revert deleted every record, and Skua's file was "unchanged" ever after.

**Cause.** A row that its record already showed was only noted as seen, whoever had written it. That left nothing in the record for a revert to find.

**Fix.** A row is only seen if its record has nothing but that member's own imports. Otherwise it is written as an import, beside the equal values, and still counts as unchanged. With `--replace` too: a put would remove the other's values, and with them their credit.

**Cost.** To import another member's records, as from an export, sends and stores them again. When either then corrects its file, the other's value is a conflict, as it was if they had imported apart. A row over 1 MiB is still only seen, as no one edit can hold it.

**Test.** `TestImportThatAgrees`. Four tests expected no trace, and now expect one: the model's `PlanRow`, the sequence `restored_folder_knows_an_import_that_changed_no_record`, `TestRescue_LostBase`, and the case of `TestImportInPort` that is now `row_that_its_own_import_shows_is_only_seen`.
