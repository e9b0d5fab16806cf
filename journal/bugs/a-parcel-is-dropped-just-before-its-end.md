# A station dropped a parcel just before its end came

**Found by** the tests under load: in 2 of 300 runs of `TestABusyStationRefersNewQueriesAndPassesOnRepeatedOnes`, a station fetched a parcel twice.

**Cause.** A query hangs up at its last node. A parcel whose end mark had yet to come then had no reader, and was dropped.

**A wrong repair** had the test fetch to the end. A second reader found that weaker, and the test is as it was.

**Fix.** Such a parcel waits a second for its end. Any other piece drops it, as before.

**Cost.** The packing of an abandoned parcel goes on until its next piece, for a second at most.

**Tests.** That one, and `TestAParcelWhoseReaderHasLeftIsKeptIfOnlyItsEndWasToCome`.
