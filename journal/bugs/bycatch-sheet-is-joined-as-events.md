# A sheet of bycatch was joined as events

**Found by** a tester of the fixes to files.

**How it showed.** Each herring got a porpoise's sex and count, and the porpoise was no record.

**Cause.** Any table with an `eventID` that did not repeat passed for events.

**Fix.** One that has a count, a sex, a life stage or a name of an organism, or Latin names in most rows, may hold records, and is refused.

**Test.** `TestOtherTables`.
