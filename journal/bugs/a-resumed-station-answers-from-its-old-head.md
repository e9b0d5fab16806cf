# A resumed station answered from its old head

**Found by** the tester of the shore.

**How it showed.** Reads that came while a station was paused were answered as it woke, without a record that had been
fresh for 70 s, and were not called stale.

**Cause.** It was stale only once a request to the others had failed.

**Fix.** If its heartbeats have missed their turn for six seconds, it is stale until it has taken in the answer to a new
ping. A search also asks whether its head is stale before its checks, and not after. A shorter pause still goes
unnoticed, as a shorter cut does.

**Test.** `TestStandstill_lastsUntilANewPingIsAnswered`.
