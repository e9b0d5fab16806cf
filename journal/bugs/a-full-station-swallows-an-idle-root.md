# A full station told no witness of an import that wrote nothing

**How it showed.** The station that a boat called had a full disk. Its syncs were fresh, but `revert` of [the root of its import that wrote nothing](revert-undoes-another-commit.md) undid the commit before it on another peer. Found by the tester of the shore.

**Cause.** A station that could not note the root gave up before it told the others, and the boat called the same one each time.

**Fix.** It tells the other witnesses all the same, and doesn't count itself.

**Test.** `TestAFullStationTellsTheOtherWitnessesOfAnIdleRoot` in `internal/directory`. With processes, the root was refused whichever station was full.

**Cost.** None. If the others are no majority, the boat tells of it again at its next sync, as before.
