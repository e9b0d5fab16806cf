# Another member's values reached a terminal as control sequences

**Found by** the testing of the guards.

**How it showed.** CSV had ESC sequences as they were, and `get`, `history` and other lists had the C1 controls.

**Cause.** Each command had to remember to quote, and JSON escapes only the C0 controls.

**Fix.** If stdout or stderr is a terminal, all that is written there passes one writer, which spells such characters as JSON does. Files and pipes get the exact bytes.

**Test.** `TestTerminal_GetsNoControlCharacters`.
