# An import waited for its own lock

Covers `import-replace-deadlock`.

**How it showed.** `import --replace` with a licence never ended if a row equalled a record that a small, unsynced commit had written.

**Cause.** Looking up that commit's credit sealed the journal, which takes the lock that the import held.

**Fix.** The journal's commits never have a credit, so they are not looked up.

**Test.** `TestReplacingWithACreditDoesNotWaitForItself` in `internal/atlas`.

**Cost.** None.
