# Two halves that retired each other were both fresh

Found by the test of the shore.

**How it showed.** Two sites of two were cut apart, and each retired the other. Both called their roots fresh.

**Cause.** Half of an even set shows what was fresh before, but does not keep the other half from moving on.

**Fix.** A set that was in force is replaced only with [a strict majority of itself](../one-gate.md#the-rules).

**Cost.** To give up half of the witnesses takes `repair --accept-loss`, which `retire` names.

**Test.** `TestEveryHistory`, `TestHalfOfTheWitnessesGoOnOnlyOnTheOperatorsWord`.
