# A used token made a second member after a retirement

Found by the test of the shore.

**How it showed.** One of three stations was down, and the other two were then retired unheard. It took a token that they had noted for a new one, and `members` exited 0 without its member.

**Cause.** Answers on tokens and members counted once their witness had caught up, in doubt or not.

**Fix.** [One gate](../one-gate.md) for all kinds of fact.

**Cost.** Nobody joins during a doubt, which includes a restore of all.

**Test.** `TestDoubt_ShutsOneGate`.
