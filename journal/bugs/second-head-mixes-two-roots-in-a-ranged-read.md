# A second HEAD mixed two roots in a ranged read

**Found by** clients.

**How it showed.** GDAL exited 0 with a file that had 59,305 of one commit's 60,000 edits.

**Cause.** Another reader's `HEAD` replaced the held answer, and GDAL doesn't look at the `ETag`.

**Fix.** Both are held, and each reader gets its own: see [ranges of one answer](../ranges-of-one-answer.md).

**Test.** `TestRanges_areOfTheAnswerThatTheirAskerBeganWith`.
