# `resolve` of an event left it in conflict

**Found by** the tests of [the rule for conflicts](../only-a-choice.md), before it was released.

**How it showed.** Two boats moved a record to hauls of different stations. A choice of a third exited 0, and ended nothing.

**Cause.** The other side's parent was spared, and with it that side's whole origin.

**Fix.** Values are spared by field, and the events above one that loses a choice go with it.

**Test.** `TestAChoiceOfEventEndsTheConflictsAboveIt`.
