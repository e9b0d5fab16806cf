# A revert did not bring back an old record that had only its id

**Found by** the random histories of `test/oracle`.

**How it showed.** The revert of an `import --replace` over it left no record.

**Cause.** Such a record is only a live mark, and all of those are alike. So the put seemed to have replaced nothing, and was merely marked undone.

**Fix.** Over a record that is only marks, a revert removes the fields and restores the mark. At sea a withdraw can't know that: the undone row then shows, with a `_deleted` conflict.

**Test.** The sequence `undoing_an_import_over_an_old_record_with_no_fields`. What was left ended when [edits came to name their rows](../rows-that-hide.md).
