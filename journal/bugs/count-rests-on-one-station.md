# A count rested on one station's word if the others were down

**Found by** the reading of the journal (K51).

**How it showed.** With two of three stations stopped, the third signed an empty answer, and a boat counted 0 with exit 0.

**Cause.** A lone statement was taken if no other custodian had been heard from.

**Fix.** It takes two signatures, or that of an atlas's only station. Otherwise the asker fetches those segments, checks their hashes and reads them itself. A station still believes itself, and two that sign the same falsehood are still believed.

**Cost.** While a segment has only one custodian up, a count or an unindexed filter downloads all that its area, dates, species and ids select there. In an atlas of two stations that is so whenever one is down.

**Test.** `TestALyingStation_whoseFellowsAreDown`. The test that had marked this bug used an only station, which makes the root too and so has to be believed.
