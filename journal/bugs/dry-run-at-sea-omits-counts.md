# At sea, one new row made an import's report leave out all its counts

**Found by** the testing of the page.

**How it showed.** A preview of three changed rows in a kept area, one of them contested, and one new row said only that one record could not be compared.

**Cause.** `Peer.Import` dropped the counts if any record was unchecked, and the command and the page each showed one or the other.

**Fix.** The counts are always given, beside `unchecked`. The four add up to the file's ids.

**Test.** `TestImportCountsWhatItCanCompare`. The oracle now checks the sum at sea too.
