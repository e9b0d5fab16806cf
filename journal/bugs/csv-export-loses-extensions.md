# Lists came back from a CSV export as text

**Found by** the tester of files.

**How it showed.** Multimedia and DNA were strings, and then left in no extension.

**Cause.** Only `measurements` was read as a list.

**Fix.** So are the common extensions and `higherEventIDs` in any table, and in an export any list of objects or texts that is not under a standard term.

**Test.** `TestExport_ComesBackAsItLeft`.
