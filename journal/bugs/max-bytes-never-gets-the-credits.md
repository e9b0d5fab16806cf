# A limited sync never gets the credits

**Found by** a test of boats and links.

**How it showed.** With 300 writers in a kept area, every `sync --max-bytes 30kB` exited 3.

**Cause.** The runs of all writers came in one list, and a list that was cut left no note.

**Fix.** On a slow or limited link they are asked for and noted twelve commits at a time.

**Test.** `TestLimitedSyncsBringTheCreditsOfManyImports`.
