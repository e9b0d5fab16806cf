# With one station not restored, boats were moved to an unreadable head

**Found by** the tests of operations.

**How it showed.** Six of seven stations were restored from backups of different times. A boat's `sync` exited 0, and it could then read none of its 600 records.

**Cause.** The head was checked only if all stations knew that they were restored. An intact disk that is older than the head vouches for nothing.

**Fix.** It is checked whenever most witnesses were restored, which is also when fresh roots are withheld.

**Limit.** The check is made once. A station with a still later backup that starts after it brings its head unchecked.

**Test.** `TestRestore_ofMostStationsMovesNoBoatToAnUnreadableHead` in `test/e2e/restore`.
