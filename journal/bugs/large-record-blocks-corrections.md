# A record past the size limit could not be corrected

**Found by** the tests of the clients.

**How it showed.** Two patches of 600 kB merged. `resolve` to the longer of two words was refused, and so were a whole `update` and an untouched export.

**Cause.** Any growth of such a record was refused, and `import --update` held each row to the limit of one edit.

**Fix.** A choice among the record's own values is never refused, and a patch may add 4 KiB to a record that is past the limit already. `import --update` reads rows of up to 16 MiB.
A crowded record's summary has no sides, so there only the 4 KiB hold.

**Test.** `TestARecordThatHasMergedPastTheLimitIsStillCorrected`.
