# The test of shared roll calls counted on its askers overlapping

**Found by** CI. On a busy machine `TestAllCopies_AskersShareARollCall` failed with "200 askers took 122 questions".

**Cause.** The test was wrong. Askers share the roll call that has yet to begin, and roll calls are 2 ms apart for each station.
Two hundred askers that a busy machine spreads over two seconds may well take over a hundred.

**Fix.** It asks for the promised rate, over the time that the askers took. On a quiet machine that allows a few questions, where
it allowed a hundred. `TestRollCall_IsSharedByAllWhoAskBeforeItBegins` shows the sharing itself, with no clock.

Reading the metrics no longer calls the roll at all (K102).
