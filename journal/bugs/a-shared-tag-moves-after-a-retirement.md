# A shared tag got a second root after a retirement

Found by the test of the shore.

**How it showed.** One of three stations was down, and the other two were then retired unheard. It gave a name that they had given to another root.

**Cause.** The directory was told only of restores, and of no other loss.

**Fix.** [One gate](../one-gate.md) for all kinds of fact.

**Cost.** During a doubt no tag is shared or deleted, and members are given by id.

**Test.** `TestDoubt_ShutsOneGate`.
