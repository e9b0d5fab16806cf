# After a revert, the same file was refused if it had a record over 4 MiB

**Found by** the testing of the clients.

**How it showed.** Import, revert and import gave exit 2: the record may be so large "only if it is new". The atlas was empty.

**Cause.** The undone values stay in the record, which is crowded. The import took every crowded record for contested, without reading whose its values were.

**Fix.** It reads the shares of a crowded record, and judges them as it does any others.

**Test.** `TestLargeRowComesAgainAfterItsRevert`.
