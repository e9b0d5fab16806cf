# A collection kept too many shares, and `repair` fetched none

**How it showed.** A boat that kept any area held on to the shares of every crowded record that it had read: 61 MB with a cache of 2 MB. And after damage to those of a kept record, `repair` exited 0,
but the record could not be patched at sea. Found by a tester of [the fix before](kept-crowded-record-cannot-be-edited.md).

**Cause.** A collection marked all of range `v`. `MendKept` fetched only the kept areas themselves.

**Fix.** Both find the crowded records in the kept areas, as a refresh does. If a collection fails to, it keeps all shares.

**Tests.** `TestACollectionKeepsOnlyTheSharesOfKeptRecords` and `TestARepairFetchesTheSharesOfKeptRecords` in `internal/atlas`.

**Cost.** In an atlas that has a crowded record, each reads the kept areas from disk once more.
