# A folder from a disk image left out a row for good

**Found by** the testing of the known list.

**How it showed.** A boat imported 1, was imaged, imported 2 and synced. Restored and rebooted, it imported 1 at sea as
unchanged. The sync only asked for the file again.

**Cause.** Nothing at sea [can tell such a folder](restored-folder-skips-rows.md#what-no-rule-can-tell), and it kept
nothing of the rows that it left out.

**Fix.** An import that has no station to ask notes their ids and digests in a tree, which the same file again doesn't
enlarge. If the next sync brings an import or a revert that it didn't know of, it reads those rows from the commit that
first had them, and writes them in a pending commit that replaces nothing. The other copy may be the one in use, so the
two are a conflict. The tree takes an id and 8 bytes a row until that sync. If the ledger was rebuilt meanwhile, or only
an earlier build wrote the row, the sync still only names the import.

**Test.** `TestImport_InAnImageAfterARebootIsNamedByTheNextSync`, which no longer imports the file again.
