# At sea, an import of rows with dates in their ids was refused late

**How it showed.** It exited 3 after 6.3 s, with a `--timeout` of 5 s. Found by the tester of [the fix that refuses it](joins-give-wrong-values.md).

**Cause.** After its dry runs had waited for peers, it gave the lookup of one record a second more.

**Fix.** That has 100 ms, which is for peers alone: what is aboard is read however long it takes. It now exits after 5.9 s, within promise 14's 1.5 s. The rest is the second dry run, which has the least that any wait gets.

**Test.** `TestSuchRowsAreRefusedAtSeaWithoutAnotherWait`.

**Cost.** If the link comes back just then, the import is refused a little more often.
