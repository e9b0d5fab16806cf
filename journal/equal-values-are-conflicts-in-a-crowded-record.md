# Equal values of a crowded record were listed as conflicts

Covers `equal-values-are-conflicts-in-a-crowded-record`.

**How it showed.** Six boats imported one large record at sea, and `conflicts` listed each of its fields, with six equal values.

**Cause.** The summary takes any displaced share for a conflict, and the listing followed it.

**Fix.** The listing compares the values. The summary stays as it is, since roots depend on it.

**Test.** `TestEqualValuesOfACrowdedRecordAreNoConflict` in `internal/atlas`.

**Cost.** None. The count in a sync's report comes from the summaries, and so may still include such a record.
