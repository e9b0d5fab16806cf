# A filter with an empty list left out pending deletes

**Found by** the tests of `d98252e2`, in the part named *clients*.

**How it showed.** In Go, `PendingEdits` and `Pending` with `Filter{Species: []string{}}` had no deletes.

**Cause.** No filter was told by `reflect.Value.IsZero`, which is false of an empty slice.

**Fix.** A filter tests values only if it has a condition other than bounds of ids.

**Test.** `TestRescue_FiltersKeepDeletes`.
