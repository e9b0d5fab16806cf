# An update took a field twice

**Found by** the tests of the clients.

**How it showed.** `"set":{"sex":"female","sex":"male"}` wrote the last value to every match, and so did `update q=1 q=2`.

**Cause.** Both were read into a map, and only a body's top level was checked.

**Fix.** The `set` of a body is checked too. `update` and `patch` refuse two different values of one field.

**Test.** `TestASlipInABodyChangesNothing`, and `corrections.txtar`.
