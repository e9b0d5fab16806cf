# A very large record is published though one side of its conflict is a protected species, or in an embargoed data set

**Found by** the tests of publishing.

**How it showed.** A record of over 4 MiB was published, though one side of its conflict was a skate, or embargoed.

**Cause.** Sides were read from the state, which for a crowded record is only a summary.

**Fix.** They are read by `Reader.EachUnshown`. All of one record's sides are then in memory. See [failing
closed](../failing-closed.md).

**Test.** `TestEverySideOfACrowdedRecordProtects`.
