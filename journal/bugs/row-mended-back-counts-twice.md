# A row that was mended back counted twice

**Found by** the testing of the fixes to imports.

**How it showed.** A name in a log without ids was changed and then changed back, each time with `--corrects`. Both
records stood.

**Cause.** An id whose record an import had deleted did not count as new, so nothing was paired with it.

**Fix.** It does.

**Test.** `TestImport_DeletesOnlyARowThatIsSurelyMended`.
