# `retire` did not name the doubt if the lost machine was silent

Found by the test of [the new rules](../one-gate.md), before any release had them.

**How it showed.** One station of two was retired. No sync was fresh from then on, and `retire` had not said so.

**Cause.** It waited 2 s for a hearing, which waits longer for a machine that doesn't refuse the connection.

**Fix.** If there is no verdict yet, it counts how many of the witnesses in force are left. It costs nothing.

**Test.** `TestHalfOfTheWitnessesGoOnOnlyOnTheOperatorsWord`.
