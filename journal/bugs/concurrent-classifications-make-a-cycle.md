# Two concurrent classifications merged into a cycle

**Found by** the tester of edits.

**How it showed.** One put a family under its sibling, and the other the reverse. Their order then had no records.

**Cause.** Each import wrote only the entries that it changed, and those merged one by one.

**Fix.** Each import is an [edition](../whole-taxa.md#editions), and a reader sees just one.

**Test.** `TestConcurrentTaxa_makeNoCycle` and `TestConcurrentTaxa_neverMix`.
