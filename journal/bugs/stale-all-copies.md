# `all_copies` stayed true after a station came back empty

**Found by** the stress tests.

**How it showed.** A script replaced the disks of 27 stations one at a time, and waited for `all_copies` on another station after each. That stayed true for
0.7 to 4.3 s, so 6 to 21 stations were emptied within 2 s, and settled commits were lost.

**Cause.** `status` went by the sequencer's last ping, and that by each station's last ping. In a large fleet each hop takes up to 4.4 s.

**Fix.** Pings can only make it false. True takes a [roll call](../proofs-of-safety.md#all_copies) that begins after the question.

**Tests.** `TestAllCopies_RestsOnNewAnswers`, `TestAllCopies_RestsOnNewAnswersInALargeFleet`, `TestAllCopies_AskersShareARollCall`.
