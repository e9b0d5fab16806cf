# A loss that an earlier build had accepted came back

Found by the test of [the new rules](../one-gate.md), before any release had them.

**How it showed.** A witness was down while a loss was accepted, and next started with the upgrade. It stayed in doubt, and the next join spread that to all.

**Cause.** Earlier builds accepted a loss within its term. The new rule took any debt of a term for proof that its witnesses were not in force.

**Fix.** That holds only for a debt whose set has yet to come into force, which is the only kind that is made now. It costs nothing.

**Test.** `TestALossThatAnEarlierBuildHasAcceptedStaysSo`.
