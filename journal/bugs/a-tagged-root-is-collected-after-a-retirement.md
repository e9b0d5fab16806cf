# A tagged root was collected after a retirement

Found by the test of the shore.

**How it showed.** One of three stations was down, and the other two were then retired unheard. It collected a root whose claim only they had.

**Cause.** An inventory was sure of all claims once most of the present witnesses had caught up, in doubt or not.

**Fix.** [One gate](../one-gate.md) for all kinds of fact. A report says whether its witness is in doubt.

**Cost.** No disk is freed during a doubt.

**Test.** `TestDoubt_ShutsOneGate`.
