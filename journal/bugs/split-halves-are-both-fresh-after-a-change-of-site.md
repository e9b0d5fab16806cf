# Two halves were both fresh after a change of site

Found by the test of the shore.

**How it showed.** On each side of a split, a station restarted without `--site`. Both sides called their roots fresh.

**Cause.** Each change gave other witnesses, and [half of the earlier ones were enough](halves-that-retire-each-other-are-both-fresh.md).

**Fix.** A set that was in force is replaced only with [a strict majority of itself](../one-gate.md#the-rules).

**Cost.** A change of the witnesses while half are down ends `fresh` until one returns.

**Test.** `TestEveryHistory`.
