# A slow link skipped the question before replacing

**Found by** limits.

**How it showed.** At 9.6 kbit/s, a commit with `ask` replaced 30 records of another member without asking.

**Cause.** `Confirm` gave the records three seconds, and then counted only those aboard.

**Fix.** It waits as the command does if a station answers. At sea the commit goes through, and has the note
`unchecked`. See [one decision on the link](../one-decision-on-the-link.md).

**Test.** `TestAStationThatIsSlowToAnswerIsInReach`, `TestAsk_saysSoIfItCouldNotCountAtSea`.
