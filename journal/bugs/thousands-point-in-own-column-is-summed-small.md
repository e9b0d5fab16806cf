# `1.200` in a table's own column was summed as 1.2

**Found by** the testing of public reports.

**How it showed.** A table with decimal commas had weights with points for thousands. Their sum was a thousand times too
small.

**Cause.** Such columns stay text, and sums read text by the point.

**Fix.** The point is dropped if `--decimal comma` or the column shows that it sets off thousands. If only the rest of
the table speaks for that, the cell may be a code, and the file is refused. That takes one more reading of such a table.

**Test.** `TestRespellNumbers`.
