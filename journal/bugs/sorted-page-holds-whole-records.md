# A sorted page of large records took 1.4 GiB

**Found by** the testing of the clients.

**How it showed.** 5,000 records of 80 kB did that. Unsorted, they took 124 MiB.

**Cause.** The sort held whole records, and the answer was encoded in one piece.

**Fix.** It holds each record's key and its place in the spooled answer, and writes one record at a time. Text is ordered by its first 2 KiB, or to sort by the long field would cost as much.

**Test.** `TestSortedPage_HoldsNoWholeRecords`.
