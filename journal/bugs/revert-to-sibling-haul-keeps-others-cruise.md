# A revert put a record in its old haul and another cruise

**Found by** the tests of the fixes.

**How it showed.** A record was moved to another haul of its station, and that haul to another station. The revert of the first move listed nothing, and left the record in its old haul under the new station.

**Cause.** A revert kept an event with its parent only if its target had changed both.

**Fix.** It also does if the old event still has records that the target didn't edit. Otherwise the target was a rename, which is undone by itself. [The same query](rename-blocks-revert-of-move.md) tells both.

**Test.** `TestRevertOfAMove_AfterAChangeOfParent`
