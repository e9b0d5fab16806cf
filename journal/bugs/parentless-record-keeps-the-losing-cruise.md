# A record with no parent kept the cruise of a move that was rejected

**Found by** the tests of the fixes.

**How it showed.** After `resolve` had chosen the other move, or a slip had been corrected, the record was still under the wrong cruise, with no conflict.

**Cause.** A side that had written no parent took its rival's. And an event's records were not believed when they had no parent.

**Fix.** A choice removes the events above that only the losing move wrote. [A move to an event with no parent](record-moved-to-a-cruise-drags-it-under-its-old-one.md) removes them too.
Writing a null parent with every change of event would also keep the two apart before the choice, but would add two fields to such edits of every flat table.

**Test.** `TestARecordWithNoParentLosesThatOfARejectedMove`
