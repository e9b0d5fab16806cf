# At sea, one record's conflicts passed for whole

**Found by** the tests of edits.

**How it showed.** `conflicts ID` of a row imported at sea exited 0 with no line. In port the same root had three.

**Cause.** It fell back on `DB.Get`, which leaves out what lies under a pending import.

**Fix.** It uses `DB.GetWhole`, which says so, and then exits 3. That is also so for a row with nothing under it, as the boat can't know.

**Test.** `TestConflictsOfAPendingImport/over_a_record_ashore`.
