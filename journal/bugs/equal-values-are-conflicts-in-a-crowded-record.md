# Equal values of a crowded record were listed as conflicts

Covers `equal-values-are-conflicts-in-a-crowded-record`.

**How it showed.** Six boats imported one large record at sea, and `conflicts` listed each of its fields, with six equal values.

**Cause.** The summary takes any displaced share for a conflict, and the listing followed it.

**Fix.** The listing compares the values. The summary stays as it is, since roots depend on it.

**Test.** `TestEqualValuesOfACrowdedRecordAreNoConflict` in `internal/atlas`.

**Cost.** None.

## Attempts to break it
**Broken, and fixed.** A sync still counted such a record as a conflict. The station now compares its values too (`TestASyncCountsNoConflictInACrowdedRecordOfEqualValues`).
**Cost:** one more pass over the shares of a crowded record that is edited, if its summary has a conflict.
