# While the checkpoint lagged, the sequencer kept the rows of every small call

**Found by** the testing under stress.

**How it showed.** With one of six stations down and one full, it grew by 4 to 5 MiB a call, and had 851 MiB after 187.

**Cause.** A published epoch stays in flight until it is copied, for up to three minutes. Their number and their segments were bounded, but not the rows that small calls bring in their offers.

**Fix.** Once those pass 48 MiB, the oldest epochs end, as they do at the other bounds. That frees their jobs at the builders too. It costs a replay, in place of a quicker remaking, if such an epoch's segment is then lost.

**Test.** `TestScenarios/inline-rows` of `sequencer`.
