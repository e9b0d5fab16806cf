# After a publication to a station that was behind, a withheld record stays public, and later publications never remove it

**Found by** the tests of publishing.

**How it showed.** A withheld record stayed public for good, after a publication to a station that had missed one.

**Cause.** It was compared with that station's old head, and the merged root was noted as compared.

**Fix.** The public atlas is synced first, and must be fresh. If anything else has come in by the end, it exits 3. See
[failing closed](../failing-closed.md).

**Test.** `TestAPublicStationThatWasStoppedCatchesUpFirst`.
