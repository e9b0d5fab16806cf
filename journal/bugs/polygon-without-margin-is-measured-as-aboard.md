# A polygon without its margin was measured as aboard

**Found by** [the reading of the changed tests](../changed-tests.md#a-second-reading-after-173a2ce3).

**How it showed.** At sea, a dry run said that a polygon was aboard, and its query exited 3.

**Cause.** The measure always took off [a margin that was not kept](upgraded-polygon-gives-a-part.md), while the search does so only if the area has no record on a shifted datum.

**Fix.** Both ask the same function. That costs such a dry run one pass over the area.

**Test.** `TestAreaKeptWithoutMargin_isAboardOnlyIfItsQueryWorks`.
