# A feed could not say that a record had left its filter

**Found by** the test of the clients.

**How it showed.** A copy of `changes --taxon Gadidae` kept a ling for good, even after its delete, once a classification had moved it. The
line for leaving one family was that for entering the other.

**Cause.** The feed's lines were those of `diff`, and a reader can't put a classification to a record itself.

**Fix.** A line whose `after` doesn't match has `"matches":false`. To make `after` null would have mended old readers unasked, but the lines are
promised to be as of `diff`, and a null there means that the record is deleted.

**Cost.** A reader must heed one more key.

**Test.** `TestFeed_saysThatARecordHasLeftItsFilter`.
