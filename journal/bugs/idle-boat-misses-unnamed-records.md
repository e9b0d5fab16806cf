# An idle boat missed edits of kept records with no name

**Found by** the tester of the clients.

**How it showed.** A boat kept `--taxon Majidae`. A record with only a `family` was edited ashore, and the boat sailed
with its old value.

**Cause.** The request for news had the stored selection of the species index, and not the unnamed documents that every
read adds. It also left out the records that an area holds besides its matches.

**Fix.** The news goes by [what a kept query needs](../kept-needs.md).

**Test.** `TestNewsOfAKeptRecordWithNoName`, `TestNewsOfAHeldRecordThatIsNoMatch`.
