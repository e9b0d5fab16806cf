# With one station not restored, boats were moved to an unreadable head

**Found by** the tests of operations.

**How it showed.** Six of seven stations were restored from backups of different times. A boat's `sync` exited 0, and it could then read none of its 600 records.

**Cause.** The head was checked only if all stations knew that they were restored. An intact disk that is older than the head vouches for nothing.

**Fix.** It is checked whenever most witnesses were restored, which is also when fresh roots are withheld.

The check is made once, so it was feared that a station with a later backup could start after it. Among seven real stations that did not show: restored witnesses wait for the last one.

**Test.** `TestRestore_ofMostStationsMovesNoBoatToAnUnreadableHead` in `test/e2e/restore`.
